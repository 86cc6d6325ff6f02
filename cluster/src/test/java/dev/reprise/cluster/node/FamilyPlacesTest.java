package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Batching;
import dev.reprise.store.manifest.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a place has had from a relative, a namesake, or the pipeline's own past. */
@Tag("slow")
class FamilyPlacesTest {
  @TempDir Path dir;
  private TestCluster cluster;
  private ClusterClient client;
  private Table table;

  @BeforeEach
  void publishOne() throws Exception {
    start();
    table = new Table(dir, Batching.class);
    table.submit(client, table.url());
    table.awaitPublished(client, "p");
  }

  private void start() throws Exception {
    cluster = new TestCluster(dir, 1);
    client = cluster.client;
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private static Upgrade to(Object url, long fromEpoch, boolean republish) {
    return new Upgrade(
        null,
        Map.of(),
        Map.of(),
        Map.of("out", url.toString()),
        0,
        null,
        it -> it,
        List.of(),
        fromEpoch,
        republish,
        List.of(),
        List.of());
  }

  private void delete(String name) throws Exception {
    client.cancel(name);
    client.await(name);
    client.purge(name, Instant.EPOCH, Instant.now());
    client.forget(name);
  }

  @Test
  void anOutputReturnsToThePlaceThatItSteppedBackFromOnlyOnceItHasCaughtUp() throws Exception {
    client.stop("p");
    client.upgrade("p", to(dir.resolve("redo"), 1, false));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("p", to(table.url(), 0, false)))
        .withMessageContaining("before it stepped back");
    client.resume("p");
    table.awaitPublished(client, "p");
    client.upgrade("p", to(table.url(), 0, false));
  }

  @Test
  void aPlaceThatWasLeftStaysAheadOnceItsEpochsHaveGoneAndForAFork() throws Exception {
    client.stop("p");
    client.upgrade("p", to(dir.resolve("redo"), 1, false));
    var manifest = new Manifest(cluster.store, "p");
    long copy = manifest.read().lastEpoch();
    eventually(() -> {
      client.purge("p", Instant.EPOCH, Instant.now());
      // The next change says what has been collected.
      client.hold("p", Instant.EPOCH, Instant.EPOCH, Instant.now().plusSeconds(600));
      return manifest.read().epoch(copy - 1).isEmpty();
    });
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("p", to(table.url(), 0, false)))
        .withMessageContaining("before it stepped back");
    client.cancel("p");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("p", "q", to(table.url(), 0, false)))
        .withMessageContaining("before it stepped back");
    client.fork("p", "q", to(dir.resolve("redo"), 0, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPipelineThatARestoreHasLostIsNotSubmittedToItsPlaceAgainUnasked(boolean ranOnRelease050)
      throws Exception {
    Restores.backUp(dir.resolve("store"), dir.resolve("backup"));
    Job newer = table.job("newer", "table://" + Files.createDirectory(dir.resolve("its")), "out");
    client.submit(newer);
    table.awaitPublished(client, "newer");
    stop();
    if (ranOnRelease050) {
      Files.delete(dir.resolve("its/newer.namesakes@last"));
    }
    Restores.putBack(dir.resolve("backup"), dir, false);
    start();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.submit(newer))
        .withMessageContaining("--republish");
    assertThat(client.submit(newer, true).name()).isEqualTo("newer");
  }

  @Test
  void aForkTakesItsParentsPlaceOnlyOnceThatHasEnded() throws Exception {
    client.fork("p", "q", to(dir.resolve("trial"), 0, false));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("q", to(table.url(), 0, false)))
        .withMessageContaining("what p writes there");
    client.cancel("p");
    client.upgrade("q", to(table.url(), 0, false));
  }

  @Test
  void aDeletedForksPlaceNeedsConsentButNoRestore() throws Exception {
    String canary = "table://" + Files.createDirectory(dir.resolve("canary"));
    client.fork("p", "q", to(canary, 0, false));
    table.send();
    table.awaitPublished(client, "q");
    delete("q");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("p", "q", to(canary, 0, false)))
        .withMessageContaining("deleted or lost");
    client.fork("p", "q", to(canary, 0, true));
    table.send();
    table.awaitPublished(client, "q");
  }

  @Test
  void aForkMayTakeTheNameOfADeletedAncestor() throws Exception {
    client.cancel("p");
    client.await("p");
    client.fork("p", "q", to(table.url(), 0, false));
    delete("p");
    client.fork("q", "p", to(dir.resolve("trial"), 0, false));
    stop();
    start();
    table.send();
    table.awaitPublished(client, "q");
    assertThat(client.restorer().waiting(false)).isEmpty();
  }

  @Test
  void aRestoreAsksAboutATableThatANamesakeHasWrittenTo() throws Exception {
    client.stop("p");
    Restores.backUp(dir.resolve("store"), dir.resolve("backup"));
    delete("p");
    table.submit(client, table.url());
    table.awaitPublished(client, "p");
    stop();
    Restores.putBack(dir.resolve("backup"), dir, false);
    start();
    assertThat(Restores.refusal(client, "p", Restores.WHOLE))
        .contains("another pipeline of its name");
    assertThat(Restores.refusal(client, "p", Restores.REPUBLISH)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableShowsThatARollbackLostAFileWhichGaveNoOutput(boolean atOnce) throws Exception {
    if (atOnce) {
      client.upgrade("p", to(table.url() + "?delivery=at-least-once", 0, false));
    }
    stop();
    Path snapshot = Restores.copy(dir.resolve("store"), dir.resolve("snapshot"));
    Path silent = Files.writeString(dir.resolve("in/silent.jsonl"), "{\"n\":-1}\n");
    start();
    eventually(() -> client.status("p").sourceRecords() == 2);
    client.stop("p");
    stop();
    Files.delete(silent);
    Restores.putBack(snapshot, dir, true);
    Restores.loseDisks(dir);
    table.send();
    start();
    Table.awaitProblem(client, "reprise restore p");
  }
}
