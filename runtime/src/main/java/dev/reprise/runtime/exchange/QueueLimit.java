package dev.reprise.runtime.exchange;

import java.util.function.LongSupplier;

/** Holds what one node has in flight to a consumer to the {@link RecentWork} that it did for it. */
final class QueueLimit {
  /** About the {@link Credit#cost} of a small record. */
  private static final int RECORD_BYTES = 40;

  /** A few records may always wait, so that a task which is busy with timers blocks no trickle. */
  private static final int LEAST_BYTES = 192;

  private static final long LONGEST_ROUND_TRIP_NANOS = 2_000_000_000;

  private final RecentWork taken;
  private final Caution caution;
  private final int channels;
  private double share;
  private final LongSupplier clock;
  private long takenAt;

  /** One batch at a time is timed, until so much more has been granted. */
  private long awaited;

  private long sentAt;
  private long silenceNanos;

  /** One long silence may be a pause. */
  private long lastSilenceNanos;

  private boolean atItsLeast;
  private long roundTripNanos;

  /**
   * For a node that has so many of the consumer's channels.
   *
   * <p>A quick task takes at once all that the queues behind it have room for. If that earned it as
   * much again, queues would double at each step. So it counts for less, the more {@code queues}
   * lie in a row.
   */
  QueueLimit(int producers, int channels, int queues, Caution caution, LongSupplier nanos) {
    // Credit comes back late from a task that takes turns with hundreds.
    this.taken =
        new RecentWork(
            Math.clamp(channels * 15_000_000L, RecentWork.USUAL_HORIZON_NANOS, 1_000_000_000),
            queues);
    this.caution = caution;
    this.channels = channels;
    this.share = (double) producers / channels;
    this.clock = nanos;
    this.takenAt = nanos.getAsLong();
  }

  /** Says that the node now has so many of the consumer's channels. */
  void shareAmong(int producers) {
    share = (double) producers / channels;
  }

  /** Says that a batch has gone, with which so much is in flight. */
  void sent(long inFlight) {
    if (awaited <= 0) {
      awaited = inFlight;
      sentAt = clock.getAsLong();
      atItsLeast = inFlight <= 2 * LEAST_BYTES * share;
      lastSilenceNanos = Math.min(silenceNanos, LONGEST_ROUND_TRIP_NANOS);
      silenceNanos = 0;
    }
  }

  void taken(int cost) {
    long now = clock.getAsLong();
    silenceNanos = Math.max(silenceNanos, now - Math.max(sentAt, takenAt));
    if (awaited > 0 && cost >= awaited) {
      // A short queue is silent for a round trip or for one record, and no batch beats the link.
      roundTripNanos =
          atItsLeast
              ? Math.min(silenceNanos, lastSilenceNanos)
              : Math.min(roundTripNanos, now - sentAt);
      taken.spanAtLeast(2 * roundTripNanos);
    }
    awaited -= cost;
    taken.add(cost, now - takenAt);
    takenAt = now;
  }

  void overlap(long waitNanos) {
    taken.overlap(waitNanos);
  }

  /** The cost that may be in flight after so many epochs, which is at least 1. */
  long bytes(long epochs) {
    long most = 1 + (long) (share * RECORD_BYTES * caution.mostRecords(epochs));
    long earned = taken.limitAfter(clock.getAsLong() - takenAt);
    return Math.clamp(earned, (long) (share * LEAST_BYTES), most);
  }
}
