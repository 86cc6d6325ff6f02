package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.Restores.MOVED;
import static dev.reprise.cluster.node.Restores.REPUBLISH;
import static dev.reprise.cluster.node.Restores.WHOLE;
import static dev.reprise.cluster.node.Restores.refusal;
import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.RestoreChoice;
import dev.reprise.client.TableChoice;
import dev.reprise.client.Upgrade;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Submission;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a pipeline waits for a restore, and what that asks about its input. */
@Tag("slow")
class AwaitedRestoreTest {
  @TempDir Path dir;
  private Table table;
  private Path backup;

  /** The pipeline is stopped in the backup, and publishes no negative number. */
  @BeforeEach
  void backUpAfterOneRecord() throws Exception {
    table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.folder.toString(), "unsigned");
      table.awaitPublished(cluster.client, "p");
      cluster.client.stop("p");
    }
    backup = Restores.copy(dir.resolve("store"), dir.resolve("backup"));
  }

  @Test
  void aCopyThatLostNothingGoesOnOnceItIsSaidToHaveMoved() throws Exception {
    Restores.putBack(backup, dir, false);
    table.send();
    try (var cluster = new TestCluster(dir, 1)) {
      assertThat(cluster.client.resume("p").problem()).contains("is a copy", "reprise restore p");
      assertThat(cluster.client.restorer().waiting(false)).containsExactly("p");
      assertThat(refusal(cluster.client, "p", RestoreChoice.NONE))
          .contains("--inputs-whole")
          .doesNotContain("--republish");
      assertThat(refusal(cluster.client, "p", MOVED)).isNull();
      table.awaitPublished(cluster.client, "p");
      assertThat(cluster.client.restorer().waiting(false)).isEmpty();
    }
    assertThat(Table.rows(table.folder)).isEqualTo(table.sent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderNamesADeletedFileThatGaveNoOutput(boolean inPlace) throws Exception {
    readAndDelete("a.jsonl");
    Restores.putBack(backup, dir, inPlace);
    Restores.loseDisks(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      Table.awaitProblem(cluster.client, "reprise restore p");
      assertThat(refusal(cluster.client, "p", MOVED)).contains("not just moved");
      assertThat(refusal(cluster.client, "p", WHOLE)).endsWith(" lost=a.jsonl");
      Files.writeString(dir.resolve("in/a.jsonl"), "{\"n\":-2}\n");
      assertThat(refusal(cluster.client, "p", WHOLE)).isNull();
      cluster.client.resume("p");
      eventually(() -> cluster.client.status("p").sourceRecords() == 2);
    }
  }

  /** The folder's note is as it would be if the store had gone just after the second commit. */
  @Test
  void noNoteIsTakenForTheLast() throws Exception {
    readAndDelete("a.jsonl");
    Files.writeString(dir.resolve("in/a.jsonl"), "{\"n\":-2}\n");
    Path note = table.folder.resolve(".reprise/p/.commit-unsigned");
    byte[] earlier = Files.readAllBytes(note);
    Path late = Files.writeString(dir.resolve("in/b.jsonl"), "{\"n\":-3}\n");
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      eventually(() -> cluster.client.status("p").sourceRecords() == 3);
    }
    Files.write(note, earlier);
    Files.delete(late);

    Restores.putBack(backup, dir, false);
    Restores.loseDisks(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      assertThat(refusal(cluster.client, "p", RestoreChoice.NONE)).contains("--inputs-whole");
      var place = Map.of("unsigned", dir + "/again");
      long epoch = cluster.client.status("p").epoch() + 1;
      var back =
          new Upgrade(
              null, Map.of(), Map.of(), place, 0, null, it -> it, List.of(), epoch, true, List.of(),
              List.of());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> cluster.client.fork("p", "next", back))
          .withMessageContaining("--inputs-whole");
      assertThat(cluster.client.fork("p", "next", back, true, TableChoice.USUAL).name())
          .isEqualTo("next");
    }
  }

  @Test
  void aNodeThatOnlyRanTasksNoticesARollback() throws Exception {
    int leader;
    try (var cluster = new TestCluster(dir, 2)) {
      cluster.client.rescale("p", 2);
      cluster.client.resume("p");
      eventually(() -> cluster.client.status("p").nodes().size() == 2);
      awaitCommits(cluster.client);
      String address = cluster.client.stop("p").leader();
      leader = cluster.nodes.getFirst().member().address().equals(address) ? 0 : 1;
    }
    Restores.putBack(backup, dir, true);
    FileTrees.delete(dir.resolve("node-" + leader));
    Files.deleteIfExists(table.folder.resolve(".reprise/p/.commit-unsigned"));
    try (var cluster = new TestCluster(dir, 2)) {
      assertThat(cluster.client.restorer().waiting(false)).containsExactly("p");
      cluster.client.restorer().restore("p", WHOLE);
    }
    try (var cluster = new TestCluster(dir, 2)) {
      assertThat(cluster.client.restorer().waiting(false)).isEmpty();
    }
  }

  @Test
  void aRedirectDoesNotVouchForTheInputWhateverTheFolderHasNoted() throws Exception {
    readAndDelete("a.jsonl");
    Files.writeString(dir.resolve("in/a.jsonl"), "{\"n\":-2}\n");
    Restores.putBack(backup, dir, false);
    try (var cluster = new TestCluster(dir, 1)) {
      assertThat(waitsAfterRedirect(cluster.client, "again")).isTrue();
      assertThat(refusal(cluster.client, "p", RestoreChoice.NONE)).contains("--inputs-whole");
      assertThat(refusal(cluster.client, "p", WHOLE)).isNull();
    }
  }

  @Test
  void aRestoreThatIsRefusedChangesNoUrl() throws Exception {
    Restores.putBack(backup, dir, false);
    try (var cluster = new TestCluster(dir, 1)) {
      var manifest = new Manifest(cluster.store, "p");
      var before = manifest.read().version();
      var choice =
          new RestoreChoice(
              Map.of("unsigned", dir + "/again"),
              Map.of("rows", dir + "/in?follow=true&lost=a.jsonl"),
              false,
              false,
              false);
      assertThat(refusal(cluster.client, "p", choice)).contains("--inputs-whole");
      assertThat(manifest.read().version()).isEqualTo(before);
      assertThat(dir.resolve("again")).doesNotExist();
    }
  }

  @Test
  void aNodeThatJoinsLateStopsAPipelineThatWasRolledBackOnce() throws Exception {
    readAndDelete("a.jsonl");
    Restores.putBack(backup, dir, true);
    try (var notes = Files.newDirectoryStream(table.folder.resolve(".reprise/p"), ".commit-*")) {
      for (var note : notes) {
        Files.delete(note);
      }
    }
    Files.move(dir.resolve("node-0"), dir.resolve("node-1"));
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      awaitCommits(cluster.client);
      cluster.addNode();
      Table.awaitProblem(cluster.client, "reprise restore p");
      assertThat(refusal(cluster.client, "p", WHOLE)).endsWith(" lost=a.jsonl");
      var givenUp = Map.of("rows", dir + "/in?follow=true&lost=a.jsonl");
      cluster
          .client
          .restorer()
          .restore("p", new RestoreChoice(Map.of(), givenUp, false, true, false));
      awaitCommits(cluster.client);
    }
    try (var cluster = new TestCluster(dir, 2)) {
      awaitCommits(cluster.client);
    }
  }

  @Test
  void anOldDiskOfALostForkDoesNotStopANewForkOfItsName() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      fork(cluster.client, "lost");
    }
    Restores.copy(dir.resolve("node-0/footprints"), dir.resolve("node-1/footprints"));
    Restores.putBack(backup, dir, false);
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.restorer().restore("p", WHOLE);
      fork(cluster.client, "again");
      cluster.addNode();
      assertThat(cluster.client.restorer().waiting(true)).isEmpty();
    }
  }

  @Test
  void anOldDiskFromBetweenTwoRestoresOfOneBackupAsksForNoThird() throws Exception {
    Restores.putBack(backup, dir, false);
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.restorer().restore("p", WHOLE);
      cluster.client.resume("p");
      awaitCommits(cluster.client);
      cluster.client.stop("p");
      table.awaitPublished(cluster.client, "p");
    }
    Restores.copy(dir.resolve("node-0/footprints"), dir.resolve("node-1/footprints"));
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      awaitCommits(cluster.client);
    }
    Restores.putBack(backup, dir, false);
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.restorer().restore("p", WHOLE);
      cluster.addNode();
      assertThat(cluster.client.restorer().waiting(true)).isEmpty();
    }
  }

  /** A record's id holds its attempt. */
  @Test
  void noAttemptComesAgainThoughNothingRemembersTheLostOnes() throws Exception {
    List<Long> attempts = new ArrayList<>();
    for (int history = 0; history < 2; history++) {
      Restores.putBack(backup, dir, false);
      Restores.loseDisks(dir);
      try (var cluster = new TestCluster(dir, 1)) {
        var place = Map.of("unsigned", dir + "/p" + history);
        cluster
            .client
            .restorer()
            .restore("p", new RestoreChoice(place, Map.of(), true, true, false));
        fork(cluster.client, "f" + history);
        cluster.client.resume("p");
        table.awaitPublished(cluster.client, "p");
        var third = Map.of("unsigned", dir + "/g" + history);
        cluster.client.fork("f", "g", Upgrade.of(null, Map.of(), third));
        table.send();
        table.awaitPublished(cluster.client, "g");
        for (String name : List.of("p", "f", "g")) {
          attempts.add(new Manifest(cluster.store, name).read().committedAttempt());
        }
      }
    }
    assertThat(attempts).doesNotHaveDuplicates();
  }

  @Test
  void aPipelineOfAnEarlierReleaseWaitsOnceItsStoreIsDeclaredRestored() throws Exception {
    try (var store = new DirectoryStore(dir.resolve("store"))) {
      var manifest = new Manifest(store, "p");
      var history = manifest.read();
      manifest.append(
          history,
          history.fence(),
          System.currentTimeMillis(),
          List.of(new Entry.Housed(List.of())));
    }
    Restores.declare(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      assertThat(cluster.client.resume("p").problem()).contains("reprise restore p");
      assertThat(refusal(cluster.client, "p", RestoreChoice.NONE)).contains("--inputs-whole");
      assertThat(refusal(cluster.client, "p", WHOLE)).isNull();
      fork(cluster.client, "new");
      assertThat(cluster.client.restorer().waiting(true)).isEmpty();
    }
  }

  @Test
  void aRestoreOfAPipelineThatDoesNotWaitChangesNothing() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.restorer().restore("p", REPUBLISH);
      assertThat(new Manifest(cluster.store, "p").read().pedigree().restores()).isEmpty();
    }
  }

  private boolean waitsAfterRedirect(ClusterClient client, String folder) throws Exception {
    var elsewhere = Upgrade.of(null, Map.of(), Map.of("unsigned", dir + "/" + folder));
    client.upgrade("p", elsewhere.redirecting(List.of("unsigned")));
    return client.restorer().waiting(false).contains("p");
  }

  private void fork(ClusterClient client, String folder) throws Exception {
    client.fork("p", "f", Upgrade.of(null, Map.of(), Map.of("unsigned", dir + "/" + folder)));
    table.send();
    table.awaitPublished(client, "f");
  }

  private void readAndDelete(String name) throws Exception {
    Path file = Files.writeString(dir.resolve("in").resolve(name), "{\"n\":-2}\n");
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.resume("p");
      eventually(() -> cluster.client.status("p").sourceRecords() == 2);
      cluster.client.stop("p");
    }
    Files.delete(file);
  }

  private static void awaitCommits(ClusterClient client) throws Exception {
    long epoch = client.status("p").epoch();
    eventually(() -> client.status("p").epoch() > epoch + 1);
  }

  @Test
  void aConnectorsNewPlaceGetsAWriterOfAnotherName() throws Exception {
    Restores.putBack(backup, dir, false);
    try (var cluster = new TestCluster(dir, 1)) {
      var place = Map.of("unsigned", "table://" + Files.createDirectory(dir.resolve("drill")));
      cluster
          .client
          .restorer()
          .restore("p", new RestoreChoice(place, Map.of(), false, true, false));
      assertThat(new Manifest(cluster.store, "p").read().pedigree().republisher("unsigned"))
          .isNotNull();
    }
  }

  @Test
  void theBudgetTakesNoCaptureUntilTheRestore() throws Exception {
    Restores.putBack(backup, dir, false);
    var manifest = new Manifest(new DirectoryStore(dir.resolve("store")), "p");
    var stopped = manifest.read();
    ObjectNode json = Json.MAPPER.valueToTree(stopped.version().submission());
    json.set("retention", Json.MAPPER.valueToTree(new Retention(Retention.DEFAULT.millis(), 1)));
    var tight =
        new Entry.Upgraded(
            "tight", Json.MAPPER.treeToValue(json, Submission.class), stopped.version().plan());
    manifest.append(stopped, stopped.fence(), System.currentTimeMillis(), List.of(tight));
    try (var cluster = new TestCluster(dir, 1)) {
      long listed =
          stopped.epochs().stream().filter(it -> it.status() == Epoch.Status.LISTED).count();
      assertThat(cluster.client.resume("p").listed()).isPositive().isEqualTo(listed);
      assertThat(refusal(cluster.client, "p", MOVED)).isNull();
      eventually(() ->
          manifest.read().epochs().stream().anyMatch(it -> it.status() == Epoch.Status.EXPIRED));
    }
  }

  @Test
  void theLastStateOfAPipelineThatEndedLongAgoLastsUntilItCanBeForked() throws Exception {
    Restores.putBack(backup, dir, false);
    var manifest = new Manifest(new DirectoryStore(dir.resolve("store")), "p");
    var stopped = manifest.read();
    var ended =
        manifest
            .append(
                stopped,
                stopped.fence(),
                1,
                List.of(new Entry.Cancelled(), new Entry.Expired(1, stopped.lastEpoch(), 0)))
            .history();
    assertThat(ended.endMillis()).isEqualTo(1);
    try (var cluster = new TestCluster(dir, 1)) {
      // A purge returns only after a sweep, and the next change says what that has collected.
      cluster.client.purge("p", Instant.EPOCH, Instant.EPOCH);
      cluster.client.restorer().restore("p", WHOLE);
      assertThat(manifest.read().epoch(ended.lastEpoch()))
          .hasValueSatisfying(it -> assertThat(it.commitChange()).isPositive());
      assertThat(manifest.read().holds())
          .singleElement()
          .matches(
              it -> it.untilMillis() > System.currentTimeMillis() + Retention.DEFAULT.millis() / 2);
      cluster.client.checkMayForget("p");
      fork(cluster.client, "next");
    }
  }
}
