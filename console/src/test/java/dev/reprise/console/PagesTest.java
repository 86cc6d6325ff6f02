package dev.reprise.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Setbacks;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the pages say of a pipeline that is not well. */
class PagesTest {
  private static final StoredObject OBJECT = new StoredObject("object", 1, 1);

  private final Store store = new MemoryStore();
  private final Manifest manifest = new Manifest(store, "p");
  private History history = History.EMPTY;
  private List<Reply.Trend.Point> trend = List.of();
  private PipelineStatus.OutputFreshness freshness;
  private PipelineStatus.Behind behind;
  private long upToEpoch = Long.MAX_VALUE;

  @BeforeEach
  void submit() throws IOException {
    var source =
        new Plan.Operator("read", Plan.Kind.SOURCE, 1, "", null, null, List.of(), List.of());
    var submission = new Submission("p", OBJECT, Map.of(), Map.of(), Map.of(), 30_000, List.of());
    append(new Entry.Submitted("request", submission, new Plan(8, List.of(source))));
    start("submitted");
  }

  private void append(Entry... entries) throws IOException {
    history = manifest.append(history, new Fence(1, 1), 1_000, List.of(entries)).history();
  }

  private void start(String reason) throws IOException {
    append(new Entry.AttemptStarted(history.attempt() + 1, List.of("node"), reason));
  }

  private void commit() throws IOException {
    long epoch = history.lastEpoch() + 1;
    var task = new TaskSnapshot("read", 0, 0, List.of(), List.of(), List.of(), 0, 0, false);
    append(
        new Entry.EpochCommitted(history.attempt(), epoch, 0, List.of(task)),
        new Entry.Gap(epoch, Map.of("read", "it is not captured")));
  }

  private PipelineStatus status(String problem, Crash crash, long late) {
    return new PipelineStatus(
        "p",
        PipelineStatus.State.RUNNING,
        "node",
        List.of("node"),
        1,
        history.attempt(),
        history.lastEpoch(),
        freshness == null ? history.lastEpoch() : 0,
        0,
        List.of(),
        0,
        0,
        late,
        0,
        0,
        null,
        0,
        0,
        0,
        List.of(),
        0,
        null,
        List.of(),
        List.of(),
        behind,
        null,
        Setbacks.NONE,
        null,
        problem,
        crash,
        freshness,
        history.version().submission(),
        false);
  }

  private String pipelinePage(String problem, Crash crash, long late) throws IOException {
    var status = status(problem, crash, late);
    var html = new ByteArrayOutputStream();
    PipelinePage page =
        PipelinePage.of(new Manifest(store, status.name()).read(), status, trend, upToEpoch);
    Pages.send(_ -> html, 200, "pipeline", new Pages.Frame("p", "p", true), page);
    return html.toString(UTF_8);
  }

  @Test
  void everyRestartIsListedWhetherOrNotItsAttemptCommitted() throws IOException {
    start("first death");
    commit();
    start("second death");
    start("third death");
    commit();
    start("fourth death");

    assertThat(pipelinePage(null, null, 0))
        .containsOnlyOnce("first death")
        .containsOnlyOnce("second death")
        .containsOnlyOnce("third death")
        .containsOnlyOnce("fourth death");
  }

  @Test
  void aRunOfGapsWithOneReasonIsOneRow() throws IOException {
    for (int i = 0; i < 5; i++) {
      commit();
    }
    assertThat(pipelinePage(null, null, 0))
        .containsOnlyOnce("it is not captured")
        .contains("no capture of read since epoch 1");
  }

  @Test
  void anAttemptThatRunsTowardsTheSameCrashIsNotWell() throws IOException {
    var crash = new Crash(1, 1, 0, "read", 0, "Boom", "line 9", OBJECT);
    start("read[0] failed: Boom");

    assertThat(pipelinePage("read[0] failed: Boom", crash, 0))
        .contains("state crashing", "reprise upgrade p FIXED.jar");
    assertThat(pipelinePage("the store is full", null, 0)).contains("state troubled");
    assertThat(pipelinePage(null, crash, 0))
        .as("after an upgrade")
        .contains("state running")
        .doesNotContain("FIXED.jar");
  }

  @Test
  void aCrashsBundleIsFetchedOutsideTheTabThatRefreshes() throws IOException {
    assertThat(pipelinePage(null, new Crash(1, 1, 0, "read", 0, "Boom", null, OBJECT), 0))
        .contains("crash=true\" target=\"_blank\"");
  }

