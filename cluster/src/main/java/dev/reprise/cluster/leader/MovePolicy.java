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
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one pipeline should run. While nothing else calls for a change, {@link SmallSteps} evens
 * out its nodes. A planned change first has the nodes warmed that are to gain tasks. It then moves
 * those, or ends the attempt at a barrier, so that nothing is rolled back.
 */
final class MovePolicy {
  private static final long MEASURE_MILLIS = 1_000;

  /**
   * How long a node that can't work has to reach a last barrier, and a sick leader to hand over.
   */
  private static final long SICK_PATIENCE_MILLIS = 2_500;

  /** A node that is only slow will reach the barrier, and so spare a rollback. */
  private static final long SLOW_PATIENCE_MILLIS = 10_000;

  /** About how long tasks take to start again. */
  private static final long RESTART_MILLIS = 2_500;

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

  /** How the tasks are seated after a planned change. */
  private enum Way {
    /** Tasks stay where they are, but for those of a node that is to be left. */
    INHERITED,
    BEST
  }

  /** Why a planned change is due. */
  private record Reason(String why, Haste haste, Way way) {}

  private final Context context;
  private final String pipeline;
  private final Seater seater;
  private final Heirs heirs;
  private final Weight weight;
  private final SmallSteps steps = new SmallSteps();
  private final ScalePolicy scale;
  private final Preparation preparation;
  private @Nullable String successor;
  private long measuredAttempt;
  private long measuredAt;
  private long fitAt;
  private long leaderFitAt;

  /** From a barrier to its commit. The first may well be slow, and code is still being compiled. */
  private long commitMillis = 5_000;

  private long targetRoster;
  private @Nullable Seating seated;
  private SmallSteps.@Nullable Move step;

  /** Whether the reason is one that no move of tasks within the attempt can meet. */
  private boolean restartNeeded;

  /** Whether this node has been too slow to run tasks as well as lead them. */
  private boolean leaderWasSlow;

  private @Nullable Reason reason;
  private Request.@Nullable Upgrade upgrade;
  private long upgradeAskedAt;
  private long upgradeBy = Long.MAX_VALUE;

  /** When the upgrade was last seen to have no move to wait for. */
  private long upgradeFreeAt;

  MovePolicy(Context context, String pipeline) {
    this.context = context;
    this.pipeline = pipeline;
    leaderFitAt = context.now();
    context.placement.inherit(pipeline, context.now());
    weight = new Weight(context);
    seater = new Seater(context, pipeline);
    scale = new ScalePolicy(context);
    heirs = new Heirs(context, pipeline, seater, weight);
    preparation = new Preparation(context, pipeline);
  }

  Demand demand() {
    List<ControlMessage.SlowNode> slow = context.placement.slowNodes(pipeline, context.now());
    return weight.demand(successor, reason != null, slow.isEmpty() ? null : slow);
  }

  /** As {@link #demand}, once its attempt has been handed over. */
  Demand lastDemand(History history) {
    Demand last = demand();
    // A leader with no tasks would be one more node whose loss restarts the pipeline.
    return new Demand(last.loads(), false, history.nodes().getFirst(), false, last.slow());
  }

  /** Whether another node should lead the pipeline. */
  boolean leaderLeaves() {
    return context.placement.leaderLeaves(pipeline, context.now());
  }

  /** Whether a drain, an upgrade or a rescale waits for the attempt's next barrier. */
  boolean isPressing() {
    return leaderLeaves() || (reason != null && reason.haste != Haste.LEISURELY);
  }

  /** Whether any node may have its tasks. */
  boolean hasNodes(History history) {
    return seater.anyFit(history);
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
    weight.adopt(history);
    heirs.know(history.seats());
    Plan plan = history.version().plan();
    Seating prepared = preparation.seatingFor(plan);
    if (prepared != null && seater.allFit(prepared.nodes())) {
      return prepared;
    }
    Seating warmest = seater.warmest(history, plan, weight.width(plan));
    return history.snapshots().isEmpty()
            || history.attempt() - history.committedAttempt() >= FRUITLESS_ATTEMPTS
            || (Preparation.movesAtOnce(history) && !warmest.nodes().contains(context.self))
        ? seater.best(history, plan, weight.width(plan))
        : warmest;
  }

