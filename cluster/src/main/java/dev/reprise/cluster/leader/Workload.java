package dev.reprise.cluster.leader;

import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.Plan;
import java.util.List;

/**
 * What an attempt's tasks have been doing for the last few seconds.
 *
 * @param sharedCores whether all its nodes take turns on the same cores of one machine
 * @param tasks by id
 */
record Workload(Plan plan, Seating seating, boolean sharedCores, List<Rate> tasks) {
  /**
   * The events that a task handles in a second, and the share of a core that it takes.
   *
   * @param waiting the share of its time for which it has work but no core
   */
  record Rate(double events, double cores, double waiting) {
    static final Rate NONE = new Rate(0, 0, 0);

    Rate plus(Rate other) {
      return new Rate(events + other.events, cores + other.cores, waiting + other.waiting);
    }

    /** The rate that lies this share of the way to another. */
    Rate towards(Rate other, double share) {
      return new Rate(
          events + share * (other.events - events),
          cores + share * (other.cores - cores),
          waiting + share * (other.waiting - waiting));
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
}
