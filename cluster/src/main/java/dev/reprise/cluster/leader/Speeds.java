package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.Workload.Rate;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.ProcessorShare;
import dev.reprise.store.manifest.Plan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Predicts what a task would cost on another node. A node's speed is the time that its tasks'
 * events would usually take, over the time that they took.
 *
 * <p>A task is never a witness of its own node's speed. One with dear events would otherwise make
 * each node that it came to look slow, and be moved on for ever.
 *
 * <p>Live tasks spend spare time on smaller batches, so nodes with room and nodes without can all
 * be over 90% busy. Their tasks' waits for a core tell them apart, and can count as a cost.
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

  private final double weightOfWaiting;
  private final List<Member> owners;
  private final List<Rate> rates;
  private final Effort[] ofTask;
  private final Map<Member, Effort> ofNode = new HashMap<>();

  /** The mean of its tasks' waits, in which each counts for the cores that it takes. */
  private final Map<Member, Double> waits = new HashMap<>();

  /** Tasks that always wait count as dearer by the share {@code weightOfWaiting}. */
  Speeds(Workload work, double weightOfWaiting) {
    this.weightOfWaiting = weightOfWaiting;
    owners = work.seating().nodeOfTask();
    ofTask = new Effort[owners.size()];
    rates = work.tasks();
    Map<Member, Double> cores = new HashMap<>();
    for (int task = 0; task < ofTask.length; task++) {
      Rate rate = rates.get(task);
      cores.merge(owners.get(task), rate.cores(), Double::sum);
      waits.merge(owners.get(task), rate.cores() * rate.waiting(), Double::sum);
    }
    waits.replaceAll((node, sum) -> sum / (PRIOR_CORES + cores.getOrDefault(node, 0.0)));
    for (Plan.Operator operator : work.plan().operators()) {
      List<Plan.Task> tasks = work.plan().tasks(operator.name());
      double usual = usualCost(tasks);
      for (Plan.Task task : tasks) {
        double taken = cost(task);
        double events = rates.get(task.id()).events();
        // A task with few events spends its time on barriers, and one with many has them cheaply.
        double expected = events > 0 ? Math.clamp(events * usual, taken / 5, taken * 5) : taken;
        ofTask[task.id()] = new Effort(expected, taken);
        Member owner = owners.get(task.id());
        ofNode.put(owner, effort(owner).plus(ofTask[task.id()], 1));
      }
    }
  }

  private double cost(Plan.Task task) {
    return rates.get(task.id()).cores() * crowding(owners.get(task.id()));
  }

  /** How many times their cores a node's tasks count for, because of their waits. */
  double crowding(Member node) {
    return 1 + weightOfWaiting * waits(node);
  }

  /** The share of their time for which a node's tasks have work but no core. */
  double waits(Member node) {
    return waits.getOrDefault(node, 0.0);
  }

  /** The median of what the tasks take for an event. */
  private double usualCost(List<Plan.Task> tasks) {
    double[] costs =
        tasks.stream()
            .filter(task -> rates.get(task.id()).events() > 0)
            .mapToDouble(task -> cost(task) / rates.get(task.id()).events())
            .sorted()
            .toArray();
    return costs.length == 0 ? 0 : costs[(costs.length - 1) / 2];
  }

  /** As a multiple of the usual speed among the nodes. */
  double of(Member node) {
    return effort(node).speed();
  }

  /** How fast one task is beside the others of its operator, for whatever reason. */
  double ofTask(int task) {
    return ofTask[task].taken > 0 ? ofTask[task].speed() : 1;
  }

  /** The speed of a node, by the witness of some of its tasks. */
  double ofTasks(List<Integer> tasks) {
    return effort(tasks).speed();
  }

  /**
   * As {@link #ofTasks}, leaving out the task that speaks most against the node, if it is one of
   * several.
   */
  double withoutTheSlowest(List<Integer> tasks) {
    Effort all = effort(tasks);
    return tasks.size() < 2
        ? all.speed()
        : tasks.stream().mapToDouble(task -> all.plus(ofTask[task], -1).speed()).max().orElse(1);
  }

  /** The one slow task of a node whose others are quick, and do enough work to speak for it. */
  Optional<Integer> aloneSlow(List<Integer> tasks) {
    Effort all = effort(tasks);
    return tasks.stream()
        .filter(task -> ofTask(task) < ProcessorShare.SLOW)
        .filter(task -> {
          Effort rest = all.plus(ofTask[task], -1);
          return rest.speed() > Laggards.NEAR && rest.usual > 2 * PRIOR_CORES;
        })
        .max(Comparator.comparingDouble(task -> ofTask[task].taken));
  }

  private Effort effort(List<Integer> tasks) {
    return tasks.stream().map(task -> ofTask[task]).reduce(Effort.PRIOR, (a, b) -> a.plus(b, 1));
  }

  private Effort effort(Member node) {
    return ofNode.getOrDefault(node, Effort.PRIOR);
  }

  /** The cores that a task would count for on a node, which need have no task yet. */
  double coresOn(Member node, int task) {
    Effort own = ofTask[task];
    Member owner = owners.get(task);
    return node.equals(owner)
        ? own.taken
        : own.taken * effort(owner).plus(own, -1).speed() / effort(node).speed();
  }
}
