package dev.reprise.cluster.leader;

import dev.reprise.protocol.Capacity;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.ControlMessage.Demand;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Roster;
import dev.reprise.protocol.Seating;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import dev.reprise.store.manifest.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one pipeline should run. It weighs the pipeline, in cores, and finds the reasons to end its
 * attempt. For a planned change it first has the next attempt's nodes warmed, and then ends this
 * one at a barrier, so that nothing is rolled back.
 */
public final class MovePolicy {
  /** What a share counts for even when idle, so that idle pipelines spread evenly too. */
  public static final double LEAST_LOAD = 0.01;

  private static final double STATE_BYTES_A_CORE = 16L << 30;

  /** In a crowd, a pipeline keeps to one node from below the first load until above the second. */
  private static final double SMALL_LOAD = 0.05;

  private static final double LARGE_LOAD = 0.25;

  /** Having outgrown one node, it stays spread for this long, and twice that the next time. */
  private static final long FIRST_STAY_MILLIS = 600_000;

  private static final long LONGEST_STAY_MILLIS = 86_400_000;

  /** Load is averaged over about this long, and trusted once an attempt has run for twice that. */
  private static final double AVERAGE_MILLIS = 15_000;

  /**
   * How long a node that can't work has to reach a last barrier, and a sick leader to hand over.
   */
  private static final long SICK_PATIENCE_MILLIS = 2_500;

  /** A node that is only slow will reach the barrier, and so spare a rollback. */
  private static final long SLOW_PATIENCE_MILLIS = 10_000;

  /** How long an upgrade waits for a last epoch. The code that it replaces may be stuck. */
  private static final long UPGRADE_PATIENCE_MILLIS = 5_000;

  /** A client that waits for its upgrade asks again well within this time. */
  private static final long UPGRADE_ASKED_MILLIS = 3_000;

  /** After so many attempts that committed nothing, capacity matters more than warm disks. */
  private static final int FRUITLESS_ATTEMPTS = 2;

  private enum Haste {
    /** Nobody waits for it. */
    LEISURELY,
    AWAITED,
    /** A node is about to go, so there is no time to warm others. */
    AT_ONCE
  }

  /** How the next attempt is seated. */
  private enum Way {
    /** Tasks stay where they are, but for those of a node that is to be left. */
    INHERITED,
    BEST,
    SHIFTED
  }

  /** Why the attempt should end. */
  private record Reason(String why, Haste haste, Way way) {}

  private final Context context;
  private final String pipeline;
  private final Seater seater;
  private final Heirs heirs;
  private final SpeedPolicy speeds = new SpeedPolicy();
  private final ScalePolicy scale;
  private final Preparation preparation;

  /** The busy cores, by node. */
  private final Map<Member, Double> cores = new HashMap<>();

  private Demand demand;
  private @Nullable Boolean together;
  private long measuredAttempt;
  private long measuredFor;
  private long measuredAt;
  private double load;
  private int outgrown;
  private long spreadUntil;
  private long fitAt;
  private long leaderFitAt;
  private long outgrownAttempt;

  private long targetRoster;
  private @Nullable Seating seated;

  /** Whether the reason is one that no move of tasks within the attempt can meet. */
  private boolean restartNeeded;

  private @Nullable Reason reason;
  private Request.@Nullable Upgrade upgrade;
  private long upgradeAskedAt;
  private long upgradeBy = Long.MAX_VALUE;

  MovePolicy(Context context, String pipeline) {
    this.context = context;
    this.pipeline = pipeline;
    leaderFitAt = context.now();
    demand = new Demand(Map.of(context.self.address(), LEAST_LOAD), false);
    seater = new Seater(context, pipeline, speeds::capacity);
    scale = new ScalePolicy(context);
    heirs = new Heirs(context, pipeline, seater);
    preparation = new Preparation(context, pipeline);
  }

  Demand demand() {
    return demand;
  }

  /** Whether another node should lead the pipeline. */
  boolean leaderLeaves() {
    return context.placement.reasonToLeave(pipeline, context.self, context.now()) != null;
  }

