package dev.reprise.runtime.exchange;

/**
 * The tasks of one attempt on one node. Calls never block, and those made by one thread arrive in
 * order. If one is lost, no later one may arrive, and the attempt must fail.
 */
public interface Peer {
  /** In place of a grant's watermark: timers are behind, so the sources must read no more. */
  long PAUSE = Long.MIN_VALUE + 1;

  /** Likewise: they have caught up. */
  long RESUME = Long.MIN_VALUE + 2;

  /** Queues a batch for a channel of a task. The producer's credit bounds what is queued. */
  void deliver(int task, int channel, Batch batch);

  /** Returns credit to a route of a task, with the watermark of its consumer's input. */
  void grant(int task, int route, int bytes, long consumerWatermark);
}
