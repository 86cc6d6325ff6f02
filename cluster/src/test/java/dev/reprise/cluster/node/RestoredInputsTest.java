package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cluster.client.ClusterClient;
import dev.reprise.cluster.client.Upgrade;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes' disks remember the followed files that a restored store has forgotten. */
class RestoredInputsTest {
  @TempDir Path dir;

  /** No output has anything from the lost history, so none of them stops. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedFilesAreAskedForOnceThoughNoOutputStops(boolean givenUp) throws Exception {
    var table = new Table(dir);
    Files.createFile(table.folder.resolve("discards"));
    List<Path> late = List.of(dir.resolve("in/a.jsonl"), dir.resolve("in/b.jsonl"));
    try (var cluster = new TestCluster(dir, 2)) {
      table.submit(cluster.client, table.url());
      table.awaitPublished(cluster.client, "p");
      cluster.client.stop("p");
    }
    Path backup = copyOfPipelines();
    try (var cluster = new TestCluster(dir, 2)) {
      cluster.client.resume("p");
      for (Path file : late) {
        Files.writeString(file, "{\"n\":-2}\n");
      }
      eventually(() -> cluster.client.status("p").sourceRecords() == 3);
      cluster.client.stop("p");
      eventually(
          () -> cluster.client.status("p").published() == cluster.client.status("p").epoch());
    }
    for (Path file : late) {
      Files.delete(file);
    }
    Files.move(dir.resolve("store/pipelines"), dir.resolve("lost"));
    Files.move(backup, dir.resolve("store/pipelines"));

    try (var cluster = new TestCluster(dir, 2)) {
      ClusterClient client = cluster.client;
      long backedUp = client.status("p").epoch();
      client.resume("p");
      eventually(
          () -> client.status("p").problem() != null || client.status("p").epoch() > backedUp);
      assertThat(client.status("p").problem())
          .contains("restored from a backup", "lost=a.jsonl,b.jsonl");
      if (givenUp) {
        client.upgrade("p", change("&lost=a.jsonl,b.jsonl", Map.of()));
      } else {
        for (Path file : late) {
          Files.writeString(file, "{\"n\":-2}\n");
        }
      }
      table.send();
      eventually(() -> client.status("p").sourceRecords() == (givenUp ? 2 : 4));
    }
    // The notes of the lost history are still there, and are not held against it again.
    try (var cluster = new TestCluster(dir, 2)) {
      table.send();
      eventually(() -> cluster.client.status("p").sourceRecords() == (givenUp ? 3 : 5));
      long epoch = cluster.client.status("p").epoch();
      eventually(() -> cluster.client.status("p").published() >= epoch);
      cluster.client.upgrade("p", change("", Map.of("out", "" + dir.resolve("elsewhere"))));
    }
  }

  private Upgrade change(String options, Map<String, String> outputs) {
    var inputs = Map.of("rows", dir.resolve("in") + "?follow=true" + options);
    return new Upgrade(
        null, Map.of(), inputs, outputs, 0, null, it -> it, List.of(), 0, false, List.of(),
        List.of());
  }

  private Path copyOfPipelines() throws IOException {
    Path pipelines = dir.resolve("store/pipelines");
    Path backup = dir.resolve("backup");
    for (Path file : TestCluster.filesUnder(pipelines)) {
      Path copy = backup.resolve(pipelines.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
    return backup;
  }
}
