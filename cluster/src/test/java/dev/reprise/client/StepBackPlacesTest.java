package dev.reprise.client;

import static dev.reprise.fixtures.Await.eventually;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.cluster.node.Node;
import dev.reprise.cluster.pipelines.Tabling;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The new place of a step back gets the same records by no other way, unless that is allowed. */
@Tag("slow")
class StepBackPlacesTest {
  @TempDir Path dir;
  private Store store;
  private Node node;
  private ClusterClient client;

  @BeforeEach
  void publishOne() throws Exception {
    Files.createDirectory(dir.resolve("in"));
    send("a");
    store = Stores.open(dir + "/store");
    node = Node.start(Node.Options.local(store.url(), dir.resolve("node")));
    client = ClusterClient.connect(store);
    client.submit(
        new Job(
            "p",
            PipelineJar.of(dir, Tabling.class),
            Map.of("output", "out"),
            Map.of("rows", dir + "/in?follow=true"),
            Map.of("out", dir + "/old"),
            1,
            Duration.ofMillis(100),
            null));
    awaitPublished(1);
  }

  @AfterEach
  void stop() throws Exception {
    try (var _ = store;
        var _ = node) {
      client.close();
    }
  }

  private void send(String file) throws Exception {
    Path hidden = Files.writeString(dir.resolve("next"), "{\"n\":" + file.length() + "}\n");
    Files.move(hidden, dir.resolve("in/" + file + ".jsonl"));
  }

  private History history() throws Exception {
    return new Manifest(store, "p").read();
  }

  private void awaitPublished(long records) throws Exception {
    eventually("the records", () -> client.status("p").sourceRecords() == records);
    long epoch = client.status("p").epoch();
    eventually("their output", () -> history().published() >= epoch);
  }

  private Upgrade toNewPlace(long fromEpoch, boolean republish) {
    return new Upgrade(
        null,
        Map.of(),
        Map.of(),
        Map.of("out", dir + "/new"),
        0,
        null,
        it -> it,
        List.of(),
        fromEpoch,
        republish,
        List.of(),
        List.of());
  }

  @Test
  void undoneEpochsAreRedirectedOnlyIfRepeatsAreAllowed() throws Exception {
    Files.move(dir.resolve("old"), dir.resolve("gone"));
    send("bb");
    eventually("the commit", () -> history().sourceRecords() == 2);
    List<String> out = List.of("out");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("p", toNewPlace(1, false).redirecting(out)))
        .withMessageContaining("twice");
    client.upgrade("p", toNewPlace(1, false));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("p", toNewPlace(0, false).redirecting(out)))
        .withMessageContaining("twice");

    client.upgrade("p", toNewPlace(0, true).redirecting(out));
    awaitPublished(2);
  }

  @Test
  void aForkIsRefusedThePlaceOfAStepBackThatIsUnderWay() throws Exception {
    new Upgrader(client, store, history(), "p", toNewPlace(1, false))
        .onceChecked(() ->
            assertThatIllegalArgumentException()
                .isThrownBy(() -> client.fork("p", "q", toNewPlace(1, false)))
                .withMessageContaining("p is stepping back"))
        .run();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("p", "q", toNewPlace(1, false)))
        .withMessageContaining("would get again");
  }

  @Test
  void aStepBackIsRefusedThePlaceOfAForkThatOvertookIt() throws Exception {
    Upgrader step =
        new Upgrader(client, store, history(), "p", toNewPlace(1, false))
            .checking(_ -> client.fork("p", "q", toNewPlace(1, false)));
    assertThatIllegalArgumentException()
        .isThrownBy(step::run)
        .withMessageContaining("what q writes there");
  }

  @Test
  void aPlaceIsAheadByTheRecordsOfFilesThatHaveLeftTheirFolderToo() throws Exception {
    Path archived = Files.move(dir.resolve("in/a.jsonl"), dir.resolve("archived"));
    eventually("the file to be missed", () -> history().departedRecords() == 1);
    client.stop("p");
    Files.move(archived, dir.resolve("in/a.jsonl"));
    client.upgrade("p", toNewPlace(1, false));
    Upgrade back = Upgrade.of(null, Map.of(), Map.of("out", dir + "/old"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("p", back))
        .withMessageContaining("before it stepped back");
    client.resume("p");
    awaitPublished(1);
    client.upgrade("p", back);
  }

  @Test
  void soIsThePlaceOfARelative() throws Exception {
    Path archived = Files.move(dir.resolve("in/a.jsonl"), dir.resolve("archived"));
    eventually("the file to be missed", () -> history().departedRecords() == 1);
    client.cancel("p");
    client.fork("p", "q", toNewPlace(1, false));
    Upgrade over = Upgrade.of(null, Map.of(), Map.of("out", dir + "/old"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("q", over))
        .withMessageContaining("what p writes there");
    Files.move(archived, dir.resolve("in/a.jsonl"));
    eventually("the fork to catch up", () -> new Manifest(store, "q").read().sourceRecords() == 1);
    client.upgrade("q", over);
  }
}
