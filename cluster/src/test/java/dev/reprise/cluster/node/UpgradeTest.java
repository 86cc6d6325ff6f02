package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.connect.Connector;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.cluster.pipelines.Signing;
import dev.reprise.cluster.pipelines.Tallying;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class UpgradeTest {
  @TempDir Path dir;
  private TestCluster cluster;
  private ClusterClient client;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(dir, 1);
    client = cluster.client;
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theNewJarsOwnSinkPublishesTheNewVersionsEpochs() throws Exception {
    Path signed = Files.createDirectory(dir.resolve("signed"));
    Job job = cluster.job("words", jarWith(Signing.class), 1, 100_000, 500);
    client.submit(
        new Job(
            job.name(),
            job.jar(),
            Map.of(),
            job.inputs(),
            Map.of("counts", "signing://here?folder=" + signed),
            1,
            job.epoch(),
            null));
    eventually(() -> !TestCluster.filesUnder(signed).isEmpty());
    // New code is tried on captured records, which are listed some time after they are published.
    eventually(() ->
        new Manifest(cluster.store, "words")
            .read().epochs().stream()
                .anyMatch(it -> it.status() == Epoch.Status.LISTED && it.sizes().events() > 0));

    long lastOld =
        client
            .upgrade("words", Upgrade.of(jarWith(Signing.Mended.class), Map.of(), Map.of()))
            .epoch();
    eventually(() -> TestCluster.filesUnder(signed).stream().anyMatch(it -> epoch(it) > lastOld));
    client.cancel("words");

    assertThat(TestCluster.filesUnder(signed))
        .filteredOn(it -> epoch(it) > lastOld)
        .allSatisfy(it -> assertThat(it).hasContent(Signing.Mended.class.getName()));
  }

  @Test
  void aFoldersFilesAreCompressedFromTheUpgradeOn() throws Exception {
    cluster.addNode();
    var words = new FollowedWords(cluster, cluster.jar(Counting.class), 2_000, 1_000);
    Job job = words.job("words", 2);
    client.submit(job);
    eventually(() -> client.status("words").sourceRecords() > 0);
    client.stop("words");
    String folder = job.outputs().get("counts");
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            client.upgrade(
                "words", Upgrade.of(null, Map.of(), Map.of("counts", folder + "?compression=xz"))))
        .withMessageContaining("none, zstd or gzip");

    client.upgrade(
        "words", Upgrade.of(null, Map.of(), Map.of("counts", folder + "?compression=gzip")));
    client.resume("words");
    words.append();

    words.endAndCheck("words");
    assertThat(TestCluster.filesUnder(Path.of(folder)))
        .anyMatch(file -> file.toString().endsWith(".jsonl"))
        .anyMatch(file -> file.toString().endsWith(".jsonl.gz"));
  }

  private static long epoch(Path signed) {
    return Long.parseLong(signed.getFileName().toString());
  }

  private Path jarWith(Class<? extends Connector> connector) throws Exception {
    Path library = dir.resolve(connector.getSimpleName());
    Path services = Files.createDirectories(library.resolve("META-INF/services"));
    Files.writeString(services.resolve(Connector.class.getName()), connector.getName());
    return PipelineJar.of(dir, Counting.class, library);
  }

  @Test
  void anOperatorWhoseTimeHasEndedTakesANewInputOnlyFromAnEarlierEpoch() throws Exception {
    Job job = cluster.job("words", cluster.jar(Tallying.class), 2, 101, 1_000);
    client.submit(job);
    client.await("words");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("words", "more", withSecondInput(job, 0)))
        .withMessageContainingAll("tally", "late", "--from-epoch");

    client.fork("words", "more", withSecondInput(job, 1));
    client.await("more");
    assertThat(cluster.output("more")).hasSize(101).allMatch(it -> it.endsWith("\"n\":2}"));
  }

  @Test
  void otherKeysForTheCapturedRecordsAreRefused() throws Exception {
    client.submit(cluster.job("words", cluster.jar(Tallying.class), 2, 100_000, 500));
    eventually(() -> client.status("words").epoch() >= 3);
    eventually(() -> client.status("words").sourceRecords() > 0);
    client.stop("words");

    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> client.upgrade("words", Upgrade.of(null, Map.of("prefix", "x"), Map.of())))
        .withMessageContainingAll("now has \"xw", "--keep-state tally");
    client.upgrade("words", Upgrade.of(null, Map.of("unused", "x"), Map.of()));
  }

  @Test
  void aMisspeltParameterIsRefused() throws Exception {
    Job job = cluster.job("words", cluster.jar(Tallying.class), 1, 100_000, 500);
    Map<String, String> slip = Map.of("prefx", "x");
    var misspelt =
        new Job("words", job.jar(), slip, job.inputs(), job.outputs(), 1, job.epoch(), null);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.submit(misspelt))
        .withMessageContainingAll("'prefx'", "--set prefix=");

    client.submit(job);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("words", Upgrade.of(null, slip, Map.of())))
        .withMessageContainingAll("'prefx'", "--set prefix=");
    client.upgrade("words", Upgrade.of(null, Map.of("prefx", "x", "prefix", ""), Map.of()));
  }

  private Upgrade withSecondInput(Job job, long fromEpoch) {
    return new Upgrade(
        null,
        Map.of("more", "again"),
        Map.of("again", job.inputs().get("words")),
        Map.of("counts", dir.resolve("out-more").toString()),
        0,
        null,
        it -> it,
        List.of(),
        fromEpoch,
        false,
        List.of(),
        List.of());
  }

  /** Whether the pipeline is still reading, has read all, or was cancelled. */
  @ParameterizedTest
  @ValueSource(strings = {"running", "drained", "cancelled"})
  void outputThatASinkWillNeverTakeCanBeSentElsewhere(String state) throws Exception {
    int records = state.equals("drained") ? 100 : 3_000;
    Job job = cluster.job("words", jarWith(Signing.class), 1, records, 1_000);
    Map<String, String> broken = Map.of("counts", "signing://here?folder=" + dir.resolve("none"));
    var words = new FollowedWords(cluster, job.jar(), records, 1_000);
    client.submit(
        state.equals("drained")
            ? new Job(job.name(), job.jar(), Map.of(), job.inputs(), broken, 1, job.epoch(), null)
            : words.job("words", 1, broken.get("counts")));
    eventually(() -> {
      PipelineStatus status = client.status("words");
      return status.problem() != null
          && (state.equals("drained")
              ? status.state() == PipelineStatus.State.ENDING
              : status.epoch() >= status.published() + 8);
    });
    if (state.equals("cancelled")) {
      client.cancel("words");
    }
    Upgrade moved = Upgrade.of(null, Map.of(), job.outputs());
    if (state.equals("running")) {
      assertThat(client.upgrade("words", moved).problem()).contains("can't publish");
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("words", moved.redirecting(List.of("count"))))
        .withMessageContaining("the outputs are [counts]");

    client.upgrade("words", moved.redirecting(List.of("counts")));

    if (state.equals("running")) {
      words.append();
      words.endAndCheck("words");
      return;
    }
    long committed = client.await("words").sourceRecords();
    if (state.equals("cancelled")) {
      assertThat(cluster.output("words"))
          .hasSize((int) committed)
          .isNotEmpty()
          .doesNotHaveDuplicates();
    } else {
      assertThat(cluster.output("words")).isEqualTo(TestCluster.counts(records));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--drop", "--keep-state"})
  void whatAnUpgradeWasAllowedStandsUntilItCommits(String option) throws Exception {
    Job job = cluster.job("words", cluster.jar(Tallying.class), 1, 100_000, 500);
    client.submit(job);
    eventually(() -> client.status("words").epoch() >= 3);
    eventually(() -> client.status("words").sourceRecords() > 0);
    client.stop("words");
    boolean drops = option.equals("--drop");
    client.upgrade(
        "words",
        new Upgrade(
            drops ? cluster.jar(Counting.class) : null,
            drops ? Map.of() : Map.of("prefix", "x"),
            Map.of(),
            Map.of(),
            0,
            null,
            it -> it,
            drops ? List.of("tally") : List.of(),
            0,
            false,
            List.of(),
            drops ? List.of() : List.of("tally")));

    var elsewhere = Upgrade.of(null, Map.of(), Map.of("counts", dir + "/elsewhere"));
    assertThat(client.upgrade("words", elsewhere).state()).isEqualTo(PipelineStatus.State.STOPPED);
  }
}