  /** The table of owners and heirs for that attempt. */
  Seats seats(History history, Seating seating) {
    Plan plan = history.version().plan();
    return seater.seats(history, plan, seating, weight.width(plan));
  }

  void propose(ChangeDraft draft) {
    heirs.propose(draft);
    scale.propose(draft);
  }

  /** For the status of a pipeline that is running. */
  Capacity capacity(History history, Capacity.@Nullable Disk fullestDisk) {
    return new Capacity(
        history.scaling(),
        history.scaling() == null ? null : scale.decision(),
        scale.wantedCores(),
        scale.waiting(),
        heirs.warmth(),
        fullestDisk,
        reason == null ? null : new Capacity.Moving(reason.why, preparation.missingBytes()));
  }

  /** Weighs the attempt, keeps its heirs warm, and moves its tasks or has it retire. */
  void tick(Attempt attempt, History history) {
    long now = context.now();
    boolean fresh = attempt.number() != measuredAttempt;
    if (fresh) {
      measuredAttempt = attempt.number();
      measuredAt = fitAt = now;
      weight.reset();
    }
    if (fresh || !attempt.seating().equals(seated)) {
      seated = attempt.seating();
      step = null;
      preparation.tick(attempt, history, null);
    }
    heirs.tick(attempt, history);
    if (fresh || now - measuredAt >= MEASURE_MILLIS) {
      measure(attempt, history, now - measuredAt);
      measuredAt = now;
    }
    giveUpSickNodes(attempt, history, now);
    if (!attempt.isMoving()) {
      prepare(attempt, history);
      if (reason == null && step != null && seater.allFit(step.seating().nodes())) {
        attempt.move(step.seating(), step.why(), weight.isLarge() || !context.placement.crowded());
      }
    }
  }

  private void measure(Attempt attempt, History history, long passedMillis) {
    weight.measure(attempt, history, passedMillis);
    successor = successor(attempt, history);
    Workload work = attempt.meter.workload();
    scale.observe(attempt, history, work);
    step = null;
    commitMillis = attempt.lastCommitMillis() < 0 ? commitMillis : attempt.lastCommitMillis();
    if (work != null
        && reason == null
        && attempt.canMove()
        && !attempt.isMoving()
        && !inputHasEnded(attempt, work.plan())) {
      List<Member> team = seater.team(history, attempt.seating(), weight.width(work.plan()));
      boolean behind = attempt.gauges().stream().anyMatch(OperatorGauge::behind);
      double seconds = Math.min(passedMillis, 2 * MEASURE_MILLIS) / 1e3;
      double commitSeconds = Math.max(commitMillis, attempt.committingMillis(history)) / 1e3;
      switch (steps.next(work, team, heirs, behind, commitSeconds, seconds)) {
        case SmallSteps.Move move -> step = move;
        case SmallSteps.Leave it ->
            context.placement.leaveOut(pipeline, it.slow(), it.spare(), team.size(), context.now());
        case null -> {}
      }
    }
  }