  /** Whether this node has been sick for too long to wait for a tidy handover. Ask at each tick. */
  boolean leaderMustGo() {
    Roster.Sickness sickness = context.roster().sickness(context.self);
    if (sickness == null) {
      leaderFitAt = context.now();
      return false;
    }
    return context.now() - leaderFitAt > patienceWith(sickness) + SICK_PATIENCE_MILLIS;
  }

  private static long patienceWith(Roster.Sickness sickness) {
    return sickness.disables() ? SICK_PATIENCE_MILLIS : SLOW_PATIENCE_MILLIS;
  }

  /** Where the attempt after the history's is to run. */
  Seating choose(History history) {
    if (together == null) {
      together = context.placement.crowded() && history.nodes().size() == 1;
    }
    Plan plan = history.version().plan();
    Seating prepared = preparation.seatingFor(plan);
    if (prepared != null && seater.allFit(prepared.nodes())) {
      return prepared;
    }
    Seating warmest = seater.warmest(history, plan, width(plan));
    return history.snapshots().isEmpty()
            || history.attempt() - history.committedAttempt() >= FRUITLESS_ATTEMPTS
            || (movesAtOnce(history) && !warmest.nodes().contains(context.self))
        ? seater.best(history, plan, width(plan))
        : warmest;
  }

  /** Whether its state is so small that a cold node is as good as a warm one. */
  private static boolean movesAtOnce(History history) {
    return stateBytes(history) <= Preparation.NEARLY_WARM_BYTES;
  }

  private static long stateBytes(History history) {
    return history.epochs().isEmpty() ? 0 : history.epochs().getLast().sizes().stateBytes();
  }

  /** The table of owners and heirs for that attempt. */
  Seats seats(History history, Seating seating) {
    return seater.seats(history, history.version().plan(), seating);
  }

  void propose(ChangeDraft draft) {
    heirs.propose(draft);
    scale.propose(draft);
  }

  /** For the status of a pipeline that is running. */
  Capacity capacity(History history) {
    return new Capacity(
        history.scaling(),
        history.scaling() == null ? null : scale.decision(),
        scale.wantedCores(),
        scale.waiting(),
        heirs.warmth(),
        reason == null ? null : new Capacity.Moving(reason.why, preparation.missingBytes()));
  }

  /** Weighs the attempt, keeps its heirs warm, and has it retire once another is ready to start. */
  void tick(Attempt attempt, History history) {
    long now = context.now();
    if (attempt.number() != measuredAttempt) {
      preparation.tick(attempt, history, null);
    }
    if (attempt.number() != measuredAttempt || now - measuredAt >= 1_000) {
      measure(attempt, history, now);
      Workload work = attempt.meter.workload();
      speeds.observe(attempt.number(), work, now);
      scale.observe(attempt, history, work);
    }
    if (!attempt.seating().equals(seated)) {
      seated = attempt.seating();
      speeds.tasksMoved();
      preparation.tick(attempt, history, null);
    }
    heirs.tick(attempt, history);
    considerWidth(attempt, now);
    giveUpSickNodes(attempt, now);
    if (!attempt.isMoving()) {
      prepare(attempt, history);
    }
  }

  void receive(Member from, ControlMessage.Warmed answer, Attempt attempt) {
    heirs.receive(from, answer);
    preparation.receive(from, answer);
    if (attempt.number() == measuredAttempt && attempt.seating().equals(seated)) {
      retireIfReady(attempt);
    }
  }

  /**
   * Whether an upgrade should wait for the attempt to end at a barrier. One that goes back to other
   * state, or gives up an output's place, has no use for the open epoch. And a version that has
   * committed nothing must not begin to now, since the upgrade was checked against the one before.
   */
  boolean postpones(Request.Upgrade request, @Nullable Attempt attempt, History history) {
    if (attempt == null
        || attempt.phase() != Attempt.Phase.RUNNING
        || request.origin() != null
        || !request.submission().outputs().equals(history.version().submission().outputs())
        || history.snapshots().isEmpty()
        || !history.committed().request().equals(history.version().request())) {
      return false;
    }
    if (awaitedUpgrade(history) == null) {
      upgrade = request;
      upgradeBy = Long.MAX_VALUE;
    }
    upgradeAskedAt = context.now();
    return context.now() < upgradeBy;
  }

