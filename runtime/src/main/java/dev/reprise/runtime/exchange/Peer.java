package dev.reprise.runtime.exchange;

import org.jspecify.annotations.Nullable;

/**
 * The tasks of one attempt on one node. Calls never block, and arrive in the order that they were
 * made. If one is lost, no later one may arrive, and the attempt must fail.
 *
 * <p>Shuffles are numbered by {@link Shuffle#of}, and their producers and consumers by index.
 */
public interface Peer {
  /** In place of a grant's watermark: timers are behind, so the sources must read no more. */
  long PAUSE = Long.MIN_VALUE + 1;

  /** Likewise: they have caught up. */
  long RESUME = Long.MIN_VALUE + 2;

  /**
   * Likewise: the grant's bytes are no credit, but the milliseconds for {@link RecentWork#overlap}.
   */
  long OVERLAP = Long.MIN_VALUE + 3;

  /** Likewise: they are the percentage of the consumer's time that its records are to blame for. */
  long OWN_SHARE = Long.MIN_VALUE + 4;

  /** Drops all that it is given. */
  Peer NOWHERE =
      new Peer() {
        @Override
        public void deliver(int task, int channel, Batch batch) {}

        @Override
        public void announce(
            int shuffle, int producer, long watermark, @Nullable Barrier barrier) {}

        @Override
        public void grant(int shuffle, int consumer, int bytes, long consumerWatermark) {}

        @Override
        public void handOver(int task, Handover handover) {}

        @Override
        public void note(SourceNote note) {}

        @Override
        public void stopped(int seat, long millis) {}
      };

  /** Queues a batch for a channel of a task. Credit bounds what is queued. */
  void deliver(int task, int channel, Batch batch);

  /**
   * Tells all the node's consumers a producer's watermark or {@link Idleness}.
   *
   * @param barrier ends the producer's epoch after that, or null
   */
  void announce(int shuffle, int producer, long watermark, @Nullable Barrier barrier);

  /** Returns credit to all the node's producers, with the watermark of the consumer's input. */
  void grant(int shuffle, int consumer, int bytes, long consumerWatermark);

  /**
   * Says that a producer is stopped for credit which may only be waiting on the link. For a moment,
   * neither end then waits for fuller packets. It changes nothing but when calls arrive.
   */
  default void hurry() {}

  /** Gives the node what a task that is moving there knows beyond its snapshot. */
  default void handOver(int task, Handover handover) {
    throw new UnsupportedOperationException("no task can move here");
  }

  /**
   * Says that the node in a seat is running, and that the clock which leaves out stops is at least
   * so far behind the wall clock.
   */
  default void stopped(int seat, long millis) {
    throw new UnsupportedOperationException("no state expires here");
  }

  /** Tells the node how far a source's move has got. */
  default void note(SourceNote note) {
    throw new UnsupportedOperationException("no task can move here");
  }
}
