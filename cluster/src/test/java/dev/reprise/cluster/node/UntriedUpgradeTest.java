package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.client.CapturedMeanings;
import dev.reprise.client.Job;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Cookies;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.cluster.pipelines.Daily;
import dev.reprise.cluster.pipelines.Measuring;
import dev.reprise.cluster.pipelines.Spelling;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changed code takes over only the state that it was tried against, or is told to keep. */
@Tag("slow")
class UntriedUpgradeTest {
  @TempDir Path dir;
  private TestCluster cluster;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(dir, 1);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void withoutCapturesOnlyTheSameCodeAndParametersAreTakenOnTrust() throws Exception {
    run(List.of());
    Path rewritten = cluster.jar(Measuring.Rewritten.class);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(rewritten))
        .withMessageContaining(
            "one (no listed capture has a record of words; no listed capture has a record of one)")
        .withMessageEndingWith("add --keep-state one --keep-state two");
    var elsewhere = Upgrade.of(rewritten, Map.of(), Map.of("counts", dir + "/copy"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.client.fork("words", "copy", elsewhere))
        .withMessageContaining("--keep-state one");

    var parameter = Upgrade.of(null, Map.of("by", "other"), Map.of());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.client.upgrade("words", parameter))
        .withMessageContaining("--keep-state one");

