package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.runtime.ProcessorShare;
import dev.reprise.store.manifest.Plan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a node that a pipeline which is behind would do better without: one that sets the pace, and
 * is either slower than a spare or far slower than the rest. {@link SmallSteps} would leave it a
 * task, and that task alone can hold up all the others.
 *
 * <p>Nothing shows whether a lone task is slow or its node is. So the task is tried elsewhere, and
 * is no witness again until some node has run it at the usual speed.
 */
final class Laggards {
  /** The seconds that a node must have cost, beyond a move's. New code and caches are slow too. */
  private static final double BEARABLE_SECONDS = 2;

  /** A speed or a load that is this near another may well be the same. */
  static final double NEAR = 0.8;

  /** Among so many nodes, a slow one does too little to be worth any wait. */
  private static final int MANY = 16;

  /** Nodes that wait take longer for an event too, so a slow one is slower than it looks. */
  private static final double SLOW_AMONG_MANY = 2 / 3.0;

  private final Map<Member, Double> lostSeconds = new HashMap<>();

  /** By id, the tasks that were slow beside quick ones, or on a node that was left. */
  private final BitSet dear = new BitSet();

  private boolean suspects;

  /** Whether a node is on its way to being left, so that a smaller step would be a move wasted. */
  boolean suspectsOne() {
    return suspects;
  }

  /**
   * The node to leave now, if any.
   *
   * @param stallSeconds for how long a move would stop the pipeline
   * @param seconds since the last call
   */
  SmallSteps.@Nullable Leave next(
      Workload work,
      List<Member> team,
      SmallSteps.Homes homes,
      boolean behind,
      double stallSeconds,
      double seconds) {
    List<Member> nodes = work.seating().nodes();
    suspects = false;
    if (!behind || work.sharedCores() || nodes.size() < 2) {
      lostSeconds.clear();
      return null;
    }
    var speeds = new Speeds(work, 0);
    IntStream.range(0, work.tasks().size())
        .filter(task -> speeds.ofTask(task) > NEAR)
        .forEach(dear::clear);
    double[] paces = paces(work);
    double[] sorted = Arrays.stream(paces).sorted().toArray();
    lostSeconds.keySet().retainAll(nodes);
    for (int place = 0; place < paces.length; place++) {
      Member node = nodes.get(place);
      List<Integer> tasks = work.seating().tasksOf(node).stream().sorted().toList();
      speeds.aloneSlow(tasks).ifPresent(dear::set);
      List<Integer> witnesses = tasks.stream().filter(task -> !dear.get(task)).toList();
      Member spare = spare(work.plan(), tasks, team, homes);
      double gain = 0;
      if (paces[place] > NEAR * sorted[sorted.length - 1] && spare != null) {
        gain = 1 - speeds.ofTasks(witnesses) * Math.max(1, (double) node.cores() / spare.cores());
      } else if (paces[place] > NEAR * sorted[sorted.length - 1]
          && speeds.withoutTheSlowest(witnesses)
              < (nodes.size() < MANY ? ProcessorShare.SLOW : SLOW_AMONG_MANY)) {
        gain = 1 - sorted[(sorted.length - 1) / 2] / paces[place];
      }
      double lost = lostSeconds.getOrDefault(node, 0.0) + (gain - (1 - NEAR)) * seconds;
      lostSeconds.put(node, Math.max(0, lost));
      suspects |= gain > 1 - NEAR;
      // The slower the pipeline is now, the less state it has to move, and the less a stall loses.
      if (lost >= BEARABLE_SECONDS + Math.pow(1 - gain, 2) * stallSeconds) {
        lostSeconds.clear();
        tasks.forEach(dear::set);
        return new SmallSteps.Leave(node, spare);
      }
    }
    return null;
  }

  /** How near each node is to its limit, which is all of its cores or one task's one. */
  private static double[] paces(Workload work) {
    double[] paces = work.loads();
    for (int task = 0; task < work.tasks().size(); task++) {
      int place = work.seating().places().get(task);
      paces[place] = Math.max(paces[place], work.tasks().get(task).cores());
    }
    return paces;
  }

  /** An heir of these tasks for which the team has no room beside their owner. */
  private static @Nullable Member spare(
      Plan plan, List<Integer> tasks, List<Member> team, SmallSteps.Homes homes) {
    List<Plan.Task> all = plan.tasks();
    return tasks.stream()
        .map(all::get)
        .filter(task -> task.operator().kind() != Plan.Kind.SOURCE)
        .map(homes::heir)
        .filter(Objects::nonNull)
        .filter(heir -> !team.contains(heir))
        .findFirst()
        .orElse(null);
  }
}
