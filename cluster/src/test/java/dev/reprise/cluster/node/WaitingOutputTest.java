package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Batching;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Committed epochs that a sink does not take yet are never overtaken, and have a way out. */
@Tag("slow")
class WaitingOutputTest {
  @TempDir Path dir;
  private TestCluster cluster;
  private ClusterClient client;
  private Table table;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(dir, 1);
    client = cluster.client;
    table = new Table(dir);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private Path submitToATableThatFails() throws Exception {
    Path fails = Files.createFile(table.folder.resolve("fails"));
    table.submit(client, table.url());
    Table.awaitProblem(client, "locked");
    return fails;
  }

  private Upgrade atLeastOnce() {
    return Upgrade.of(null, Map.of(), Map.of("out", table.url() + "?delivery=at-least-once"));
  }

  @Test
  void anAtLeastOnceOutputStartsOnlyOnceTheEarlierEpochsAreOut() throws Exception {
    Path fails = submitToATableThatFails();
    long attempt = client.status("p").attempt();
    assertThat(client.upgrade("p", atLeastOnce()).attempt()).isEqualTo(attempt);
    table.send();
    Files.delete(fails);
    table.awaitPublished(client, "p");
    assertThat(Table.rows(table.folder)).isEqualTo(table.sent());
  }

  @Test
  void epochsThatAreRedirectedToAtLeastOnceDeliveryGoThatWay() throws Exception {
    submitToATableThatFails();
    client.upgrade("p", atLeastOnce().redirecting(List.of("out")));
    table.send();
    table.awaitPublished(client, "p");
    assertThat(Table.rows(table.folder)).isEqualTo(table.sent());
  }

  @Test
  void aForkCarriesOnInAPlaceOnlyOnceItsParentHasPublishedAll() throws Exception {
    Path fails = submitToATableThatFails();
    client.cancel("p");
    Upgrade same = Upgrade.of(null, Map.of(), Map.of());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("p", "next", same))
        .withMessageContaining("has yet to publish");

