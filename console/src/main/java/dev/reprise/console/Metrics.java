package dev.reprise.console;

import dev.reprise.protocol.Capacity;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Sampling;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.MoveCounts;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The whole cluster's metrics, in Prometheus's text format. */
final class Metrics {
  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final long nowMillis;

  Metrics(long nowMillis) {
    this.nowMillis = nowMillis;
  }

  Metrics(List<PipelineStatus> pipelines, Reply.Cluster cluster, long nowMillis) {
    this(nowMillis);
    gauge("nodes", "Live nodes.", Labels.EMPTY, cluster.nodes().size());
    gauge("sick_nodes", "Live nodes that are unfit for work.", Labels.EMPTY, cluster.sick().size());
    gauge(
        "cores",
        "The live nodes' cores.",
        Labels.EMPTY,
        cluster.nodes().stream().mapToInt(Member::cores).sum());
    gauge(
        "wanted_cores",
        "The cores that all pipelines' input needs, with room to recover.",
        Labels.EMPTY,
        pipelines.stream()
            .map(PipelineStatus::capacity)
            .filter(Objects::nonNull)
            .mapToDouble(Capacity::wantedCores)
            .sum());
    pipelines.forEach(this::add);
  }

  void add(PipelineStatus status) {
    Labels of = Labels.of("pipeline", status.name());
    gauge(
        "pipeline_state",
        "1, labelled with the pipeline's state.",
        of.add("state", QuantityText.lowerCase(status.state())),
        1);
    gauge(
        "pipeline_problem",
        "Whether status names a problem.",
        of,
        status.problem() == null ? 0 : 1);
    if (status.state() == PipelineStatus.State.BROKEN) {
      return; // Its figures are unknown, and a counter at 0 would look reset.
    }
    PipelineStatus.Behind behind = status.behind();
    gauge(
        "behind_for_seconds",
        "For how long the pipeline has been behind its input, or 0.",
        of,
        behind == null ? 0 : (nowMillis - behind.sinceMillis()) / 1e3);
    Long by = behind == null ? Long.valueOf(0) : behind.byMillis();
    if (by != null) {
      gauge("behind_by_seconds", "How long the input now being handled has waited.", of, by / 1e3);
    }
    if (behind != null && behind.catchUpMillis() != null) {
      gauge(
          "catch_up_seconds", "How long catching up will take.", of, behind.catchUpMillis() / 1e3);
    }
    counter("attempts", "Starts, restarts included.", of, status.attempt());
    counter("failed_attempts", "Restarts that were not planned.", of, status.setbacks().failures());
    MoveCounts moves = Objects.requireNonNullElse(status.moves(), MoveCounts.NONE);
    counter("moves", "Barriers at which tasks moved, with no restart.", of, moves.count());
    counter("moved_tasks", "Tasks that moved at those barriers.", of, moves.tasks());
    gauge(
        "started_timestamp_seconds",
        "When it was submitted or last resumed.",
        of,
        status.setbacks().startedMillis() / 1e3);
    counter("epochs", "Committed epochs.", of, status.epoch());
    counter("source_records", "Input records in committed epochs.", of, status.sourceRecords());
    counter("late_records", "Late records in committed epochs.", of, status.lateRecords());
    gauge("refused_records", "Records that lie in a refused-to folder.", of, status.setAside());
    gauge(
        "unpublished_epochs",
        "Committed epochs whose output is not published.",
        of,
        status.epoch() - status.published());
    gauge("listed_epochs", "Retained epochs that have a capture.", of, status.listed());
    gauge("gap_epochs", "Retained epochs that have no capture.", of, status.gaps());
    gauge("pending_epochs", "Committed epochs whose logs are on their way.", of, status.pending());
    gauge("shed_operators", "Operators left unrecorded under pressure.", of, status.shed().size());
    gauge("capture_bytes", "What captures alone keep in the store.", of, status.captureBytes());
    gauge(
        "diverging_operators",
        "Operators of which a sample did not replay as in production.",
        of,
        status.samples().stream().filter(sample -> sample.diverged() > 0).count());
    counter(
        "audit_samples",
        "Samples of captures that this leader has replayed.",
        of,
        status.samples().stream().mapToLong(Sampling.Result::samples).sum());
    PipelineStatus.OutputFreshness fresh = status.freshness();
    gauge(
        "overdue_epochs",
        "Committed epochs that an output lacks, unless it gathers them by choice.",
        of,
        fresh == null
            ? 0
            : status.epoch() - fresh.lagging().values().stream().reduce(status.epoch(), Math::min));
    if (fresh != null) {
      gauge(
          "output_age_seconds",
          "How long input has waited whose output is not published.",
          of,
          fresh.ageMillis() / 1e3);
      if (fresh.targetMillis() != null) {
        gauge(
            "freshness_target_seconds",
            "The age that output should not pass.",
            of,
            fresh.targetMillis() / 1e3);
        gauge(
            "freshness_missed",
            "Whether that target is not being met.",
            of,
            fresh.missed() == null ? 0 : 1);
      }
    }
    if (status.capacity() != null) {
      add(status.capacity(), of);
    }
    gauge("parallelism", "The tasks of each operator.", of, status.parallelism());
    PipelineStatus.Pace pace = status.pace();
    long intervalMillis =
        pace != null
            ? pace.intervalMillis()
            : Objects.requireNonNull(status.submission()).longestEpochMillis();
    gauge("epoch_interval_seconds", "The time between barriers.", of, intervalMillis / 1e3);
    if (pace != null) {
      gauge(
          "epoch_duration_seconds",
          "From the last epoch's start to its commit.",
          of,
          pace.durationMillis() / 1e3);
      gauge(
          "last_commit_timestamp_seconds",
          "When the last epoch committed.",
          of,
          pace.commitMillis() / 1e3);
      gauge("recorded_bytes", "The logs of the last settled epoch.", of, pace.logBytes());
      gauge("state_bytes", "The last snapshot.", of, pace.stateBytes());
    }
    status.operators().forEach(it -> add(it, of.add("operator", it.operator())));
  }