    Path notes = dir.resolve("notes");
    Files.writeString(
        Files.createDirectories(notes.resolve("META-INF/maven")).resolve("build.txt"),
        "built again");
    upgrade(PipelineJar.of(dir, Measuring.class, notes));
    Files.writeString(notes.resolve("META-INF/keys.properties"), "by=other");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(PipelineJar.of(dir, Measuring.class, notes)))
        .withMessageContaining("--keep-state one");
    upgrade(rewritten, "one", "two");
  }

  @Test
  void aDefinitionThatReadsIsUntriedSinceANodeMayHaveOtherFiles() throws Exception {
    run(cluster.jar(Measuring.Configured.class), Job.EVERY_OPERATOR);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(cluster.jar(Measuring.Misconfigured.class)))
        .withMessageEndingWith("add --keep-state one --keep-state two");
    Path rewritten = cluster.jar(Measuring.Rewritten.class);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(rewritten))
        .withMessageContaining("java.io.File");
    upgrade(rewritten, "one", "two");
  }

  @Test
  void keysAreComparedInTheNodesZoneAndNotTheCallers() throws Exception {
    run(cluster.jar(Measuring.Zoned.class), Job.EVERY_OPERATOR);
    TimeZone nodes = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("GMT+13:37"));
    try {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> upgrade(cluster.jar(Measuring.InOneZone.class)))
          .withMessageContainingAll("now has", "+1337");
    } finally {
      TimeZone.setDefault(nodes);
    }
  }

  @Test
  void aCalendarsZoneMustBeTheSameOnTheNodes() throws Exception {
    Path nodes = Files.writeString(dir.resolve("zone"), "Asia/Tokyo");
    Job job = daily(nodes);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.client.submit(job))
        .withMessageContaining(
            "days has calendar windows in UTC here, but in Asia/Tokyo on a node");

    Files.writeString(nodes, "Etc/UTC");
    cluster.client.submit(job);
    eventually(() -> history().snapshots().stream().anyMatch(it -> !it.runs().isEmpty()));
    cluster.client.stop("words");

    // As if an earlier release had accepted it.
    Files.writeString(nodes, "Asia/Tokyo");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(cluster.jar(Daily.InUtc.class), "days"))
        .withMessageContaining("the nodes cut its windows in Asia/Tokyo");
    upgrade(job.jar(), "days");
    Files.writeString(nodes, "UTC");
    upgrade(cluster.jar(Daily.InUtc.class), "days");
  }

  @Test
  void aDefinitionThatHangsOnTheNodesDoesNotBarItsFix() throws Exception {
    Path nodes = Files.writeString(dir.resolve("zone"), "UTC");
    cluster.client.submit(daily(nodes));
    eventually(() -> history().snapshots().stream().anyMatch(it -> !it.runs().isEmpty()));
    cluster.client.stop("words");

    Files.writeString(nodes, "");
    upgrade(cluster.jar(Daily.InUtc.class), "days");
  }

  private Job daily(Path nodes) throws Exception {
    var parameters = Map.of("shell", Thread.currentThread().getName(), "nodes", nodes.toString());
    Job plain = cluster.job("words", cluster.jar(Daily.class), 1, 100_000, 500);
    return new Job(
        "words", plain.jar(), parameters, plain.inputs(), plain.outputs(), 1, plain.epoch(), null);
  }

  @Test
  void oneOperatorsIoDoesNotCountAgainstAnother() throws Exception {
    run(cluster.jar(Measuring.Auditing.class), Job.EVERY_OPERATOR);
    Path rewritten = cluster.jar(Measuring.AuditingRewritten.class);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(rewritten))
        .withMessageEndingWith("add --keep-state audited");
    upgrade(rewritten, "audited");
  }

  @Test
  void codeThatCatchesItsRefusalIsUntried() throws Exception {
    run(Job.EVERY_OPERATOR);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(cluster.jar(Measuring.FallingBack.class)))
        .withMessageContaining("java.io.File.<init>")
        .withMessageEndingWith("add --keep-state one --keep-state two");
  }

  @Test
  void aDefinitionThatDoesIoIsOnlyUntried() throws Exception {
    run(Job.EVERY_OPERATOR);
    Path locking = cluster.jar(Measuring.Locking.class);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(locking))
        .withMessageContaining("java.io.File.<init>")
        .withMessageEndingWith("add --keep-state one --keep-state two");
    upgrade(locking, "one", "two");
  }

  @Test
  void anOldDefinitionThatDoesIoIsOnlyUntried() throws Exception {
    run(cluster.jar(Measuring.Writing.class), Job.EVERY_OPERATOR);
    Path plain = cluster.jar(Counting.class);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(plain))
        .withMessageEndingWith("add --keep-state count");
    upgrade(plain, "count");
  }

  @Test
  void aDefinitionThatNoNodeWouldRunIsRefusedWhateverIsKept() throws Exception {
    run(cluster.jar(Counting.class), Job.EVERY_OPERATOR);
    Path cookies = cluster.jar(Cookies.class);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(cookies, "count"))
        .withMessageContaining("setDefault is not allowed");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.client.submit(cluster.job("other", cookies, 1, 10, 10)))
        .withMessageContaining("setDefault is not allowed");
  }

  @Test
  void aKeyThatChangesOnlyForRecordsThatNoCaptureHasNeedsItsUsersWord() throws Exception {
    run(Job.EVERY_OPERATOR);
    Path shortened = cluster.jar(Measuring.Shortened.class);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(shortened))
        .withMessageContaining("one (the code that its keys come from is different)")
        .withMessageEndingWith("add --keep-state one --keep-state two");
    upgrade(shortened, "one", "two");
  }

  @Test
  void aWindowNeedsACaptureOfItsOwn() throws Exception {
    run(List.of("words"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(cluster.jar(Measuring.Rewritten.class)))
        .withMessageContaining("two (no listed capture has a record of two)")
        .withMessageEndingWith("add --keep-state one --keep-state two");
  }

  @Test
  void aKeyThatOnlyTheEndOfALongCaptureHasIsTriedToo() throws Exception {
    Path in = Files.createDirectory(dir.resolve("long"));
    var lines = new ArrayList<>(Collections.nCopies(30_000, "{\"word\":\"Word\"}"));
    lines.add("{\"word\":\"word\"}");
    Files.write(in.resolve("0.jsonl"), lines);
    Job job = cluster.job("words", cluster.jar(Measuring.class), 1, 0, 1);
    var inputs = Map.of("words", in + "?follow=true");
    cluster.client.submit(
        new Job("words", job.jar(), Map.of(), inputs, job.outputs(), 1, Duration.ofHours(1), null));
    eventually(() ->
        cluster.client.status("words").operators().stream()
            .anyMatch(it -> it.operator().equals("words") && it.events() >= lines.size()));
    cluster.client.stop("words");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(cluster.jar(Measuring.Capitalized.class)))
        .withMessageContaining("\"word\" now has \"Word\"");
  }

  @Test
  void olderCapturesServeUnlessTheCodeFailsOnThem() throws Exception {
    run(Job.EVERY_OPERATOR);
    cluster.client.upgrade("words", change(null, List.of(), List.of()));
    long captured = history().lastEpoch();
    cluster.client.resume("words");
    eventually(() -> history().lastEpoch() >= captured + 2);
    cluster.client.stop("words");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(cluster.jar(Measuring.Capitalized.class)))
        .withMessageContaining("now has \"W");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(cluster.jar(Measuring.Throwing.class)))
        .withMessageContainingAll("no captured record of words reached it", "--keep-state one");
    upgrade(cluster.jar(Measuring.Rewritten.class));
  }

  @Test
  void aCheckWhoseCapturesWentAfterItLookedTakesThoseListedSince() throws Exception {
    run(Job.EVERY_OPERATOR);
    History seen = history();
    cluster.client.purge("words", Instant.EPOCH, Instant.now());
    cluster.client.resume("words");
    String logs = ".*/data/%010d/.*/LOG-.*".formatted(seen.attempt());
    eventually(() ->
        cluster.store.list("pipelines/", "").stream().noneMatch(it -> it.name().matches(logs)));
    eventually(() ->
        history().epochs().stream()
            .anyMatch(it -> it.status() == Epoch.Status.LISTED && it.sizes().events() > 0));

    Path wrong = cluster.jar(Measuring.Capitalized.class);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CapturedMeanings.check(cluster.store, seen, wrong, Map.of(), List.of()))
        .withMessageContaining("now has \"W");
    Path right = cluster.jar(Measuring.Rewritten.class);
    CapturedMeanings.check(cluster.store, seen, right, Map.of(), List.of());
  }

  @Test
  void aRepairIsAskedAboutAKeyThatNoCapturedRecordShows() throws Exception {
    run(Job.EVERY_OPERATOR);
    Path rare = cluster.jar(Measuring.Shortened.class);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> CapturedMeanings.check(cluster.store, history(), rare, Map.of(), List.of()))
        .withMessageContaining("one (the code that its keys come from is different)");
    CapturedMeanings.check(cluster.store, history(), rare, Map.of(), List.of("one", "two"));
  }

  @Test
  void codeThatMakesLookupsIsTriedWithTheRecordedAnswers() throws Exception {
    run(cluster.jar(Spelling.class), Job.EVERY_OPERATOR);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> upgrade(cluster.jar(Spelling.Shouting.class)))
        .withMessageContainingAll("now has", "e!");
    upgrade(cluster.jar(Spelling.Rewritten.class));
  }

  private void run(List<String> capture) throws Exception {
    run(cluster.jar(Measuring.class), capture);
  }

  private void run(Path jar, List<String> capture) throws Exception {
    Job job = cluster.job("words", jar, 1, 100_000, 500);
    cluster.client.submit(
        new Job(
            "words", job.jar(), Map.of(), job.inputs(), job.outputs(), 1, job.epoch(), capture));
    eventually(() -> history().snapshots().stream().anyMatch(it -> !it.runs().isEmpty()));
    cluster.client.stop("words");
    eventually(() -> history().pending().isEmpty());
  }

  private History history() throws Exception {
    return new Manifest(cluster.store, "words").read();
  }

  private void upgrade(Path jar, String... kept) throws Exception {
    String before = history().version().request();
    cluster.client.upgrade("words", change(jar, Job.EVERY_OPERATOR, List.of(kept)));
    assertThat(history().version().request()).isNotEqualTo(before);
  }

  private static Upgrade change(Path jar, List<String> capture, List<String> kept) {
    return new Upgrade(
        jar,
        Map.of(),
        Map.of(),
        Map.of(),
        0,
        null,
        _ -> capture,
        List.of(),
        0,
        false,
        List.of(),
        kept);
  }
}
