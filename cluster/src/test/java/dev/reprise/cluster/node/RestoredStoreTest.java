package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.Restores.WHOLE;
import static dev.reprise.cluster.node.Restores.refusal;
import static dev.reprise.cluster.node.TestCluster.eventually;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.RestoreChoice;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that is put back from a backup numbers other records with epochs that are out. */
@Tag("slow")
class RestoredStoreTest {
  @TempDir Path dir;

  @Test
  void theOutputStopsUntilItIsGivenAnotherPlace() throws Exception {
    var backup = new MemoryStore();
    long backedUp;
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.submit(cluster.job("words", cluster.jar(Counting.class), 1, 1_000, 10));
      eventually(() -> cluster.client.status("words").sourceRecords() > 0);
      backedUp = cluster.client.stop("words").sourceRecords();
      var faster = Map.of("words", dir + "/in-1000");
      cluster.client.upgrade(
          "words",
          new Upgrade(
              null, Map.of(), faster, Map.of(), 0, null, it -> it, List.of(), 0, false, List.of(),
              List.of()));
      copy(cluster.store, backup);
      cluster.client.resume("words");
      cluster.client.await("words");
    }
    restore(backup);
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

  @Test
  void aRestoreNamesEveryOutputThatNeedsAChoice() throws Exception {
    var backup = new MemoryStore();
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.folder.toString(), "left,right");
      table.awaitPublished(cluster.client, "p");
      cluster.client.stop("p");
      copy(cluster.store, backup);
      cluster.client.resume("p");
      table.send();
      table.awaitPublished(cluster.client, "p");
    }
    restore(backup);
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      Table.awaitProblem(cluster.client, "restored from a backup");
      assertThat(refusal(cluster.client, "p", WHOLE)).contains("--out left=", "--out right=");
    }
  }

  /** After the backup, the pipeline carries on in the same place in some way. */
  @ParameterizedTest
  @ValueSource(
      strings = {"fork", "fork by a link", "renamed output", "own sink", "marks without times"})
  void whateverWasPublishedSinceTheBackupIsNoticed(String how) throws Exception {
    var backup = new MemoryStore();
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      table.submit(client, how.equals("own sink") ? table.url() : table.folder.toString());
      table.awaitPublished(client, "p");
      client.stop("p");
      copy(cluster.store, backup);
      if (how.startsWith("fork")) {
        client.cancel("p");
        Path link = Files.createSymbolicLink(dir.resolve("link"), table.folder);
        var place = Map.of("out", "" + (how.equals("fork") ? table.folder : link));
        client.fork("p", "next", Upgrade.of(null, Map.of(), place));
      } else {
        if (how.equals("renamed output")) {
          var place = Map.of("other", table.folder.toString());
          client.upgrade("p", Upgrade.of(null, Map.of("output", "other"), place));
        }
        client.resume("p");
      }
      table.send();
      table.awaitPublished(client, how.startsWith("fork") ? "next" : "p");
    }
    // Whichever epoch the restored store puts the rows in, the place has it or a later one.
    if (how.equals("own sink")) {
      for (Path newest : TestCluster.filesUnder(table.folder)) {
        if (newest.getFileName().toString().startsWith(".")) {
          Files.writeString(newest, "1000000");
        }
      }
    } else if (how.equals("marks without times")) {
      for (Path mark : TestCluster.filesUnder(table.folder.resolve(".reprise/p/out"))) {
        Files.writeString(mark, "");
      }
    }
    List<String> before = Table.rows(table.folder);
    table.send();
    restore(backup);
    Restores.loseDisks(dir);
    for (int leader = 0; leader < 2; leader++) {
      try (var cluster = new TestCluster(dir, 1)) {
        cluster.client.resume("p");
        Table.awaitProblem(cluster.client, "restored from a backup");
        // Only a sink that keeps no marks lets the backlog fill. Otherwise no task runs.
        eventually(() -> {
          PipelineStatus status = cluster.client.status("p");
          return how.equals("own sink")
              ? status.epoch() == status.published() + 8
              : status.nodes().isEmpty();
        });
      }
      assertThat(Table.rows(table.folder)).containsExactlyInAnyOrderElementsOf(before);
    }
  }

  @Test
  void aForkOfARestoredPipelineRepeatsNothingUntilItIsRedirected() throws Exception {
    var backup = new MemoryStore();
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.folder.toString());
      table.awaitPublished(cluster.client, "p");
      cluster.client.stop("p");
      copy(cluster.store, backup);
      cluster.client.resume("p");
      table.send();
      table.awaitPublished(cluster.client, "p");
    }
    restore(backup);
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      client.cancel("p");
      assertForkRefused(client, "reprise restore p");
      client.restorer().restore("p", WHOLE);
      assertForkRefused(client, "--republish");
      Path again = dir.resolve("again");
      client.fork("p", "next", Upgrade.of(null, Map.of(), Map.of("out", "" + again)));
      table.awaitPublished(client, "next");
      assertThat(Table.rows(table.folder)).isEqualTo(table.sent());
      assertThat(Table.rows(again)).containsExactly(table.sent().getLast());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForkDoesNotRepeatAForkThatTheStoreHasForgotten(boolean republished) throws Exception {
    var backup = new MemoryStore();
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      table.submit(client, table.folder.toString());
      table.awaitPublished(client, "p");
      client.cancel("p");
      client.fork("p", "trial", Upgrade.of(null, Map.of(), Map.of("out", dir + "/trial")));
      client.cancel("trial");
      copy(cluster.store, backup);
      client.fork("p", "lost", inPlace(republished));
      table.send();
      table.awaitPublished(client, "lost");
    }
    restore(backup);
    try (var cluster = new TestCluster(dir, 1)) {
      assertForkRefused(cluster.client, "reprise restore p");
      cluster.client.restorer().restore("p", WHOLE);
      assertForkRefused(cluster.client, "--republish");
      assertThat(Table.rows(table.folder)).containsExactlyInAnyOrderElementsOf(table.sent());
      cluster.client.fork("p", "next", inPlace(true));
      table.awaitPublished(cluster.client, "next");
      assertThat(Table.rows(table.folder)).hasSize(3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForkCarriesOnWhereAKnownForkHasWrittenNothing(boolean moved) throws Exception {
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      table.submit(client, table.folder.toString());
      table.awaitPublished(client, "p");
      client.cancel("p");
      table.awaitLeft();
      Path folder = moved ? Files.move(table.folder, dir.resolve("moved")) : table.folder;
      var place = Map.of("out", "" + folder);
      Duration never = Duration.ofHours(1);
      client.fork(
          "p",
          "idle",
          new Upgrade(
              null, Map.of(), Map.of(), place, 0, never, it -> it, List.of(), 0, false, List.of(),
              List.of()));
      eventually(() -> client.status("idle").published() == 1);
      client.cancel("idle");
      client.fork("p", "next", Upgrade.of(null, Map.of(), place));
      table.send();
      table.awaitPublished(client, "next");
      assertThat(Table.rows(folder)).containsExactlyInAnyOrderElementsOf(table.sent());
    }
  }

  @Test
  void aForkPublishesToAFolderThatWasEmptiedAfterItsParentEnded() throws Exception {
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.folder.toString());
      table.awaitPublished(cluster.client, "p");
      cluster.client.cancel("p");
      table.awaitLeft();
      Files.move(table.folder, dir.resolve("archive"));
      cluster.client.fork("p", "next", Upgrade.of(null, Map.of(), Map.of()));
      table.send();
      table.awaitPublished(cluster.client, "next");
      assertThat(Table.rows(table.folder)).containsExactly(table.sent().getLast());
    }
  }

  /** The version may have run before, in a history that was lost. */
  @ParameterizedTest
  @ValueSource(strings = {"ahead", "discards"})
  void aSinkThatComesLaterIsRefusedIfItSkipsButNotIfItDiscards(String how) throws Exception {
    var table = new Table(dir);
    Files.createFile(table.folder.resolve(how));
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, dir.resolve("first").toString());
      table.awaitPublished(cluster.client, "p");
      cluster.client.upgrade("p", Upgrade.of(null, Map.of(), Map.of("out", table.url())));
      table.send();
      if (how.equals("ahead")) {
        Table.awaitProblem(cluster.client, "never been given");
      } else {
        table.awaitPublished(cluster.client, "p");
      }
      assertThat(Table.rows(table.folder)).isEmpty();
    }
  }

  @Test
  void aSinkThatThrowsAllAwayIsNotTakenForOneThatSkips() throws Exception {
    var table = new Table(dir);
    Files.createFile(table.folder.resolve("discards"));
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url());
      table.awaitPublished(cluster.client, "p");
      cluster.client.stop("p");
      cluster.client.resume("p");
      table.send();
      table.awaitPublished(cluster.client, "p");
      // A refusal would stay, but word of a slow epoch passes.
      eventually(() -> cluster.client.status("p").problem() == null);
    }
  }

  /** The leader that committed the epochs could not reach the sink, and another takes over. */
  @Test
  void aSinkThatSkipsWhatNoLeaderGaveItIsRefusedByAnyLeader() throws Exception {
    var table = new Table(dir);
    Path fails = table.folder.resolve("fails");
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url());
      table.awaitPublished(cluster.client, "p");
      Files.createFile(fails);
      table.send();
      Table.awaitProblem(cluster.client, "locked");
    }
    Files.move(fails, table.folder.resolve("ahead"));

    try (var cluster = new TestCluster(dir, 1)) {
      eventually(() -> {
        PipelineStatus status = cluster.client.status("p");
        return status.published() == status.epoch()
            || String.valueOf(status.problem()).contains("never been given");
      });
      assertThat(cluster.client.status("p").problem()).contains("never been given");
    }
  }

  @Test
  void aSinkMaySkipWhatAnEarlierLeaderGaveIt() throws Exception {
    var table = new Table(dir);
    Path mute = table.folder.resolve("mute");
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url());
      table.awaitPublished(cluster.client, "p");
      Files.createFile(mute);
      table.send();
      Table.awaitProblem(cluster.client, "no answer");
    }
    Files.delete(mute);

    try (var cluster = new TestCluster(dir, 1)) {
      table.send();
      table.awaitPublished(cluster.client, "p");
      assertThat(Files.readAllLines(table.folder.resolve("rows"))).isEqualTo(table.sent());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"put back", "given up"})
  void aFileThatOnlyTheLostHistoryReadIsNotSkippedInSilence(String how) throws Exception {
    var backup = new MemoryStore();
    var table = new Table(dir);
    Path in = dir.resolve("in");
    Path old = Files.writeString(in.resolve("old.jsonl"), "{\"n\":-1}\n");
    Path late = in.resolve("late.jsonl");
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.folder.toString());
      eventually(() -> Table.rows(table.folder).size() == 2);
      cluster.client.stop("p");
      copy(cluster.store, backup);
      cluster.client.resume("p");
      Files.writeString(late, "{\"n\":-2}\n");
      table.send();
      eventually(() -> Table.rows(table.folder).size() == 4);
    }
    Files.delete(old);
    Files.delete(late);
    restore(backup);

    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      Path again = dir.resolve("again");
      Upgrade elsewhere = Upgrade.of(null, Map.of(), Map.of("out", "" + again));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.upgrade("p", elsewhere.redirecting(List.of("out"))))
          .withMessageEndingWith(" lost=late.jsonl");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.fork("p", "next", elsewhere))
          .withMessageContaining("late.jsonl");

      List<String> due = new ArrayList<>(List.of(table.sent().getLast()));
      if (how.equals("put back")) {
        Files.writeString(late, "{\"n\":-2}\n");
        due.add("{\"n\":-2}");
        client
            .restorer()
            .restore("p", new RestoreChoice(elsewhere.outputs(), Map.of(), false, true, false));
      } else {
        var inputs = Map.of("rows", in + "?follow=true&lost=late.jsonl");
        client
            .restorer()
            .restore("p", new RestoreChoice(elsewhere.outputs(), inputs, false, true, false));
      }
      client.resume("p");
      eventually(() -> Table.rows(again).size() >= due.size());
      assertThat(Table.rows(again)).containsExactlyInAnyOrderElementsOf(due);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNodesRememberSuchAFileWhereNoFolderDoes(boolean urlChanged) throws Exception {
    var backup = new MemoryStore();
    var table = new Table(dir);
    Path late = dir.resolve("in/late.jsonl");
    try (var cluster = new TestCluster(dir, 2)) {
      table.submit(cluster.client, table.url());
      table.awaitPublished(cluster.client, "p");
      cluster.client.stop("p");
      copy(cluster.store, backup);
      cluster.client.resume("p");
      if (urlChanged) {
        cluster.client.upgrade("p", Upgrade.of(null, Map.of(), Map.of("out", table.url() + "/")));
      }
      Files.writeString(late, "{\"n\":-2}\n");
      eventually(() -> Table.rows(table.folder).size() == 2);
    }
    Files.delete(late);
    Files.createFile(table.folder.resolve("ahead"));
    table.send();
    restore(backup);

    try (var cluster = new TestCluster(dir, 2)) {
      ClusterClient client = cluster.client;
      client.resume("p");
      Table.awaitProblem(client, "restored from a backup");
      Path again = dir.resolve("again");
      Upgrade elsewhere =
          Upgrade.of(null, Map.of(), Map.of("out", "" + again)).redirecting(List.of("out"));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.upgrade("p", elsewhere))
          .withMessageEndingWith(" lost=late.jsonl");

      Files.writeString(late, "{\"n\":-2}\n");
      client.upgrade("p", elsewhere);
      // A later leader than these nodes may have read more.
      assertThat(refusal(client, "p", RestoreChoice.NONE)).contains("--inputs-whole");
      client.restorer().restore("p", WHOLE);
      eventually(() -> Table.rows(again).size() == 2);
      assertThat(Table.rows(again)).contains("{\"n\":-2}");
    }
  }

  @Test
  void anOutputFolderDoesNotShowTheNamesOfFollowedFiles() throws Exception {
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.folder.toString());
      table.awaitPublished(cluster.client, "p");
    }
    assertThat(TestCluster.filesUnder(table.folder))
        .anyMatch(file -> file.toString().contains(".reprise/p/out/"))
        .allSatisfy(file -> assertThat(file).content().doesNotContain("rows.jsonl"));
  }

  /** Its manifest was copied later than its data. */
  @Test
  void aCopyThatLacksItsStateSaysSoAndNamesAnEpochToGoOnFrom() throws Exception {
    var backup = new MemoryStore();
    long lacking;
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.submit(cluster.job("words", cluster.jar(Counting.class), 1, 2_000, 10));
      eventually(() -> epochsWithRecords(cluster.store).size() >= 4);
      cluster.client.stop("words");
      lacking = epochsWithRecords(cluster.store).get(2);
      copy(cluster.store, backup);
    }
    for (Store.Listed object : backup.list(Layout.data("words"), "")) {
      if (Layout.parseData(object.name()).orElseThrow().epoch() >= lacking) {
        backup.delete(object.name());
      }
    }
    Files.move(dir.resolve("node-0"), dir.resolve("cache that went with the store"));
    restore(backup);
    Restores.declare(dir);

    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      assertThat(refusal(client, "words", WHOLE))
          .contains("while nodes ran", "--from-epoch " + lacking + " ");

      var again = Map.of("counts", dir.resolve("out-next").toString());
      var faster = Map.of("words", dir + "/in-2000");
      client.fork(
          "words",
          "next",
          new Upgrade(
              null, Map.of(), faster, again, 0, null, it -> it, List.of(), lacking, false,
              List.of(), List.of()));
      client.await("next");
      assertThat(TestCluster.counts(2_000)).containsAll(cluster.output("next"));
      assertThat(cluster.output("next")).contains("{\"word\":\"w0\",\"n\":20}");
    }
  }

  private static List<Long> epochsWithRecords(Store store) throws IOException {
    return new Manifest(store, "words")
        .read().epochs().stream().filter(it -> it.sizes().events() > 0).map(Epoch::number).toList();
  }

  private static Upgrade inPlace(boolean republish) {
    return new Upgrade(
        null, Map.of(), Map.of(), Map.of(), 0, null, it -> it, List.of(), 0, republish, List.of(),
        List.of());
  }

  private static void assertForkRefused(ClusterClient client, String advice) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("p", "next", inPlace(false)))
        .withMessageContaining(advice);
  }

  private void restore(Store backup) throws IOException {
    try (Store store = Stores.open(dir.resolve("store").toString())) {
      for (Store.Listed object : store.list("pipelines/", "")) {
        store.delete(object.name());
      }
      copy(backup, store);
    }
  }

  /** Copies the objects of one moment, though a leader may be sweeping them or trimming. */
  private static void copy(Store from, Store to) throws IOException {
    Map<String, byte[]> objects = new HashMap<>();
    do {
      objects.clear();
      for (String name : names(from)) {
        try {
          objects.put(name, from.read(name));
        } catch (NoSuchFileException _) {
          // It was garbage.
        }
      }
    } while (!objects.keySet().equals(names(from)));
    for (var object : objects.entrySet()) {
      to.put(object.getKey(), ByteBuffer.wrap(object.getValue()));
    }
  }

  private static Set<String> names(Store store) throws IOException {
    return store.list("pipelines/", "").stream().map(Store.Listed::name).collect(toSet());
  }
}
