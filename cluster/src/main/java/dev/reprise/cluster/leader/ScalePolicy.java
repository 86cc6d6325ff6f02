package dev.reprise.cluster.leader;

import dev.reprise.protocol.Capacity;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Scaling;
import dev.reprise.store.manifest.Version;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Works out the cores that a pipeline wants, and its parallelism if that was left to it.
 *
 * <p>It grows within seconds, to a size at which it would be {@link #TARGET} busy. It shrinks after
 * minutes, and only to a size at which its busiest moment would not have made it grow.
 */
final class ScalePolicy {
  /** The rest is for catching up after a failure. */
  private static final double TARGET = 0.6;

  private static final double STRAINED = 0.8;
  private static final double TARGET_AFTER_SHRINKING = 0.5;

  /** A backlog should be worked off in this many seconds. */
  private static final double CATCH_UP_SECONDS = 20;

  private static final double MOST_GROWTH = 8;

  /** Until its code has been compiled, any attempt looks strained. */
  private static final long WARM_UP_MILLIS = 8_000;

  /** Any sooner, the workload would still have some of the calm before the backlog. */
  private static final long BEHIND_MILLIS = 5_000;

  private static final long STRAINED_MILLIS = 30_000;

  /** A pipeline that has to grow again after shrinking waits twice as long the next time. */
  private static final long FIRST_CALM_MILLIS = 300_000;

  private static final long LONGEST_CALM_MILLIS = 4 * 3_600_000;

  /** A task that is always busy, with so many times the events of its siblings, has a hot key. */
  private static final double HOT = 3;

  private record Choice(int from, int to, String why) {}

  private final Context context;
  private final InputCounts arrivals = new InputCounts();
  private long number;
  private long startedAt;
  private long recordsBefore;
  private long keptUpAt;
  private long watermarkThen;
  private long easyAt;
  private long calmSince;
  private int mostNeeded;
  private long shrunkAt = -LONGEST_CALM_MILLIS;
  private int regrets;
  private double wantedCores;
  private String decision = "it is being measured";
  private @Nullable Choice choice;

  ScalePolicy(Context context) {
    this.context = context;
  }

  double wantedCores() {
    return wantedCores;
  }

  String decision() {
    return decision;
  }

  Capacity.@Nullable Waiting waiting() {
    return arrivals.waiting();
  }

  /** Why the attempt ends for one of this parallelism. */
  String reasonFor(int parallelism) {
    return choice == null || choice.to != parallelism
        ? "it was rescaled"
        : "it was rescaled from %d to %d, as %s".formatted(choice.from, choice.to, choice.why);
  }

  /** Call it about once a second. */
  void observe(Attempt attempt, History history, @Nullable Workload work) {
    long now = context.now();
    if (attempt.number() != number) {
      number = attempt.number();
      startedAt = keptUpAt = easyAt = calmSince = now;
      watermarkThen = Long.MIN_VALUE;
      mostNeeded = 0;
      recordsBefore = history.sourceRecords();
      choice = null;
      decision = "it is being measured";
    }
    arrivals.observe(recordsBefore, attempt.meter.sources(), now);
    List<OperatorGauge> gauges = attempt.gauges();
    boolean behind = gauges.stream().anyMatch(OperatorGauge::behind);
    if (!behind || watermarkThen == Long.MIN_VALUE) {
      keptUpAt = !behind || watermark(gauges) != Long.MIN_VALUE ? now : keptUpAt;
      watermarkThen = watermark(gauges);
    }
    if (work == null) {
      return;
    }
    double demand = behind ? Math.min(MOST_GROWTH, demand(work, gauges, now)) : 1;
    wantedCores = work.cores() * demand / TARGET;
    Scaling bounds = history.scaling();
    if (bounds == null) {
      choice = null;
    } else if (choice == null && history.version().firstAttempt() <= number) {
      decide(bounds, history.version().width(), work, gauges, demand);
    }
  }

  /** How many times its present rate a pipeline with a backlog should run at. */
  private double demand(Workload work, List<OperatorGauge> gauges, long now) {
    double rate =
        work.plan().operators().stream()
            .filter(it -> it.kind() == Plan.Kind.SOURCE)
            .mapToDouble(it -> work.total(it).events())
            .sum();
    Capacity.Waiting waiting = arrivals.waiting();
    OptionalDouble arriving = arrivals.perSecond();
    if (waiting != null && arriving.isPresent() && rate > 0) {
      // The room above the target serves to catch up.
      double catchingUp = arriving.getAsDouble() + waiting.records() / CATCH_UP_SECONDS;
      return Math.max(arriving.getAsDouble(), TARGET * catchingUp) / rate;
    }
    // Event time that passes slower than the clock shows how much of its input it keeps up with.
    double passed = (double) watermark(gauges) - watermarkThen;
    double estimate = watermarkThen != Long.MIN_VALUE && passed > 0 ? (now - keptUpAt) / passed : 2;
    return now - keptUpAt >= STRAINED_MILLIS ? Math.max(2, estimate) : estimate;
  }

  private static long watermark(List<OperatorGauge> gauges) {
    return gauges.stream()
        .filter(it -> it.live() && !it.idle())
        .mapToLong(OperatorGauge::watermark)
        .min()
        .orElse(Long.MIN_VALUE);
  }

  private void decide(
      Scaling bounds, int width, Workload work, List<OperatorGauge> gauges, double demand) {
    long now = context.now();
    int most = Math.min(bounds.most(), work.plan().mostParallelism());
    int least = Math.min(bounds.least(), most);
    double pressure = Math.max(busiestNode(work), busiestOperator(work));
    boolean behind = now - keptUpAt >= BEHIND_MILLIS; // Any pause makes a source say so briefly.
    boolean strained = pressure > TARGET && pressure * demand > STRAINED;
    easyAt = strained ? easyAt : now;
    if (width < least || width > most) {
      choose(width, Math.clamp(width, least, most), "its bounds say");
    } else if (now - startedAt < WARM_UP_MILLIS) {
      calmSince = now;
    } else if (strained && (now - keptUpAt >= BEHIND_MILLIS || now - easyAt >= STRAINED_MILLIS)) {
      calmSince = now;
      String load =
          "its input needs %d%% of what its tasks can do"
              .formatted(Math.round(100 * pressure * demand));
      grow(width, (int) Math.ceil(width * pressure * demand / TARGET), most, work, gauges, load);
    } else {
      decision = "its tasks are %d%% busy".formatted(Math.round(100 * pressure));
      considerShrinking(width, behind ? width : least, work, now);
    }
  }

  private void grow(
      int width, int wanted, int most, Workload work, List<OperatorGauge> gauges, String load) {
    List<Member> nodes = context.placement.usable(context.now());
    int cores = nodes.stream().mapToInt(Member::cores).sum();
    // Beyond a task for each node, only a whole round more makes every node's share smaller.
    int even = wanted <= nodes.size() ? wanted : Math.ceilDiv(wanted, nodes.size()) * nodes.size();
    int next = Math.min(even, Math.min(most, cores));
    String hot = hotTask(work, gauges);
    if (hot != null) {
      wantedCores = work.cores() / TARGET;
      decision = hot + " has a hot key or partition, which more tasks would not share";
    } else if (width >= most) {
      decision = load + ", but it may have no more";
    } else if (next <= width
        || (width >= nodes.size()
            && busiestNode(work) > STRAINED
            && busiestOperator(work) <= STRAINED)) {
      decision = load + ", but the cluster has no more cores";
    } else {
      regrets = context.now() - shrunkAt < calmMillis() ? regrets + 1 : 0;
      choose(width, next, load);
    }
  }

  private void considerShrinking(int width, int least, Workload work, long now) {
    double coresANode = work.seating().nodes().stream().mapToInt(Member::cores).min().orElse(1);
    double busy = Math.max(work.cores() / coresANode, width * work.busiestTask());
    int needed = Math.max(least, (int) Math.ceil(busy / TARGET_AFTER_SHRINKING));
    // The first readings of a calm spell still have some of the load before it.
    mostNeeded = now - calmSince < WARM_UP_MILLIS ? needed : Math.max(mostNeeded, needed);
    if (3 * mostNeeded > 2 * width) {
      calmSince = now;
      mostNeeded = 0;
    } else if (now - calmSince >= calmMillis()) {
      shrunkAt = now;
      choose(
          width,
          mostNeeded,
          "it has needed no more for %d minutes".formatted(calmMillis() / 60_000));
    }
  }

  private long calmMillis() {
    return Context.backOff(FIRST_CALM_MILLIS, regrets, LONGEST_CALM_MILLIS);
  }

  private static double busiestNode(Workload work) {
    return Arrays.stream(work.loads()).max().orElse(0);
  }

  /** The most of a core that any operator's tasks take, on average. */
  private static double busiestOperator(Workload work) {
    return work.plan().operators().stream()
        .mapToDouble(it -> work.total(it).cores() / it.parallelism())
        .max()
        .orElse(0);
  }

  private static @Nullable String hotTask(Workload work, List<OperatorGauge> gauges) {
    for (OperatorGauge gauge : gauges) {
      Plan.Operator operator = work.plan().operator(gauge.operator());
      double own = work.of(operator).get(gauge.busiestTask()).events();
      double others = work.total(operator).events() - own;
      if (gauge.busiest() > STRAINED && own * (operator.parallelism() - 1) > HOT * others) {
        return operator.name() + "[" + gauge.busiestTask() + "]";
      }
    }
    return null;
  }

  private void choose(int from, int to, String why) {
    choice = new Choice(from, to, why);
    decision = "going from %d to %d, as %s".formatted(from, to, why);
  }

  void propose(ChangeDraft draft) {
    History history = draft.history();
    Version version = history.version();
    Scaling bounds = history.scaling();
    if (choice != null
        && (bounds == null
            || choice.to < Math.min(bounds.least(), version.plan().mostParallelism())
            || choice.to > bounds.most())) {
      choice = null;
    }
    if (choice != null
        && history.mayCommit(number)
        && version.firstAttempt() <= number
        && !history.stopped()
        && !history.drained()) {
      draft.add(
          new Entry.Submitted(
              version.request(), version.submission(), version.plan().rescaled(choice.to)));
    }
  }
}
