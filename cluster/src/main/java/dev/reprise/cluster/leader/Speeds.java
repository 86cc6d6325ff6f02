package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.Workload.Rate;
import dev.reprise.protocol.Member;
import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Predicts what a task would cost on another node. A node's speed is the time that its tasks'
 * events would usually take, over the time that they took.
 *
 * <p>A task is never a witness of its own node's speed. One with dear events would otherwise make
 * each node that it came to look slow, and be moved on for ever.
 */
final class Speeds {
  /** Each node is credited with this much work at the usual speed, so that little proves little. */
  private static final double PRIOR_CORES = 0.05;

  /** The cores that some events would usually take, and those that they took. */
  private record Effort(double usual, double taken) {
    static final Effort PRIOR = new Effort(PRIOR_CORES, PRIOR_CORES);

    Effort plus(Effort other, int times) {
      return new Effort(usual + times * other.usual, taken + times * other.taken);
    }

    double speed() {
      return usual / taken;
    }
  }

  private final List<Member> owners;
  private final Effort[] ofTask;
  private final Map<Member, Effort> ofNode = new HashMap<>();

  Speeds(Workload work) {
    owners = work.seating().nodeOfTask();
    ofTask = new Effort[owners.size()];
    for (Plan.Operator operator : work.plan().operators()) {
      double usual = usualCost(work.of(operator));
      for (Plan.Task task : work.plan().tasks(operator.name())) {
        Rate rate = work.tasks().get(task.id());
        // A task with few events spends its time on barriers, and one with many has them cheaply.
        double expected = Math.clamp(rate.events() * usual, rate.cores() / 5, rate.cores() * 5);
        ofTask[task.id()] = new Effort(rate.events() > 0 ? expected : rate.cores(), rate.cores());
        Member owner = owners.get(task.id());
        ofNode.put(owner, effort(owner).plus(ofTask[task.id()], 1));
      }
    }
  }

  /** The median of the core-seconds that the tasks take for an event. */
  private static double usualCost(List<Rate> tasks) {
    double[] costs =
        tasks.stream()
            .filter(rate -> rate.events() > 0)
            .mapToDouble(rate -> rate.cores() / rate.events())
            .sorted()
            .toArray();
    return costs.length == 0 ? 0 : costs[(costs.length - 1) / 2];
  }

  private Effort effort(Member node) {
    return ofNode.getOrDefault(node, Effort.PRIOR);
  }

  /** The cores that a task would take on a node, which need have no task yet. */
  double coresOn(Member node, int task) {
    Effort own = ofTask[task];
    Member owner = owners.get(task);
    return node.equals(owner)
        ? own.taken
        : own.taken * effort(owner).plus(own, -1).speed() / effort(node).speed();
  }
}
