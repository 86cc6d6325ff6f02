package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Upgrade;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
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
    Path backup = copyOfPipelines("backup");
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
    restore(backup);

    try (var cluster = new TestCluster(dir, 2)) {
      ClusterClient client = cluster.client;
      assertThat(problemOnResuming(client))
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

  @Test
  void aLostHistoryCountsThoughItsEpochsHadLowerNumbers() throws Exception {
    Path monday = backUpAfterOneRecord();
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      eventually(() -> cluster.client.status("p").epoch() > 50);
      cluster.client.stop("p");
    }
    Path tuesday = copyOfPipelines("tuesday");
    restore(monday);
    Path file = Files.writeString(dir.resolve("in/a.jsonl"), "{\"n\":-2}\n");
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      stopAfter(cluster.client, 2);
    }
    Files.delete(file);
    restore(tuesday);

    try (var cluster = new TestCluster(dir, 1)) {
      assertThat(problemOnResuming(cluster.client)).contains("lost=a.jsonl");
    }
  }

  /** The name is used again, so no file that is remembered is missing. */
  @Test
  void filesThatTheLostHistoryHadForgottenAreAskedFor() throws Exception {
    Path backup = backUpAfterOneRecord();
    Path file = Files.writeString(dir.resolve("in/a.jsonl"), "{\"n\":-2}\n");
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      client.resume("p");
      stopAfter(client, 2);
      Files.delete(file);
      client.resume("p");
      long epoch = client.status("p").epoch();
      eventually(() -> client.status("p").epoch() > epoch);
      Files.writeString(file, "{\"n\":-3}\n");
      stopAfter(client, 3);
    }
    restore(backup);

    try (var cluster = new TestCluster(dir, 1)) {
      String problem = problemOnResuming(cluster.client);
      assertThat(problem).contains("names are forgotten", "lost=.forgotten");
      var elsewhere = Map.of("out", "" + dir.resolve("elsewhere"));
      assertThatThrownBy(() -> cluster.client.upgrade("p", change("", elsewhere)))
          .hasMessageContainingAll("names are forgotten", "lost=.forgotten");
      String option = problem.replaceFirst(".* (lost=\\S+) .*", "$1");
      cluster.client.upgrade("p", change("&" + option, Map.of()));
      eventually(() -> cluster.client.status("p").sourceRecords() == 2);
    }
  }

  @Test
  void aNodeThatJoinsLateHasItsFilesAskedForOnce() throws Exception {
    loseFileThatOnlyTheSecondNodeSaw();
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      client.resume("p");
      awaitCommits(client);
      cluster.addNode();
      Table.awaitProblem(client, "lost=a.jsonl to");
      client.upgrade("p", change("&lost=a.jsonl", Map.of()));
      awaitCommits(client);
      client.upgrade("p", change("", Map.of()));
      awaitCommits(client);
    }
    try (var cluster = new TestCluster(dir, 2)) {
      awaitCommits(cluster.client);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateNodeDoesNotAskForWhatWasReadOrGivenUp(boolean givenUp) throws Exception {
    Path file = loseFileThatOnlyTheSecondNodeSaw();
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      client.resume("p");
      if (givenUp) {
        client.upgrade("p", change("&lost=a.jsonl", Map.of()));
        awaitCommits(client);
        client.upgrade("p", change("", Map.of()));
      } else {
        Files.writeString(file, "{\"n\":-2}\n");
        eventually(() -> client.status("p").sourceRecords() == 2);
        Files.delete(file);
      }
      awaitCommits(client);
    }
    try (var cluster = new TestCluster(dir, 2)) {
      awaitCommits(cluster.client);
    }
  }

  @Test
  void aLateNodeTellsEachRestoreOfOneBackup() throws Exception {
    loseFileThatOnlyTheSecondNodeSaw();
    Path again = copyOfPipelines("again");
    try (var cluster = new TestCluster(dir, 2)) {
      assertThat(problemOnResuming(cluster.client)).contains("lost=a.jsonl to");
    }
    restore(again);
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      awaitCommits(cluster.client);
      cluster.addNode();
      Table.awaitProblem(cluster.client, "lost=a.jsonl to");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateNodeTellsAForgottenFileFromOneThatWasNeverRead(boolean read) throws Exception {
    Path file = loseFileThatOnlyTheSecondNodeSaw();
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      client.resume("p");
      if (read) {
        Files.writeString(file, "{\"n\":-2}\n");
        eventually(() -> client.status("p").sourceRecords() == 2);
        Files.delete(file);
        awaitCommits(client);
      }
      comeAndGo(client, "many", 501);
      comeAndGo(client, "more", 30);
      if (!read) {
        cluster.addNode();
        Table.awaitProblem(client, "lost=a.jsonl to");
        return;
      }
    }
    try (var cluster = new TestCluster(dir, 2)) {
      awaitCommits(cluster.client);
    }
  }

  @Test
  void anEarlierLeadersNoteIsNoLostHistorysOnceItsEpochHasExpired() throws Exception {
    Path file = Files.writeString(submitQuiet().resolve("a.jsonl"), "{\"n\":-2}\n");
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      stopAfter(cluster.client, 2);
    }
    Files.move(dir.resolve("node-0"), dir.resolve("node-1"));
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      long noted = client.status("p").epoch();
      client.resume("p");
      useNameAgain(client, file);
      client.purge("p", Instant.EPOCH, Instant.now());
      eventually(() -> new Manifest(cluster.store, "p").read().epoch(noted).isEmpty());
    }
    try (var cluster = new TestCluster(dir, 2)) {
      cluster.client.upgrade("p", change("", Map.of("unsigned", "" + dir.resolve("elsewhere"))));
    }
  }

  @Test
  void aRestoreIsSettledThoughNothingHasBeenPublishedSince() throws Exception {
    Path file = submitQuiet().resolve("a.jsonl");
    Path backup = copyOfPipelines("backup");
    Files.writeString(file, "{\"n\":-2}\n");
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      stopAfter(cluster.client, 2);
    }
    Files.delete(file);
    restore(backup);
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      Upgrade elsewhere = change("", Map.of("unsigned", "" + dir.resolve("elsewhere")));
      assertThat(problemOnResuming(client)).contains("lost=a.jsonl to");
      assertThatThrownBy(() -> client.upgrade("p", elsewhere)).hasMessageContaining("lost=a.jsonl");
      client.upgrade("p", change("&lost=a.jsonl", Map.of()));
      awaitCommits(client);
      client.upgrade("p", elsewhere);
    }
  }

  /** Returns the input's folder. The pipeline is stopped, and publishes no negative number. */
  private Path submitQuiet() throws Exception {
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url(), "unsigned");
      stopAfter(cluster.client, 1);
    }
    return dir.resolve("in");
  }

  private static void useNameAgain(ClusterClient client, Path file) throws Exception {
    long records = client.status("p").sourceRecords();
    client.stop("p");
    Files.delete(file);
    client.resume("p");
    awaitCommits(client);
    Files.writeString(file, "{\"n\":-3}\n");
    eventually(() -> client.status("p").sourceRecords() == records + 1);
  }

  /** Has so many files read, and then seen to be gone. */
  private void comeAndGo(ClusterClient client, String prefix, int count) throws Exception {
    long records = client.status("p").sourceRecords();
    List<Path> files = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Path file = dir.resolve("in/" + prefix + i + ".jsonl");
      files.add(Files.writeString(file, "{\"n\":" + (records + i) + "}\n"));
    }
    eventually(() -> client.status("p").sourceRecords() == records + count);
    client.stop("p");
    for (Path file : files) {
      Files.delete(file);
    }
    client.resume("p");
    awaitCommits(client);
  }

  private Path loseFileThatOnlyTheSecondNodeSaw() throws Exception {
    Path backup = backUpAfterOneRecord();
    Path file = Files.writeString(dir.resolve("in/a.jsonl"), "{\"n\":-2}\n");
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      stopAfter(cluster.client, 2);
    }
    Files.delete(file);
    restore(backup);
    Files.move(dir.resolve("node-0"), dir.resolve("node-1"));
    return file;
  }

  private static void awaitCommits(ClusterClient client) throws Exception {
    long epoch = client.status("p").epoch();
    eventually(() -> client.status("p").epoch() > epoch + 1);
  }

  private Path backUpAfterOneRecord() throws Exception {
    var table = new Table(dir);
    Files.createFile(table.folder.resolve("discards"));
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url());
      stopAfter(cluster.client, 1);
    }
    return copyOfPipelines("backup");
  }

  private static void stopAfter(ClusterClient client, int records) throws Exception {
    eventually(() -> client.status("p").sourceRecords() == records);
    client.stop("p");
    eventually(() -> client.status("p").published() == client.status("p").epoch());
  }

  private static String problemOnResuming(ClusterClient client) throws Exception {
    long backedUp = client.status("p").epoch();
    client.resume("p");
    eventually(() -> client.status("p").problem() != null || client.status("p").epoch() > backedUp);
    return client.status("p").problem();
  }

  private void restore(Path backup) throws IOException {
    Files.move(dir.resolve("store/pipelines"), dir.resolve("lost-to-" + backup.getFileName()));
    Files.move(backup, dir.resolve("store/pipelines"));
  }

  private Upgrade change(String options, Map<String, String> outputs) {
    var inputs = Map.of("rows", dir.resolve("in") + "?follow=true" + options);
    return new Upgrade(
        null, Map.of(), inputs, outputs, 0, null, it -> it, List.of(), 0, false, List.of(),
        List.of());
  }

  private Path copyOfPipelines(String name) throws IOException {
    Path pipelines = dir.resolve("store/pipelines");
    Path backup = dir.resolve(name);
    for (Path file : TestCluster.filesUnder(pipelines)) {
      Path copy = backup.resolve(pipelines.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
    return backup;
  }
}
