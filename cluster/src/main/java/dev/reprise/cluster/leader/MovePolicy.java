package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage.Demand;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Placement;
import dev.reprise.protocol.Seating;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where one pipeline should run. It weighs the pipeline, in cores, and says when its attempt should
 * end at a barrier so that the next can start elsewhere.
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

  /** How long a sick node has to reach a last barrier, and then to hand over as a leader. */
  private static final long SICK_PATIENCE_MILLIS = 2_500;

  private final Context context;
  private final String pipeline;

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

  MovePolicy(Context context, String pipeline) {
    this.context = context;
    this.pipeline = pipeline;
    leaderFitAt = context.now();
    demand = new Demand(Map.of(context.self.address(), LEAST_LOAD), false);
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
    if (context.roster().sickness(context.self) == null) {
      leaderFitAt = context.now();
    }
    return context.now() - leaderFitAt > 2 * SICK_PATIENCE_MILLIS;
  }

  Seating choose(History history) {
    if (together == null) {
      together = context.placement.crowded() && history.nodes().size() == 1;
    }
    return context.placement.choose(pipeline, width(history), history, context.now());
  }

  /** Weighs the attempt, and has it retire if it should run elsewhere. */
  void tick(Attempt attempt, History history) {
    long now = context.now();
    if (attempt.number() != measuredAttempt || now - measuredAt >= 1_000) {
      measure(attempt, history, now);
    }
    Placement placement = context.placement;
    List<Member> nodes = attempt.members();
    if (Boolean.TRUE.equals(together) && load > LARGE_LOAD && measuredFor > AVERAGE_MILLIS / 3) {
      together = false;
      spreadUntil = now + Context.backOff(FIRST_STAY_MILLIS, outgrown++, LONGEST_STAY_MILLIS);
      if (placement.couldSpread(width(history), nodes.size(), now)) {
        attempt.retire("it outgrew one node", true);
      }
    } else if (nodes.size() > 1
        && measured()
        && load < SMALL_LOAD
        && now >= spreadUntil
        && placement.crowded()) {
      together = true;
      attempt.retire("it is small enough for one node", false);
    }
    String sickness = null;
    for (Member node : nodes) {
      String why = placement.reasonToLeave(pipeline, node, now);
      if (why != null) {
        attempt.retire(why, true);
      }
      sickness = context.roster().sickness(node) == null ? sickness : why;
    }
    if (sickness == null) {
      fitAt = now;
    } else if (now - fitAt > SICK_PATIENCE_MILLIS) {
      attempt.close(Attempt.Outcome.failed(sickness));
    }
    if (placement.couldSpread(width(history), nodes.size(), now)) {
      attempt.retire("more nodes became available", false);
    }
  }

  private int width(History history) {
    return Boolean.TRUE.equals(together) ? 1 : history.version().width();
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
    long stateBytes =
        history.epochs().isEmpty() ? 0 : history.epochs().getLast().sizes().stateBytes();
    double state = stateBytes / STATE_BYTES_A_CORE;
    Map<String, Double> loads = new TreeMap<>();
    boolean gauged = true;
    load = state;
    for (Member node : nodes) {
      List<OperatorGauge> gauges = attempt.gauges(node);
      gauged &= !gauges.isEmpty();
      double busy = gauges.stream().mapToDouble(OperatorGauge::busy).sum();
      double average = cores.merge(node, busy, (was, is) -> was + weight * (is - was));
      load += average;
      loads.put(
          node.address(), Math.rint(1e3 * (LEAST_LOAD + average + state / nodes.size())) / 1e3);
    }
    measuredFor += gauged ? millis : 0;
    measuredAt = now;
    demand = new Demand(loads, measured());
  }
}
