package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage.Demand;
import dev.reprise.protocol.ControlMessage.SlowNode;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Weighs a pipeline in cores, so that the controller can spread pipelines over the nodes, and says
 * how many nodes it is worth.
 */
public final class Weight {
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

  private final Context context;

  /** The busy cores, by node. */
  private final Map<Member, Double> cores = new HashMap<>();

  private Map<String, Double> loads;
  private @Nullable Boolean together;
  private long measuredFor;
  private double load;
  private boolean steady;
  private int outgrown;
  private long spreadUntil;

  Weight(Context context) {
    this.context = context;
    loads = Map.of(context.self.address(), LEAST_LOAD);
  }

  Demand demand(@Nullable String successor, boolean moving, @Nullable List<SlowNode> slow) {
    return new Demand(loads, isMeasured() && steady, successor, moving, slow);
  }

  /** A new leader keeps a pipeline on one node if it finds it so. */
  void adopt(History history) {
    if (together == null) {
      together = context.placement.crowded() && history.nodes().size() == 1;
    }
  }

  /** The most nodes that it uses, which is never more than its widest operator has tasks. */
  int width(Plan plan) {
    return Boolean.TRUE.equals(together)
        ? 1
        : plan.operators().stream().mapToInt(Plan.Operator::parallelism).max().orElse(1);
  }

  boolean isLarge() {
    return load > LARGE_LOAD;
  }

  boolean isMeasured() {
    return measuredFor >= 2 * AVERAGE_MILLIS;
  }

  /** Forgets the loads of an attempt that has ended. */
  void reset() {
    cores.clear();
    measuredFor = 0;
  }

  /** Takes the attempt's gauges, so many milliseconds after the last time. */
  void measure(Attempt attempt, History history, long passed) {
    List<Member> nodes = attempt.members();
    long millis = attempt.phase() == Attempt.Phase.RUNNING ? passed : 0;
    double weight = Math.min(1, millis / Math.min(measuredFor + millis + 1.0, AVERAGE_MILLIS));
    double state = Preparation.stateBytes(history) / STATE_BYTES_A_CORE;
    boolean gauged = true;
    double present = state;
    load = state;
    loads = new TreeMap<>();
    cores.keySet().retainAll(nodes);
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
    // While its load is soaring, the average says little about where it would fit.
    steady = present <= 2 * load + SMALL_LOAD;
    // Nor is it worth moving a share of one that is idle again, and waits to go back to one node.
    steady &= context.now() >= spreadUntil || present >= SMALL_LOAD;
    considerWidth(nodes.size(), context.now());
  }

  private void considerWidth(int nodes, long now) {
    if (Boolean.TRUE.equals(together) && isLarge() && measuredFor > AVERAGE_MILLIS / 3) {
      together = false;
      measuredFor = 0; // Its shares are about to be dealt afresh.
      spreadUntil = now + Context.backOff(FIRST_STAY_MILLIS, outgrown++, LONGEST_STAY_MILLIS);
    } else if (nodes > 1
        && isMeasured()
        && load < SMALL_LOAD
        && now >= spreadUntil
        && context.placement.crowded()) {
      together = true;
    }
  }
}
