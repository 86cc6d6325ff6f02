package dev.reprise.cluster.control;

import dev.reprise.protocol.Checkup.Write;
import dev.reprise.protocol.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The controller's judgement of the store, from the writes of nodes that were under no suspicion
 * when they took a checkup. What the store does to those, it may as well have done to a suspect.
 */
final class StoreHealth {
  private static final long REMEMBERED_MILLIS = 30_000;

  /** A verdict may be this likely to be the store's doing, among all the nodes together. */
  private static final double DOUBT = 1e-5;

  private record Sample(Member node, long at, double mostMillis) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  void add(Member node, Write write, long now) {
    samples.add(new Sample(node, now, write.mostMillis()));
  }

  /** The node was at fault itself. */
  void forget(Member node) {
    samples.removeIf(sample -> sample.node.equals(node));
  }

  void tick(long now) {
    while (!samples.isEmpty() && now - samples.getFirst().at > REMEMBERED_MILLIS) {
      samples.remove();
    }
  }

  /** Whether chance could give one of so many nodes that many such writes in a row. */
  boolean explains(Member node, Write write, int inARow, int nodes) {
    List<Sample> others = samples.stream().filter(sample -> !sample.node.equals(node)).toList();
    long asBad = others.stream().filter(it -> 2 * it.mostMillis >= write.mostMillis()).count();
    return asBad > 0 && nodes * Math.pow((double) asBad / others.size(), inARow) > DOUBT;
  }

  /** Whether it has lately failed several nodes, or kept them waiting for a whole checkup. */
  boolean isAiling() {
    return samples.stream()
            .filter(sample -> Double.isInfinite(sample.mostMillis))
            .map(Sample::node)
            .distinct()
            .count()
        > 1;
  }
}
