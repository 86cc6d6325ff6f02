package dev.reprise.cluster.leader;

import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** How many tasks of each operator some nodes have, and so which of them should get the next. */
final class Shares {
  private final double[] capacities;
  private final int[] totals;
  private final Map<String, int[]> counts = new HashMap<>();

  /** A node is known by its place among the {@code capacities}. */
  Shares(double[] capacities) {
    this.capacities = capacities;
    totals = new int[capacities.length];
  }

  /** {@code count} may be negative. */
  void add(Plan.Operator operator, int node, int count) {
    of(operator)[node] += count;
    totals[node] += count;
  }

  /** A node with no task of an operator is the lowest, however small it is. */
  private double level(Plan.Operator operator, int node) {
    return of(operator)[node] / capacities[node];
  }

  /** The node that should get the operator's next task. */
  int lightest(Plan.Operator operator) {
    int[] count = of(operator);
    return IntStream.range(0, totals.length)
        .reduce(0, (best, node) -> compare(count, node, best, 0) < 0 ? node : best);
  }

  /** The node that should give one of the operator's tasks to the lightest, if any should. */
  int overloaded(Plan.Operator operator) {
    int[] count = of(operator);
    int heaviest =
        IntStream.range(0, totals.length)
            .reduce(0, (worst, node) -> compare(count, node, worst, 1) > 0 ? node : worst);
    return (count[heaviest] - 1) / capacities[heaviest] > level(operator, lightest(operator))
        ? heaviest
        : Seats.NOBODY;
  }

  /** Compares two nodes' loads, were each to have so many tasks {@code fewer}. */
  private int compare(int[] count, int node, int other, int fewer) {
    int alike =
        Double.compare(
            (count[node] - fewer) / capacities[node], (count[other] - fewer) / capacities[other]);
    return alike != 0
        ? alike
        : Double.compare(totals[node] / capacities[node], totals[other] / capacities[other]);
  }

  private int[] of(Plan.Operator operator) {
    return counts.computeIfAbsent(operator.name(), _ -> new int[totals.length]);
  }
}