  private void add(Capacity it, Labels of) {
    gauge("pipeline_wanted_cores", "The cores that its input needs.", of, it.wantedCores());
    gauge("heir_bytes", "The state that heirs hold.", of, it.heirs().keptBytes());
    gauge(
        "heir_lacking_bytes",
        "The state that heirs should hold, and don't.",
        of,
        it.heirs().missingBytes() + it.heirs().skippedBytes());
    Capacity.Disk disk = it.fullestDisk();
    if (disk != null) {
      gauge("state_disk_ratio", "State in use over --disk, on its fullest node.", of, disk.used());
    }
    Capacity.Waiting waiting = it.waiting();
    if (waiting != null) {
      gauge(
          "backlog_records", "Records that have arrived and not been read.", of, waiting.records());
      gauge(
          "backlog_seconds",
          "How long the oldest unread record has waited.",
          of,
          waiting.millis() / 1e3);
    }
  }

  private void add(OperatorGauge it, Labels of) {
    counter("operator_events", "Records and timers handled in this attempt.", of, it.events());
    gauge(
        "operator_busy_ratio",
        "The share of its time that the busiest task worked.",
        of,
        it.busiest());
    gauge(
        "operator_back_pressure_ratio",
        "The share of their time that tasks waited to send.",
        of,
        it.backPressured() / it.tasks());
    gauge("operator_backlog", "Whether a source has input waiting.", of, it.hasBacklog() ? 1 : 0);
    if (it.watermark() != Long.MIN_VALUE && it.watermark() != Long.MAX_VALUE) {
      gauge(
          "operator_lag_seconds",
          "How far the watermark is behind the clock.",
          of,
          (nowMillis - it.watermark()) / 1e3);
      gauge("operator_watermark_timestamp_seconds", "The watermark.", of, it.watermark() / 1e3);
    }
    it.metrics()
        .counters()
        .forEach((name, count) ->
            counter(
                "user_counter",
                "A pipeline's own counter, in this attempt.",
                of.add("name", name),
                count));
    it.metrics()
        .gauges()
        .forEach((name, level) ->
            Map.of("sum", level.sum(), "min", level.min(), "max", level.max())
                .forEach((how, value) ->
                    gauge(
                        "user_gauge",
                        "A pipeline's own gauge.",
                        of.add("name", name).add("tasks", how),
                        value)));
  }

  private void gauge(String name, String help, Labels labels, Number value) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name("reprise_" + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }

  private void counter(String name, String help, Labels labels, long value) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name("reprise_" + name).help(help))
        .dataPoint(CounterDataPointSnapshot.builder().labels(labels).value((double) value).build());
  }

  void send(Site.Reply reply) throws IOException {
    var all = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> all.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> all.metricSnapshot(counter.build()));
    var format = PrometheusTextFormatWriter.create();
    format.write(reply.begin(new Site.Head(200, format.getContentType(), null)), all.build());
  }
}
