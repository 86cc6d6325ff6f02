package dev.reprise.api.connect;

import java.io.IOException;

/**
 * A sink that takes an epoch in {@link Part#share shares}, each from the node that made it, side by
 * side. Each of those nodes has an instance, and so has the leader, which asks {@link #has} first
 * and says {@link #published} last. No share of an epoch is given before the epoch before it is
 * published.
 */
public interface ParallelSink extends Sink {
  /** Whether the whole epoch is known to be there, so that no share need be given. */
  default boolean has(Output output) throws IOException {
    return false;
  }

  /**
   * Returns once these parts, which are all those of one or more shares, are durable. As with
   * {@link Sink#publish}, a share may come again, to any node, even later than its successors and
   * while another node is publishing it too.
   */
  void publishShares(Output shares) throws IOException;

  /** Every share of the epoch is durable. */
  default void published(Output output) throws IOException {}

  /** All the steps in one place, as for a test. Reprise does not call it. */
  @Override
  default void publish(Output output) throws IOException {
    if (!has(output)) {
      publishShares(output);
      published(output);
    }
  }
}