  private Request.@Nullable Upgrade awaitedUpgrade(History history) {
    return upgrade != null
            && context.now() - upgradeAskedAt < UPGRADE_ASKED_MILLIS
            && upgrade.seen().version().equals(history.version().request())
        ? upgrade
        : null;
  }

  private void considerWidth(Attempt attempt, long now) {
    if (Boolean.TRUE.equals(together) && load > LARGE_LOAD && measuredFor > AVERAGE_MILLIS / 3) {
      together = false;
      spreadUntil = now + Context.backOff(FIRST_STAY_MILLIS, outgrown++, LONGEST_STAY_MILLIS);
      outgrownAttempt = attempt.number();
    } else if (attempt.members().size() > 1
        && measured()
        && load < SMALL_LOAD
        && now >= spreadUntil
        && context.placement.crowded()) {
      together = true;
    }
  }

  private void giveUpSickNodes(Attempt attempt, long now) {
    boolean fit = true;
    for (Member node : attempt.members()) {
      Roster.Sickness sickness = context.roster().sickness(node);
      fit &= sickness == null;
      if (sickness != null && now - fitAt > patienceWith(sickness)) {
        attempt.close(Attempt.Outcome.failed(node + " was sick: " + sickness.why()));
      }
    }
    fitAt = fit ? now : fitAt;
  }

  private void prepare(Attempt attempt, History history) {
    attempt.stay();
    Request.Upgrade awaited = awaitedUpgrade(history);
    restartNeeded =
        awaited != null
            || history.version().firstAttempt() > attempt.number()
            || (leaderLeaves() && !attempt.canHandOver(history));
    Plan plan = awaited == null ? history.version().plan() : awaited.plan();
    Submission next = awaited == null ? history.version().submission() : awaited.submission();
    Reason before = reason;
    reason = reason(attempt, history, plan);
    Preparation.Target target = preparation.target();
    // A leader that follows this one finds a vacated node's heirs only in the manifest.
    if (reason == null || (reason.way == Way.INHERITED && !heirs.areNamed(attempt, history))) {
      preparation.tick(attempt, history, null);
    } else if (reason.equals(before)
        && reason.way != Way.INHERITED
        && target != null
        && target.plan().equals(plan)
        && targetRoster == context.roster().version()
        && seater.allFit(target.seating().nodes())) {
      preparation.tick(attempt, history, target);
    } else if (seater.anyFit(history)) {
      targetRoster = context.roster().version();
      Seating seating =
          switch (reason.way) {
            case INHERITED -> seater.warmest(history, plan, width(plan));
            case BEST -> seater.best(history, plan, width(plan));
            case SHIFTED -> Objects.requireNonNull(speeds.shift()).seating();
          };
      preparation.tick(attempt, history, new Preparation.Target(plan, next, seating));
    }
    retireIfReady(attempt);
  }

