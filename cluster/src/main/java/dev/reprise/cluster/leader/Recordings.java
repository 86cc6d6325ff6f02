package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.Shedding.Level;
import dev.reprise.cluster.protocol.Context;
import dev.reprise.cluster.protocol.Environment.Pressure;
import dev.reprise.cluster.protocol.Member;
import dev.reprise.runtime.Report;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.manifest.Version;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides what one attempt records in each epoch, and whether that epoch is listed or a gap. */
final class Recordings {
  /** Logs get two epochs' time to become durable, but short epochs get this. */
  private static final long LEAST_PATIENCE_MILLIS = 3_000;

  /** A backlog that ends sooner, as after most failures, is not worth the sources' logs. */
  private static final long LASTING_BACKLOG_MILLIS = 10_000;

  private static final class Recording {
    final Level level;
    final Set<String> operators;
    final Map<Member, Report.Recorded> reports = new LinkedHashMap<>();
    String whyShed = Shedding.REASON;
    long closedAt;
    long committedAt = -1;

    /** Whether it has committed and no node has more of it to upload. */
    boolean landed;

    /** Once made it never changes, because a write of it may land at any time. */
    @Nullable Entry verdict;

    Recording(Level level, Set<String> operators) {
      this.level = level;
      this.operators = operators;
    }
  }

  private final Context context;
  private final Version version;
  private final long attempt;
  private final int nodes;
  private final Shedding shedding;
  private final NavigableMap<Long, Recording> epochs = new TreeMap<>();
  private @Nullable String ended;
  private long unsettled;
  private long caughtUpAt;
  private Level chosen = Level.EVERYTHING;

  Recordings(Context context, Version version, long attempt, int nodes) {
    this.context = context;
    this.version = version;
    this.attempt = attempt;
    this.nodes = nodes;
    shedding = new Shedding(version);
    caughtUpAt = context.now();
  }

  /** A gap for every operator, for the same reason. */
  static Entry.Gap gap(Version version, long epoch, String reason) {
    Map<String, String> reasons = new TreeMap<>();
    for (Plan.Operator operator : version.plan().operators()) {
      boolean wanted = version.submission().capture().contains(operator.name());
      reasons.put(operator.name(), wanted ? reason : "capture is off");
    }
    return new Entry.Gap(epoch, reasons);
  }

  /** Chooses the operators to record in an epoch that is about to begin. */
  Set<String> open(long epoch, boolean expectedToCommit) {
    boolean behind = false;
    for (Recording earlier : epochs.values()) {
      if (earlier.committedAt >= 0 && !earlier.landed && !straggling(earlier)) {
        behind = true;
        if (context.now() - earlier.closedAt >= patienceMillis() * 2 / 5) {
          shedding.overloaded(earlier.level);
        }
      }
    }
    if (!epochs.isEmpty()) {
      epochs.lastEntry().getValue().closedAt = context.now();
    }
    Level level = expectedToCommit ? shedding.next(context.storeFull(), behind) : Level.NOTHING;
    boolean sparing = level == Level.EVERYTHING && sourcesCostTooMuch();
    level = sparing ? Level.NO_SOURCES : level;
    chosen = expectedToCommit ? level : chosen;
    var recording = new Recording(level, shedding.operators(level));
    if (sparing) {
      recording.whyShed = Shedding.BEHIND;
    }
    epochs.put(epoch, recording);
    return recording.operators;
  }

  /**
   * A slow node holds up a commit, so the next barrier is overdue and comes before that node's logs
   * can. A slow store would have held up most nodes' logs.
   */
  private boolean straggling(Recording recording) {
    return 2 * recording.reports.size() >= nodes
        && context.now() - recording.committedAt < patienceMillis() / 5;
  }

  /** Sending to S3 takes the tasks' CPU, and sources' logs are half of the bytes. */
  private boolean sourcesCostTooMuch() {
    return version.submission().shedsWhenBehind()
        && !(context.env.store() instanceof DirectoryStore)
        && context.now() - caughtUpAt >= LASTING_BACKLOG_MILLIS
        && !shedding.operators(Level.NO_SOURCES).isEmpty();
  }

  /** Notes whether any source has a backlog. */
  void backlog(boolean behind) {
    caughtUpAt = behind ? caughtUpAt : context.now();
  }

  /** The first epoch that the manifest has yet to settle. */
  long unsettled() {
    return unsettled;
  }

  List<String> shed() {
    return shedding.shed(chosen);
  }

  void pressure(Pressure pressure) {
    shedding.pressure(pressure);
  }