  @Test
  void anOperatorThatWasDroppedStillHasAHistory() throws IOException {
    var keyed =
        new Plan.Operator(
            "old", Plan.Kind.PROCESS, 1, "", "\"string\"", null, List.of(), List.of());
    Submission submission = history.version().submission();
    Plan without = history.version().plan();
    append(new Entry.Upgraded("with", submission, new Plan(8, List.of(keyed))));
    start("upgraded");
    append(new Entry.Upgraded("without", submission, without));
    var html = new ByteArrayOutputStream();
    new CaptureRequest(store, PageAddress.of(URI.create("/key?name=p")), _ -> html).key();

    assertThat(html.toString(UTF_8)).contains("<option>old</option>");
  }

  @Test
  void lateRecordsAreCounted() throws IOException {
    assertThat(pipelinePage(null, null, 7)).contains("7 late records");
  }

  @Test
  void expiredEpochsAreSaidToHaveExpired() throws IOException {
    commit();
    commit();
    append(new Entry.Published(2), new Entry.Cancelled());
    append(new Entry.Expired(1, 2, 0), new Entry.Collected(List.of(1L, 2L)));

    assertThat(pipelinePage(null, null, 0)).contains("Epochs 1 to 2 have expired");
  }

  @Test
  void aRestartThatHasLeftThePageIsLinkedToAndSoIsTheWayBack() throws IOException {
    start("an old death");
    for (int i = 0; i < 241; i++) {
      commit();
    }

    assertThat(pipelinePage(null, null, 0))
        .containsPattern("to[^\"]+1\">Earlier restarts and gaps")
        .doesNotContain("Later");
    upToEpoch = 1;
    assertThat(pipelinePage(null, null, 0)).contains("an old death", "Later");
  }

  @Test
  void theRateTheBacklogAndTheFreshnessAreDrawnToScale() throws IOException {
    trend =
        List.of(
            new Reply.Trend.Point(0, 0, null, 0),
            new Reply.Trend.Point(5_000, 2_000, 40L, 0),
            new Reply.Trend.Point(20_000, 500, 10L, 0));

    assertThat(pipelinePage(null, null, 0))
        .containsSubsequence(
            "500/s",
            "2K/s",
            "0,100 90,0 360,75",
            "10 records",
            "0,0 360,75",
            "0 ms",
            "0,100 90,100 360,100");
  }

  @Test
  void alertsHaveTheirMetricsBeforeAnyCommitAndLeaveOutEpochsThatAreGathered() throws IOException {
    assertThat(metrics()).contains("reprise_epoch_interval_seconds{pipeline=\"p\"} 30.0");
    for (int epoch = 1; epoch <= 6; epoch++) {
      commit();
    }
    freshness = new PipelineStatus.OutputFreshness(0, null, null, Map.of());
    assertThat(metrics())
        .contains(
            "reprise_unpublished_epochs{pipeline=\"p\"} 6.0",
            "reprise_overdue_epochs{pipeline=\"p\"} 0.0");
    freshness = new PipelineStatus.OutputFreshness(0, null, null, Map.of("out", 2L));
    assertThat(metrics()).contains("reprise_overdue_epochs{pipeline=\"p\"} 4.0");
  }

  private String metrics() throws IOException {
    var text = new ByteArrayOutputStream();
    var metrics = new Metrics(1_000);
    metrics.add(status(null, null, 0));
    metrics.send(_ -> text);
    return text.toString(UTF_8);
  }

  @Test
  void anOutputThatIsDownIsNamedWithWhatItLacks() throws IOException {
    commit();
    commit();
    commit();
    freshness = new PipelineStatus.OutputFreshness(0, null, null, Map.of("copy", 1L));
    assertThat(pipelinePage("can't publish", null, 0))
        .containsPattern("copy.* lacks 2 epochs, since ");
  }

  @Test
  void aPipelineThatFailsIsListedAboveOneThatIsOnlySlow() {
    PipelineStatus well = status(null, null, 0);
    PipelineStatus failing = status("the store is full", null, 0);
    behind = new PipelineStatus.Behind(0, null, null);
    assertThat(Overview.of(List.of(well, status(null, null, 0), failing), 1).rows())
        .extracting(Overview.Row::state)
        .containsExactly("troubled", "behind", "running");
  }

  @Test
  void anAgeThatLeavesOutTheBacklogSaysSo() throws IOException {
    trend = List.of(new Reply.Trend.Point(0, 50, null, 3_000));
    behind = new PipelineStatus.Behind(0, null, null);
    assertThat(pipelinePage(null, null, 0)).contains("<b>Age of output, without the backlog</b>");
    behind = new PipelineStatus.Behind(0, 2_000L, null);
    assertThat(pipelinePage(null, null, 0)).contains("<b>Age of output</b>");
  }
}
