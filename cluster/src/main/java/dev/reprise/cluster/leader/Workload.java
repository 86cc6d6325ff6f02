package dev.reprise.cluster.leader;

import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What an attempt's tasks have been doing for the last few seconds.
 *
 * @param processors of each of the seating's nodes
 * @param tasks by id
 */
record Workload(Plan plan, Seating seating, List<String> processors, List<Rate> tasks) {
  /** The events that a task handles in a second, and the share of a core that it takes. */
  record Rate(double events, double cores) {
    static final Rate NONE = new Rate(0, 0);

    Rate plus(Rate other) {
      return new Rate(events + other.events, cores + other.cores);
    }
  }

  List<Rate> of(Plan.Operator operator) {
    int first = plan.tasks(operator.name()).getFirst().id();
    return tasks.subList(first, first + operator.parallelism());
  }

  Rate total(Plan.Operator operator) {
    return of(operator).stream().reduce(Rate.NONE, Rate::plus);
  }

  double cores() {
    return tasks.stream().mapToDouble(Rate::cores).sum();
  }

  double events() {
    return tasks.stream().mapToDouble(Rate::events).sum();
  }

  /** The share of a core that the busiest task takes. */
  double busiestTask() {
    return tasks.stream().mapToDouble(Rate::cores).max().orElse(0);
  }

  /** The share of each node's cores that the tasks take. */
  double[] loads() {
    double[] loads = new double[seating.nodes().size()];
    for (int task = 0; task < tasks.size(); task++) {
      int node = seating.places().get(task);
      loads[node] += tasks.get(task).cores / seating.nodes().get(node).cores();
    }
    return loads;
  }

  /**
   * How much a core of each node does, beside the average: the time that its events would take at
   * their operators' mean cost, over the time that they took.
   */
  double[] speeds() {
    double[] expected = new double[seating.nodes().size()];
    double[] taken = new double[expected.length];
    for (Plan.Operator operator : plan.operators()) {
      Rate all = total(operator);
      for (Plan.Task task : all.events > 0 ? plan.tasks(operator.name()) : List.<Plan.Task>of()) {
        int node = seating.places().get(task.id());
        expected[node] += tasks.get(task.id()).events * all.cores / all.events;
        taken[node] += tasks.get(task.id()).cores;
      }
    }
    return IntStream.range(0, taken.length)
        .mapToDouble(node -> taken[node] > 0 ? Math.clamp(expected[node] / taken[node], 0.2, 5) : 1)
        .toArray();
  }
}
