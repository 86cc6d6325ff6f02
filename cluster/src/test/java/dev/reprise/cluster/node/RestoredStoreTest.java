package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cluster.client.Upgrade;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that is put back from a backup numbers other records with epochs that are out. */
class RestoredStoreTest {
  @TempDir Path dir;

  @Test
  void theOutputStopsUntilItIsGivenAnotherPlace() throws Exception {
    var backup = new MemoryStore();
    long backedUp;
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.submit(cluster.job("words", cluster.jar(Counting.class), 1, 1_000, 400));
      eventually(() -> cluster.client.status("words").sourceRecords() > 0);
      backedUp = cluster.client.stop("words").sourceRecords();
      copy(cluster.store, backup);
      cluster.client.resume("words");
      cluster.client.await("words");
    }
    try (Store store = Stores.open(dir.resolve("store").toString())) {
      for (Store.Listed object : store.list("pipelines/", "")) {
        store.delete(object.name());
      }
      copy(backup, store);
    }
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("words");
      eventually(() -> String.valueOf(cluster.client.status("words").problem()).contains("backup"));
      assertThat(cluster.output("words")).isEqualTo(TestCluster.counts(1_000));

      var elsewhere = Map.of("counts", dir.resolve("out-again").toString());
      cluster.client.upgrade(
          "words", Upgrade.of(null, Map.of(), elsewhere).redirecting(List.of("counts")));
      cluster.client.await("words");
      assertThat(cluster.output("again")).hasSize(1_000 - (int) backedUp).doesNotHaveDuplicates();
    }
  }

  private static void copy(Store from, Store to) throws IOException {
    for (Store.Listed object : from.list("pipelines/", "")) {
      try {
        to.put(object.name(), ByteBuffer.wrap(from.read(object.name())));
      } catch (NoSuchFileException _) {
        // It was garbage.
      }
    }
  }
}