  void add(Member node, Report.Recorded report) {
    Recording recording = epochs.get(report.epoch());
    if (recording != null) {
      recording.reports.put(node, report);
      if (!report.abandoned().isEmpty()) {
        shedding.overloaded(recording.level);
      }
    }
  }

  /**
   * Notes that the epochs up to {@code lastEpoch} have committed, and which of them have landed.
   */
  void committed(long lastEpoch) {
    for (Recording recording : epochs.headMap(lastEpoch, true).values()) {
      if (recording.committedAt < 0) {
        recording.committedAt = context.now();
      }
      if (!recording.landed && reported(recording)) {
        recording.landed = true;
        shedding.landed(recording.level, context.now() - recording.closedAt);
      }
    }
  }

  /** No more reports will come. */
  void end(String why) {
    ended = why;
  }

  /** Whether no epoch up to {@code lastEpoch} is still waiting for logs. */
  boolean decided(long lastEpoch) {
    return epochs.headMap(lastEpoch, true).keySet().stream().allMatch(e -> verdict(e) != null);
  }

  /** Forgets the epochs that the manifest has settled, once their uploads have ended too. */
  void settledBefore(long epoch) {
    unsettled = epoch;
    epochs.headMap(epoch).values().removeIf(recording -> recording.landed);
  }

  /**
   * Gives up each epoch that is still being recorded, and returns all that will never be listed.
   */
  Set<Long> forfeit(String why) {
    Set<Long> lost = new TreeSet<>();
    epochs.forEach((epoch, recording) -> {
      if (recording.verdict == null) {
        recording.verdict = gap(version, epoch, why);
      }
      if (recording.verdict instanceof Entry.Gap) {
        lost.add(epoch);
      }
    });
    return lost;
  }

  /** The entry that settles an epoch, or null while its logs may yet come. */
  @Nullable Entry verdict(long epoch) {
    Recording recording = epochs.get(epoch);
    if (recording == null) {
      throw new IllegalStateException("epoch " + epoch + " is not open in attempt " + attempt);
    }
    if (recording.verdict != null) {
      return recording.verdict;
    }

    if (reported(recording)) {
      recording.verdict = judge(epoch, recording, "a task's log is missing");
    } else if (ended != null) {
      recording.verdict = judge(epoch, recording, "its attempt ended first: " + ended);
    } else if (recording.committedAt >= 0
        && context.now() - recording.committedAt > patienceMillis()) {
      recording.verdict = judge(epoch, recording, "its logs did not reach the store in time");
    }
    return recording.verdict;
  }

  private boolean reported(Recording recording) {
    return recording.operators.isEmpty() || recording.reports.size() == nodes;
  }

  private long patienceMillis() {
    return Math.max(LEAST_PATIENCE_MILLIS, 2 * version.submission().epochMillis());
  }

  private Entry judge(long epoch, Recording recording, String whyMissing) {
    Map<String, String> gaps = new TreeMap<>(gap(version, epoch, recording.whyShed).reasons());
    List<TaskLog> logs = new ArrayList<>();
    Set<String> whole = new TreeSet<>();
    for (String operator : recording.operators) {
      List<TaskLog> own =
          recording.reports.values().stream()
              .flatMap(report -> report.logs().stream())
              .filter(log -> log.operator().equals(operator))
              .toList();
      String abandoned = null;
      for (Report.Recorded report : recording.reports.values()) {
        abandoned = report.abandoned().getOrDefault(operator, abandoned);
      }
      if (abandoned == null && own.size() == version.plan().operator(operator).parallelism()) {
        whole.add(operator);
        logs.addAll(own);
      }
      gaps.put(operator, abandoned == null ? whyMissing : abandoned);
    }
    List<String> listed = new ArrayList<>();
    for (Plan.Operator operator : version.plan().operators()) {
      if (!whole.contains(operator.name())) {
        continue;
      }
      // A recorded consumer's logs are the only copy of this operator's output.
      operator.ports().stream()
          .filter(port -> !port.sink() && recording.operators.contains(port.target()))
          .filter(port -> !whole.contains(port.target()))
          .findFirst()
          .ifPresentOrElse(
              port ->
                  gaps.put(
                      operator.name(),
                      "the logs of " + port.target() + " hold its output, and were lost"),
              () -> listed.add(operator.name()));
    }
    listed.forEach(gaps::remove);
    if (listed.isEmpty()) {
      return new Entry.Gap(epoch, gaps);
    }
    List<StoredObject> objects =
        recording.reports.values().stream().flatMap(report -> report.objects().stream()).toList();
    return new Entry.CaptureListed(attempt, epoch, listed, gaps, logs, objects);
  }
}
