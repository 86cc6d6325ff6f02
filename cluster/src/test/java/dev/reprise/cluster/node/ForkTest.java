package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.cluster.pipelines.Tallying;
import dev.reprise.store.Parallel;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The places and the names that a fork may take. */
class ForkTest {
  @TempDir Path dir;
  private TestCluster cluster;
  private ClusterClient client;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(dir, 1);
    client = cluster.client;
    client.submit(cluster.job("words", cluster.jar(Counting.class), 1, 100_000, 500));
    eventually(() -> !cluster.output("words").isEmpty());
    eventually(() -> client.status("words").published() > 0);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void onlyTheLastOfAChainOfForksIsCarriedOn() throws Exception {
    client.cancel("words");
    client.fork("words", "second", to(null));
    eventually(() -> client.status("second").published() > 1);
    client.cancel("second");

    refusesRepeating("words", null);
    client.fork("second", "third", to(null));
  }

  @Test
  void aForkThatEndedBeforeItsOriginIsNotTakenForAnAncestor() throws Exception {
    client.stop("words");
    var republishing =
        new Upgrade(
            null, Map.of(), Map.of(), Map.of(), 0, null, it -> it, List.of(), 0, true, List.of(),
            List.of());
    client.fork("words", "second", republishing);
    eventually(() -> client.status("second").published() > 1);
    client.cancel("second");
    client.cancel("words");

    refusesRepeating("words", null);
  }

  @Test
  void aPlaceIsKnownHoweverItIsSpeltAndWhicheverRelativeWritesThere() throws Exception {
    Path own = dir.resolve("out-words");
    refusesRepeating("words", own.toUri().toString());
    refusesRepeating("words", Files.createSymbolicLink(dir.resolve("link"), own).toString());

    client.fork("words", "second", to(dir + "/other"));
    refusesRepeating("words", dir + "/other");
    refusesRepeating("second", own.toString());
  }

  @Test
  void whatAnInterruptedCommandLeftTakesNoNameAndCanBePurged() throws Exception {
    String copy = Layout.data("second", 0, 0, Layout.Kind.STATE, "left");
    cluster.store.put(copy, ByteBuffer.allocate(1));
    assertThatIllegalArgumentException().isThrownBy(() -> client.status("second"));
    eventually(() -> client.overview().leaders().containsKey("second"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.purge("second", Instant.EPOCH, Instant.now()));
    assertThat(cluster.store.has(copy)).isFalse();

    Path out = Files.createDirectory(dir.resolve("out-second"));
    Files.writeString(out.resolve("second-e0000000001-a1-count-t0-p000000.jsonl"), "{}\n");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> client.submit(cluster.job("second", cluster.jar(Counting.class), 1, 4, 1)))
        .withMessageContaining("already has output");
    assertThat(client.fork("words", "second", to(dir + "/other")).name()).isEqualTo("second");
  }

  @Test
  void aForkFromTheFirstEpochCanBeUpgradedBeforeItCommits() throws Exception {
    var quiet =
        new Upgrade(
            null,
            Map.of(),
            Map.of(),
            Map.of("counts", dir + "/other"),
            0,
            Duration.ofHours(1),
            it -> it,
            List.of(),
            1,
            false,
            List.of(),
            List.of());
    client.fork("words", "second", quiet);

    assertThat(client.upgrade("second", to(dir + "/third")).epoch()).isOne();
  }

  @Test
  void ofForksThatAreAskedForTogetherOneCarriesOn() throws Exception {
    client.cancel("words");
    List<Boolean> taken =
        Parallel.map(
            Thread::startVirtualThread,
            List.of("a", "b", "c"),
            name -> {
              try {
                return client.fork("words", name, to(null)).name().equals(name);
              } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageContaining("--republish");
                return false;
              }
            });

    assertThat(taken).containsOnlyOnce(true);
  }

  @Test
  void aSuspendedForkKeepsItsPlacesUntilItIsPurged() throws Exception {
    client.cancel("words");
    cluster.store.put(Layout.code("slow", "0-request"), ByteBuffer.allocate(1));
    String note =
        "{\"fork\":\"slow\",\"request\":\"request\",\"outputs\":[\"%s\"],\"madeMillis\":1}"
            .formatted(dir.resolve("out-words"));
    cluster.store.put(Layout.forks("words") + Layout.number(1), UTF_8.encode(note));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("words", "next", to(null)))
        .withMessageContainingAll("the fork slow is being started", "purge slow");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.purge("slow", Instant.EPOCH, Instant.now()))
        .withMessageContaining("now deleted");
    assertThat(client.fork("words", "next", to(null)).name()).isEqualTo("next");
  }

  @Test
  void aPipelineThatOnlySharesItsFoldersIsNoRelative() throws Exception {
    Job job = cluster.job("words", cluster.jar(Tallying.class), 1, 100_000, 500);
    client.submit(
        new Job("other", job.jar(), Map.of(), job.inputs(), job.outputs(), 1, job.epoch(), null));
    client.cancel("words");

    assertThat(client.fork("words", "next", to(null)).name()).isEqualTo("next");
  }

  /** A record's id has its attempt and epoch, and nothing of its pipeline. */
  @Test
  void noTwoRelativesRunAnAttemptOfTheSameNumber() throws Exception {
    client.fork("words", "second", to(dir + "/second"));
    client.fork("words", "sibling", to(dir + "/sibling"));
    client.fork("second", "third", to(dir + "/third"));

    List<Long> attempts = new ArrayList<>();
    for (String name : List.of("words", "second", "sibling", "third")) {
      client.rescale(name, 2);
      client.cancel(name);
      History history = new Manifest(cluster.store, name).read();
      long first = history.epochs().getFirst().attempt();
      LongStream.rangeClosed(first, history.attempt()).forEach(attempts::add);
      assertThat(history.setbacks().restarts()).noneMatch(it -> it.attempt() == first);
    }
    assertThat(attempts).doesNotHaveDuplicates();
  }

  private void refusesRepeating(String origin, String place) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork(origin, "refused", to(place)))
        .withMessageContaining("--republish");
  }

  private static Upgrade to(String place) {
    return Upgrade.of(null, Map.of(), place == null ? Map.of() : Map.of("counts", place));
  }
}
