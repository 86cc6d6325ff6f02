package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.connect.folder.MarksUnderWay;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade must claim, as a new one, any folder that is not surely the pipeline's own. */
class OutputPlacesTest {
  private final Store store = new MemoryStore();

  private OutputPlaces publishingTo(String url) throws IOException {
    var jar = new StoredObject("none", 0, 0);
    var submission = new Submission("p", jar, Map.of(), Map.of(), Map.of("out", url), 1, List.of());
    Plan plan =
        Dataflow.of(it -> it.read("in", Long.class).untimed().writeTo("out"), Map.of())
            .plan(1, Map.of());
    var submitted = new Entry.Submitted("first", submission, plan);
    return OutputPlaces.of(
        store,
        new Manifest(store, "p")
            .append(History.EMPTY, new Fence(1, 1), 0, List.of(submitted))
            .history());
  }

  @Test
  void aFolderStaysItsOwnThoughNoRetainedVersionHasIt(@TempDir Path dir) throws IOException {
    Path earlier = dir.resolve("earlier");
    OutputFolder.lead(
        store, "p", "out", new DirectoryStore(earlier), false, 0, new MarksUnderWay());

    OutputPlaces own = publishingTo(dir.resolve("now").toString());
    assertThat(own.surelyInclude(earlier.toString())).isTrue();
    assertThat(own.surelyInclude(dir.resolve("another").toString())).isFalse();
  }

  @Test
  void itsPrefixOnAnotherServerIsNotSurelyItsOwn() throws IOException {
    OutputPlaces own = publishingTo("s3://bucket/out?endpoint=http://127.0.0.1:1");

    assertThat(own.surelyInclude("s3://bucket/out?endpoint=http://127.0.0.1:1&compression=zstd"))
        .isTrue();
    assertThat(own.surelyInclude("s3://bucket/out?endpoint=http://127.0.0.1:2")).isFalse();
    assertThat(own.mayInclude("s3://bucket/out?endpoint=http://127.0.0.1:2")).isTrue();
  }
}