  private @Nullable Reason reason(Attempt attempt, History history, Plan plan) {
    long now = context.now();
    List<Member> nodes = attempt.members();
    Reason toLeave = null;
    for (Member node : Stream.concat(nodes.stream(), Stream.of(context.self)).toList()) {
      String why = context.placement.reasonToLeave(pipeline, node, now);
      if (why != null && (context.roster().sickness(node) != null || attempt.isStopping(node))) {
        return new Reason(why, Haste.AT_ONCE, Way.INHERITED);
      }
      toLeave = why == null ? toLeave : new Reason(why, Haste.AWAITED, Way.INHERITED);
    }
    if (toLeave != null) {
      return toLeave;
    } else if (awaitedUpgrade(history) != null) {
      return new Reason("it was to be upgraded", Haste.AWAITED, Way.INHERITED);
    } else if (history.version().firstAttempt() > attempt.number()) {
      return new Reason(scale.reasonFor(history.version().width()), Haste.AWAITED, Way.BEST);
    } else if (nodes.size() > width(plan)) {
      return new Reason("it is small enough for one node", Haste.LEISURELY, Way.BEST);
    } else if (context.placement.couldSpread(pipeline, width(plan), nodes.size(), now)) {
      return outgrownAttempt == attempt.number()
          ? new Reason("it outgrew one node", Haste.AWAITED, Way.BEST)
          : new Reason("more nodes became available", Haste.LEISURELY, Way.BEST);
    } else if (measured() && !nodes.contains(context.self)) {
      return new Reason("its leader's node had none of its tasks", Haste.LEISURELY, Way.BEST);
    }
    SpeedPolicy.Shift shift = speeds.shift();
    return shift == null
        ? null
        : new Reason(shift.relieved() + " had more than its share", Haste.AWAITED, Way.SHIFTED);
  }

  private void retireIfReady(Attempt attempt) {
    Reason due = reason;
    if (due != null
        && (due.haste == Haste.AT_ONCE || preparation.isReady(due.haste == Haste.AWAITED))) {
      // A crowd's pipelines each keep to their moment in the epoch, so as not to all move at once.
      boolean atOnce = due.haste != Haste.LEISURELY || !context.placement.crowded();
      if (!restartNeeded && attempt.canMove()) {
        Preparation.Target target = preparation.target();
        if (target != null) {
          attempt.move(target.seating(), due.why, atOnce);
        }
        return;
      }
      attempt.retire(due.why, atOnce);
      if (due.haste != Haste.LEISURELY) {
        upgradeBy = Math.min(upgradeBy, context.now() + UPGRADE_PATIENCE_MILLIS);
      }
    }
  }

  /** An attempt uses no more nodes than its widest operator has tasks. */
  private int width(Plan plan) {
    return Boolean.TRUE.equals(together)
        ? 1
        : plan.operators().stream().mapToInt(Plan.Operator::parallelism).max().orElse(1);
  }

  /** The heir of this node's state, which is the best node to lead the pipeline after it. */
  private @Nullable String successor(Attempt attempt, History history) {
    if (movesAtOnce(history)) {
      return null;
    }
    int task = attempt.seating().places().lastIndexOf(attempt.members().indexOf(context.self));
    return task < 0
        ? history.nodes().getFirst()
        : history.seats().heir(history.version(attempt.number()).plan().tasks().get(task));
  }

  private boolean measured() {
    return measuredFor >= 2 * AVERAGE_MILLIS;
  }

  private void measure(Attempt attempt, History history, long now) {
    List<Member> nodes = attempt.members();
    if (attempt.number() != measuredAttempt) {
      cores.clear();
      measuredAttempt = attempt.number();
      measuredFor = 0;
      fitAt = now;
      measuredAt = now;
    }
    long millis = attempt.phase() == Attempt.Phase.RUNNING ? now - measuredAt : 0;
    double weight = Math.min(1, millis / Math.min(measuredFor + millis + 1.0, AVERAGE_MILLIS));
    double state = stateBytes(history) / STATE_BYTES_A_CORE;
    Map<String, Double> loads = new TreeMap<>();
    boolean gauged = true;
    load = state;
    double present = state;
    for (Member node : nodes) {
      List<OperatorGauge> gauges = attempt.gauges(node);
      gauged &= !gauges.isEmpty();
      double busy = gauges.stream().mapToDouble(OperatorGauge::busy).sum();
      double average = cores.merge(node, busy, (was, is) -> was + weight * (is - was));
      load += average;
      present += busy;
      loads.put(
          node.address(), Math.rint(1e3 * (LEAST_LOAD + average + state / nodes.size())) / 1e3);
    }
    measuredFor += gauged ? millis : 0;
    measuredAt = now;
    // While its load is soaring, the average says little about where it would fit.
    boolean steady = present <= 2 * load + SMALL_LOAD;
    demand = new Demand(loads, measured() && steady, successor(attempt, history), reason != null);
  }
}