    Files.delete(fails);
    client.await("p");
    client.fork("p", "next", same);
    table.send();
    table.awaitPublished(client, "next");
    assertThat(Table.rows(table.folder)).isEqualTo(table.sent());
  }

  @Test
  void aRedirectToAFolderKeepsKeysThatItsFormatHasNoPlaceFor() throws Exception {
    Files.createFile(table.folder.resolve("fails"));
    table.submit(client, table.url(), "keyed");
    Table.awaitProblem(client, "locked");
    Path rescued = dir.resolve("rescued");
    client.upgrade(
        "p",
        Upgrade.of(null, Map.of(), Map.of("keyed", "" + rescued)).redirecting(List.of("keyed")));
    table.awaitPublished(client, "p");
    assertThat(TestCluster.filesUnder(rescued))
        .filteredOn(file -> file.toString().endsWith(".avro.messages"))
        .singleElement()
        .satisfies(file -> assertThat(file).content().contains("=row-0"));
  }

  @Test
  void theCopiesThatADeadNodeLeftGoWhenThePipelineLeavesAFolderOrEnds() throws Exception {
    table.submit(client, table.folder.toString());
    table.awaitPublished(client, "p");
    String copy = ".reprise/p/out/.0000999999-left";
    Path first = Files.createFile(table.folder.resolve(copy));
    Path next = dir.resolve("next");
    client.upgrade("p", Upgrade.of(null, Map.of(), Map.of("out", "" + next)));
    table.send();
    table.awaitPublished(client, "p");
    eventually(() -> !Files.exists(first));

    Path second = Files.createFile(next.resolve(copy));
    client.cancel("p");
    eventually(() -> !Files.exists(second));
  }

  @Test
  void aRedirectGetsPastASinkThatNeverReturns() throws Exception {
    Files.createFile(table.folder.resolve("hangs"));
    table.submit(client, table.url());
    eventually(() -> Files.exists(table.folder.resolve("hanging")));
    Path rescued = dir.resolve("rescued");
    client.upgrade(
        "p", Upgrade.of(null, Map.of(), Map.of("out", "" + rescued)).redirecting(List.of("out")));
    table.awaitPublished(client, "p");
    assertThat(Table.rows(rescued)).isEqualTo(table.sent());
    eventually(() -> !Files.exists(table.folder.resolve("hanging")));
  }

  @Test
  void aRedirectFromOneHungSinkToAnotherReturnsWithTheProblem() throws Exception {
    Path other = Files.createDirectory(dir.resolve("other"));
    Files.createFile(other.resolve("hangs"));
    Files.createFile(table.folder.resolve("hangs"));
    table.submit(client, table.url());
    eventually(() -> client.status("p").epoch() >= client.status("p").published() + 8);

    var moved = Upgrade.of(null, Map.of(), Map.of("out", "table://" + other));
    assertThat(client.upgrade("p", moved.redirecting(List.of("out"))).problem())
        .contains("has been trying to publish");
  }

  @Test
  void aTableThatGetsNoRecordsMayBeAwayButMayNotLoseAny() throws Exception {
    table = new Table(dir, Batching.class);
    table.submit(client, table.url());
    Path epoch = table.folder.resolve("epoch");
    eventually(() -> Files.exists(epoch));
    client.stop("p");
    Path fails = Files.createFile(table.folder.resolve("fails"));
    client.resume("p");
    client.stop("p");

    client.resume("p");
    Path copy = Files.move(epoch, dir.resolve("copy"));
    Files.delete(fails);
    assertThatIOException().isThrownBy(() -> client.stop("p")).withMessageContaining("lost-until");
    Files.move(copy, epoch);
    table.awaitPublished(client, "p");
  }

  @Test
  void aStopFailsIfItsOutputCannotBePublished() throws Exception {
    Path fails = submitToATableThatFails();

    assertThatIOException()
        .isThrownBy(() -> client.stop("p"))
        .withMessageContainingAll("not published", "locked");
    Files.delete(fails);
    table.awaitPublished(client, "p");
    assertThat(client.stop("p").state()).isEqualTo(PipelineStatus.State.STOPPED);
  }

  @Test
  void theEpochsOfAnOutputThatWasRemovedCanBeRedirected() throws Exception {
    submitToATableThatFails();
    Path other = dir.resolve("other");
    client.upgrade("p", Upgrade.of(null, Map.of("output", "other"), Map.of("other", "" + other)));
    Path second = Files.createDirectory(dir.resolve("second"));
    Path fails = Files.createFile(second.resolve("fails"));

    var moved = Upgrade.of(null, Map.of(), Map.of("out", "table://" + second));
    client.upgrade("p", moved.redirecting(List.of("out")));
    client.upgrade("p", Upgrade.of(null, Map.of(), Map.of()));
    Files.delete(fails);
    table.send();

    table.awaitPublished(client, "p");
    assertThat(Table.rows(second)).containsExactly(table.sent().getFirst());
    assertThat(Table.rows(other)).containsExactly(table.sent().getLast());
    client.stop("p");
    client.upgrade("p", Upgrade.of(null, Map.of(), Map.of()));
    assertThat(new Manifest(cluster.store, "p").read().version().submission().outputs())
        .containsOnlyKeys("other");
  }

  @Test
  void aCommandWhoseClusterGoesSaysThatItsRequestWasTaken() throws Exception {
    Files.createFile(table.folder.resolve("hangs"));
    table.submit(client, table.url());
    eventually(() -> Files.exists(table.folder.resolve("hanging")));
    var upgrade = new FutureTask<>(() -> client.upgrade("p", atLeastOnce()));
    Thread.startVirtualThread(upgrade);
    eventually(() -> new Manifest(cluster.store, "p").read().versions().size() == 2);

    cluster.stop(cluster.nodes.getFirst().member().address());

    assertThatThrownBy(upgrade::get).hasMessageContainingAll("had been taken", "no cluster is up");
  }

  /** A pipe in place of the store's note of the folder makes the leader's claim block. */
  @Test
  void aRedirectGetsPastAClaimThatNeverReturns() throws Exception {
    table.submit(client, table.folder.toString());
    table.awaitPublished(client, "p");
    Path note =
        dir.resolve("store").resolve(cluster.store.list(Layout.folders("p"), "").getFirst().name());
    client.stop("p");
    cluster.close();
    Files.delete(note);
    assertThat(new ProcessBuilder("mkfifo", "" + note).start().waitFor()).isZero();
    cluster = new TestCluster(dir, 1);
    client = cluster.client;
    Path pipe = Files.createLink(dir.resolve("pipe"), note);
    try {
      Table.awaitProblem(client, "has been trying to publish");
      Files.delete(note);
      Path rescued = dir.resolve("rescued");
      client.upgrade(
          "p", Upgrade.of(null, Map.of(), Map.of("out", "" + rescued)).redirecting(List.of("out")));
      client.resume("p");
      table.send();

      table.awaitPublished(client, "p");
      assertThat(Table.rows(rescued)).containsExactly(table.sent().getLast());
    } finally {
      FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
    }
  }

  @Test
  void aSinkThatDoesNotCloseHoldsUpNoOther() throws Exception {
    table.submit(client, table.url());
    table.awaitPublished(client, "p");
    Files.createFile(table.folder.resolve("hangs-in-close"));
    Path standby = dir.resolve("standby");

    client.upgrade("p", Upgrade.of(null, Map.of(), Map.of("out", "" + standby)));
    table.send();
    table.awaitPublished(client, "p");

    assertThat(Table.rows(standby)).containsExactly(table.sent().getLast());
    assertThat(Files.deleteIfExists(table.folder.resolve("closing"))).isTrue();
  }
}
