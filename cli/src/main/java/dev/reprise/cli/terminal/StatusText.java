package dev.reprise.cli.terminal;

import static java.util.stream.Collectors.joining;

import dev.reprise.client.CodeFiles;
import dev.reprise.console.Bottleneck;
import dev.reprise.console.CrashAdvice;
import dev.reprise.console.QuantityText;
import dev.reprise.protocol.Capacity;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Sampling;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.MoveCounts;
import dev.reprise.store.manifest.Scaling;
import dev.reprise.store.manifest.Setbacks;
import dev.reprise.store.manifest.ShortRows;
import dev.reprise.store.manifest.Submission;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A pipeline's status, for people. */
public final class StatusText {
  private static final int LOADS_A_LINE = 8;

  private StatusText() {}

  static String of(PipelineStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add(status.name() + ": " + status.state().name().toLowerCase(Locale.ROOT));
    if (status.problem() != null) {
      lines.add("problem   " + status.problem());
      if (status.problem().startsWith("can't publish")) {
        lines.add(
            "          if it never will: reprise upgrade "
                + status.name()
                + " --out OUTPUT=URL --redirect OUTPUT");
      }
    }
    if (status.behind() != null) {
      lines.add("behind    " + QuantityText.behind(status.behind()));
    }
    Bottleneck.ratesOf(status).forEach(it -> lines.add("held by   " + it));
    Bottleneck bottleneck = Bottleneck.of(status);
    if (bottleneck != null) {
      lines.addAll(of(bottleneck));
    }
    if (status.submission() != null) {
      lines.addAll(definition(status.submission()));
    }
    if (status.attempt() > 0) {
      lines.add(
          "tasks     %d an operator, attempt %d".formatted(status.parallelism(), status.attempt())
              + (status.nodes().isEmpty() ? "" : ", on " + String.join(", ", status.nodes())));
    }
    if (status.epoch() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "epochs    %d committed, %d published"
                  + (status.sourceRecords() > 0 ? ", %,d input records" : ""),
              status.epoch(),
              status.published(),
              status.sourceRecords()));
      lines.add(
          "captures  %d listed (%s), gaps: %d"
                  .formatted(status.listed(), Plurals.ofBytes(status.captureBytes()), status.gaps())
              + (status.pending() > 0 ? ", waiting for their logs: " + status.pending() : ""));
    }
    PipelineStatus.OutputFreshness fresh = status.freshness();
    if (fresh != null && status.epoch() > 0) {
      lines.add(
          "output    "
              + seconds(fresh.ageMillis())
              + " old"
              + (status.ageOmitsBacklog() ? ", not counting its time in the backlog" : "")
              + (fresh.targetMillis() == null
                  ? ""
                  : ", for a freshness of " + seconds(fresh.targetMillis()))
              + (fresh.missed() == null ? "" : ", which is not being met: " + fresh.missed()));
      fresh
          .lagging()
          .forEach((output, epoch) ->
              lines.add(
                  "waiting   the output '%s' lacks %s"
                      .formatted(output, Plurals.of(status.epoch() - epoch, "epoch"))));
    }
    if (status.capacity() != null) {
      lines.addAll(capacity(status.capacity()));
    }
    status.operators().forEach(gauge -> lines.add("operator  " + of(gauge)));
    for (OperatorGauge gauge : status.operators()) {
      gauge
          .metrics()
          .counters()
          .forEach((name, count) ->
              lines.add("counter   %s: %s=%s".formatted(gauge.operator(), name, count)));
      gauge
          .metrics()
          .gauges()
          .forEach((name, it) ->
              lines.add(
                  "gauge     %s: %s=%s in all, from %s to %s a task"
                      .formatted(gauge.operator(), name, it.sum(), it.min(), it.max())));
      if (gauge.remakes() > 0) {
        lines.add(
            "remade    %s: %s in %s, as a step may change a record that is still needed"
                .formatted(
                    gauge.operator(),
                    Plurals.of(gauge.remakes(), "extra run"),
                    Plurals.of(gauge.events(), "event")));
      }
    }
    if (status.lateRecords() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "late      %,d missed a window or a join; raise the lag, allow lateness, or keep them"
                  + " with lateTo",
              status.lateRecords()));
    }
    if (status.droppedTimers() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "timers    %,d on the clock were set after the input had ended, and never fired",
              status.droppedTimers()));
    }
    if (status.setAside() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "refused   %,d by a client, and set aside in refused-to",
              status.setAside()));
    }
    if (status.shortRows() != null) {
      lines.add("short     " + of(status.shortRows()));
    }
    if (!status.shed().isEmpty()) {
      lines.add(
          "shed      "
              + String.join(", ", status.shed())
              + ": not being recorded, as there is no room for the logs");
    }
    lines.addAll(samples(status));
    for (Setbacks.Spell spell : status.setbacks().spells()) {
      if (spell.toMillis() != 0) {
        lines.add("was slow  behind " + QuantityText.behind(spell));
      }
    }
    MoveCounts moves = status.moves();
    if (moves != null) {
      lines.add(
          "moved     %s in %s, the last at %s: %s"
              .formatted(
                  Plurals.of(moves.tasks(), "task"),
                  Plurals.of(moves.count(), "move"),
                  QuantityText.time(moves.lastMillis()),
                  moves.lastReason()));
    }
    Set<String> told = new HashSet<>();
    for (Setbacks.Restart restart : status.setbacks().restarts()) {
      lines.add(
          "restart   attempt %s, at %s: %s"
              .formatted(
                  restart.attempt(),
                  QuantityText.time(restart.timeMillis()),
                  told.add(restart.reason())
                      ? restart.reason()
                      : QuantityText.shortened(restart.reason())));
    }
    for (Hold hold : status.holds()) {
      lines.add(
          "hold      %s to %s, until %s"
              .formatted(
                  Instant.ofEpochMilli(hold.fromMillis()),
                  Instant.ofEpochMilli(hold.toMillis()),
                  Instant.ofEpochMilli(hold.untilMillis())));
    }
    CrashAdvice advice = CrashAdvice.of(status);
    if (advice != null) {
      Crash crash = advice.crash();
      lines.add(
          "crash     %s%s[%d] in epoch %d, at %s: %s"
              .formatted(
                  advice.over() ? "over, as its epoch has since committed: " : "",
                  crash.operator(),
                  crash.task(),
                  crash.epoch(),
                  Instant.ofEpochMilli(crash.timeMillis()),
                  crash.exception()));
      if (crash.event() != null) {
        lines.add("          on " + crash.event());
      }
      advice.steps().forEach(it -> lines.add("          " + it.purpose() + ": " + it.command()));
    }
    return String.join("\n  ", lines.stream().map(Harmless::entry).toList());
  }

  private static List<String> of(Bottleneck bottleneck) {
    List<String> lines = new ArrayList<>(List.of("held by   " + bottleneck.inWords()));
    List<PipelineStatus.TaskLoad> tasks = bottleneck.tasks();
    for (int first = 0; first < tasks.size(); first += LOADS_A_LINE) {
      lines.add(
          IntStream.range(first, Math.min(tasks.size(), first + LOADS_A_LINE))
              .mapToObj(it -> "[%s] %s".formatted(it, QuantityText.percent(tasks.get(it).busy())))
              .collect(joining("  ", first == 0 ? "its tasks " : "          ", "")));
    }
    return lines;
  }

  private static List<String> definition(Submission submission) {
    List<String> lines = new ArrayList<>();
    String file = submission.file() == null ? "" : submission.file().name() + ", ";
    lines.add(
        "code      %sstored as %.12s".formatted(file, Layout.hashOfCode(submission.code().name())));
    String advice = CodeFiles.adviceOn(submission);
    if (advice != null) {
      lines.add("          " + advice);
    }
    new TreeMap<>(submission.inputs())
        .forEach((name, url) -> lines.add("in        " + name + "=" + url));
    new TreeMap<>(submission.outputs())
        .forEach((name, url) -> lines.add("out       " + name + "=" + url));
    new TreeMap<>(submission.parameters())
        .forEach((key, value) -> lines.add("set       " + key + "=" + value));
    return lines;
  }

  private static List<String> capacity(Capacity capacity) {
    List<String> lines = new ArrayList<>();
    Capacity.Waiting waiting = capacity.waiting();
    if (waiting != null && waiting.millis() > 0) {
      lines.add(
          "backlog   %s, of which the oldest has waited at least %s"
              .formatted(Plurals.of(waiting.records(), "record"), seconds(waiting.millis())));
    }
    Scaling bounds = capacity.scaling();
    if (bounds != null) {
      String most = bounds.most() == Scaling.UNBOUNDED ? "up" : "to " + bounds.most();
      lines.add(
          "scaling   by itself, from %s %s: %s"
              .formatted(bounds.least(), most, capacity.decision()));
    }
    String disk = capacity.fullestDisk() == null ? null : capacity.fullestDisk().warning();
    if (disk != null) {
      lines.add("disk      " + disk);
    }
    var heirs = capacity.heirs();
    if (heirs.keptBytes() + heirs.missingBytes() + heirs.skippedBytes() > 0) {
      lines.add(
          "heirs     hold "
              + Plurals.ofBytes(heirs.keptBytes())
              + (heirs.missingBytes() > 0
                  ? ", are fetching " + Plurals.ofBytes(heirs.missingBytes())
                  : "")
              + (heirs.skippedBytes() > 0
                  ? ", can't keep " + Plurals.ofBytes(heirs.skippedBytes())
                  : ""));
    }
    Capacity.Moving moving = capacity.moving();
    if (moving != null) {
      lines.add(
          "moving    once its nodes have fetched %s: %s"
              .formatted(Plurals.ofBytes(moving.missingBytes()), moving.why()));
    }
    return lines;
  }

  private static String seconds(long millis) {
    return BigDecimal.valueOf(millis / 10, 2).stripTrailingZeros().toPlainString() + " s";
  }

  private static List<String> samples(PipelineStatus status) {
    List<String> lines = new ArrayList<>();
    long matched = status.samples().stream().mapToLong(Sampling.Result::events).sum();
    if (matched > 0) {
      lines.add("sampled   " + Plurals.of(matched, "event") + " replayed as in production");
    }
    for (Sampling.Result result : status.samples()) {
      if (result.divergence() != null) {
        lines.add(
            "diverges  %s, in %s of %s: %s"
                .formatted(
                    result.operator(),
                    result.diverged(),
                    Plurals.of(result.samples(), "sample"),
                    result.divergence()));
        lines.add(
            "          to see it: reprise fetch %s --operator %s --epoch %s --task %s -o it.bundle"
                .formatted(status.name(), result.operator(), result.epoch(), result.task()));
      } else if (result.skipped() != null) {
        lines.add("unsampled " + result.operator() + ": " + result.skipped());
      }
    }
    return lines;
  }

  private static String of(OperatorGauge gauge) {
    return "%s: %s, %s, back-pressured %s, watermark %s%s"
        .formatted(
            gauge.operator(),
            QuantityText.rate(gauge.eventsPerSecond()),
            QuantityText.busiest(gauge),
            QuantityText.percent(gauge.backPressured() / gauge.tasks()),
            QuantityText.watermark(gauge.watermark()),
            gauge.hasBacklog() ? ", has a backlog" : gauge.idle() ? ", idle" : "");
  }

  public static String of(ShortRows rows) {
    return "%s lacked cells and got NULLs for them, as a title would; the first is %s"
        .formatted(Plurals.of(rows.count(), "CSV row"), rows.first());
  }
}