  /** The work that is left is too short, and too unlike the last, for a move to pay. */
  private static boolean inputHasEnded(Attempt attempt, Plan plan) {
    List<OperatorGauge> sources =
        attempt.gauges().stream().filter(gauge -> plan.isSource(gauge.operator())).toList();
    return !sources.isEmpty()
        && sources.stream()
            .allMatch(it -> it.watermark() == Long.MAX_VALUE && !it.live() && !it.behind());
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
      upgradeFreeAt = context.now();
    }
    upgradeAskedAt = context.now();
    upgradeFreeAt = attempt.isMoving() ? upgradeFreeAt : context.now();
    return context.now() < Math.min(upgradeBy, upgradeFreeAt + UPGRADE_PATIENCE_MILLIS);
  }

  /** Ends no more attempts for a request that has been turned down. */
  void forget(Request request) {
    if (upgrade != null && request instanceof Request.Upgrade it && it.id().equals(upgrade.id())) {
      upgrade = null;
    }
  }

  private Request.@Nullable Upgrade awaitedUpgrade(History history) {
    return upgrade != null
            && context.now() - upgradeAskedAt < UPGRADE_ASKED_MILLIS
            && upgrade.seen().version().equals(history.version().request())
        ? upgrade
        : null;
  }

  private void giveUpSickNodes(Attempt attempt, History history, long now) {
    boolean holdsUp = false;
    for (Member node : attempt.members()) {
      Roster.Sickness sickness = context.roster().sickness(node);
      // A restart would wait for the same store, or the same other nodes.
      if (sickness == null || attempt.waitsOnlyForOthers(node, history)) {
        continue;
      }
      holdsUp = true;
      if (now - fitAt > patienceWith(sickness)
          || isQuickerToRestart(attempt, history, node, sickness)) {
        attempt.close(Attempt.Outcome.failed(node + " was sick: " + sickness.why()));
      }
    }
    fitAt = holdsUp ? fitAt : now;
  }

  /**
   * A barrier must pass what is queued for a slow node, at that node's speed. With a usual share of
   * the tasks, that was a second's work, unless the input keeps up. A node with one task is on
   * trial, which must cost no restart.
   */
  private static boolean isQuickerToRestart(
      Attempt attempt, History history, Member node, Roster.Sickness sickness) {
    Seating seating = attempt.seating();
    int tasks = seating.tasksOf(node).size();
    double shares = (double) tasks * seating.nodes().size() / seating.places().size();
    return sickness.speed() > 0
        && tasks > 1
        && attempt.gauges().stream().anyMatch(OperatorGauge::behind)
        && 1_000 * shares / sickness.speed() > attempt.uncommittedMillis(history) + RESTART_MILLIS;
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
            case INHERITED -> seater.warmest(history, plan, weight.width(plan));
            case BEST -> seater.best(history, plan, weight.width(plan));
          };
      preparation.tick(attempt, history, new Preparation.Target(plan, next, seating));
    }
    retireIfReady(attempt);
  }

  private @Nullable Reason reason(Attempt attempt, History history, Plan plan) {
    long now = context.now();
    List<Member> nodes = attempt.members();
    Reason toLeave = null;
    leaderWasSlow |= context.placement.isLeftOut(pipeline, context.self, now);
    Stream<Member> leader = Stream.of(context.self).filter(_ -> leaderLeaves());
    for (Member node : Stream.concat(nodes.stream(), leader).toList()) {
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
    } else if (nodes.size() > weight.width(plan)) {
      return new Reason("it is small enough for one node", Haste.LEISURELY, Way.BEST);
    } else if (!attempt.canMove()
        && context.placement.couldSpread(pipeline, weight.width(plan), nodes.size(), now)) {
      return new Reason("more nodes became available", Haste.LEISURELY, Way.BEST);
    } else if (weight.isMeasured() && !nodes.contains(context.self) && !leaderWasSlow) {
      return new Reason("its leader's node had none of its tasks", Haste.LEISURELY, Way.BEST);
    }
    return null;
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
          Seating next = target.seating();
          attempt.move(
              due.way == Way.INHERITED ? steps.evenedOut(attempt.seating(), next, heirs) : next,
              due.why,
              atOnce);
        }
        return;
      }
      attempt.retire(due.why, atOnce);
      if (due.haste != Haste.LEISURELY) {
        upgradeBy = Math.min(upgradeBy, context.now() + UPGRADE_PATIENCE_MILLIS);
      }
    }
  }

  /** The heir of this node's state, which is the best node to lead the pipeline after it. */
  private @Nullable String successor(Attempt attempt, History history) {
    if (Preparation.movesAtOnce(history)) {
      return null;
    }
    int task = attempt.seating().places().lastIndexOf(attempt.members().indexOf(context.self));
    return task < 0
        ? history.nodes().getFirst()
        : history.seats().heir(history.version(attempt.number()).plan().tasks().get(task));
  }
}
