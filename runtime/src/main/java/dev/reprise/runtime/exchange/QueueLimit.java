package dev.reprise.runtime.exchange;

import java.util.function.LongSupplier;

/**
 * What one node may have in flight to a consumer: the {@link RecentWork} that this did for it. A
 * barrier then waits about one horizon in each queue. Beyond the {@link Credit#window}, only a part
 * of that work counts, which bounds the memory that queues take.
 */
final class QueueLimit {
  /** About the {@link Credit#cost} of a small record. */
  private static final int RECORD_BYTES = 40;

  /** A few records may always wait, so that a task which is busy with timers blocks no trickle. */
  private static final int LEAST_BYTES = 192;

  private static final int PART_BEYOND_WINDOW = 4;
  private static final long LONGEST_HORIZON_NANOS = 1_000_000_000;

  /** Credit comes back late from a task that takes turns with hundreds. */
  private static final long HORIZON_NANOS_A_CHANNEL = 15_000_000;

  /** Links among many nodes tick slowly, and one of those nodes is always having a slow moment. */
  private static final long HORIZON_NANOS_A_NODE = 31_250_000;

  private final RecentWork taken;

  /** What was taken in the last horizon alone. */
  private final RecentWork justTaken;

  private final Caution caution;
  private final int channels;
  private final long horizon;
  private final LongSupplier clock;
  private double share;
  private int window = Integer.MAX_VALUE;
  private int mostBytes = Integer.MAX_VALUE;
  private long takenAt;

  /** One batch at a time is timed, until so much more has been granted. */
  private long awaited;

  private long sentAt;
  private long silenceNanos;

  /** One long silence may be a pause. */
  private long lastSilenceNanos;

  /** How long the last timed batch took to be granted. */
  private long tripNanos;

  private boolean atItsLeast;
  private long roundTripNanos;

  /** For the last queue of this one's chain, what any of its consumers has just taken. */
  private final LongSupplier takenAtTheEnd;

  private volatile long publishedJustTaken;

  /**
   * For a consumer that has so many channels, and that {@link #horizonNanos}.
   *
   * <p>A quick task takes at once all that the queues behind it have room for. If that earned it as
   * much again, queues would double at each step. So it counts for less, the more {@code queues}
   * lie in a row. A slow link would then take minutes to fill, so there it counts in full, as far
   * as {@code takenAtTheEnd} shows that the work gets done.
   */
  QueueLimit(
      int channels,
      long horizon,
      int queues,
      LongSupplier takenAtTheEnd,
      Caution caution,
      LongSupplier nanos) {
    this.horizon = horizon;
    this.taken = new RecentWork(horizon, queues);
    this.justTaken = new RecentWork(horizon, 1);
    this.takenAtTheEnd = takenAtTheEnd;
    this.caution = caution;
    this.channels = channels;
    this.share = 1.0 / channels;
    this.clock = nanos;
    this.takenAt = nanos.getAsLong();
  }

  /** For a consumer that has so many channels, whose operator is on so many nodes. */
  static long horizonNanos(int channels, int nodes) {
    return Math.max(
        Math.min(channels * HORIZON_NANOS_A_CHANNEL, LONGEST_HORIZON_NANOS),
        Math.clamp(
            nodes * HORIZON_NANOS_A_NODE,
            RecentWork.USUAL_HORIZON_NANOS,
            2 * LONGEST_HORIZON_NANOS));
  }

  /** Says that the node has so many of the consumer's channels, and sets its bounds. */
  void terms(int producers, int itsWindow, int itsMostBytes) {
    share = (double) producers / channels;
    window = itsWindow;
    mostBytes = Math.max(itsWindow, itsMostBytes);
  }

  /** Says that a batch has gone, with which so much is in flight. */
  void sent(long inFlight) {
    if (awaited <= 0) {
      awaited = inFlight;
      sentAt = clock.getAsLong();
      atItsLeast = inFlight <= 2 * LEAST_BYTES * share;
      lastSilenceNanos = Math.min(silenceNanos, 2 * LONGEST_HORIZON_NANOS);
      silenceNanos = 0;
    }
  }

  void taken(int cost) {
    long now = clock.getAsLong();
    silenceNanos = Math.max(silenceNanos, now - Math.max(sentAt, takenAt));
    if (awaited > 0 && cost >= awaited) {
      tripNanos = now - sentAt;
      // A short queue is silent for a round trip or for one record, and no batch beats the link.
      roundTripNanos =
          atItsLeast
              ? Math.min(silenceNanos, lastSilenceNanos)
              : Math.min(roundTripNanos, now - sentAt);
      taken.spanAtLeast(2 * roundTripNanos);
      justTaken.spanAtLeast(2 * roundTripNanos);
    }
    awaited -= cost;
    taken.add(cost, now - takenAt);
    justTaken.add(cost, now - takenAt);
    publishedJustTaken = justTaken.limit();
    takenAt = now;
  }

  void overlap(long waitNanos) {
    taken.overlap(waitNanos);
  }

  /** Any thread may ask, with no lock. */
  long justTaken() {
    return publishedJustTaken;
  }

  /** The cost that may be in flight after so many epochs, which is at least 1. */
  long bytes(long epochs) {
    long idleNanos = clock.getAsLong() - takenAt;
    long work = taken.limitAfter(idleNanos);
    if (taken.isStretched()) {
      work =
          Math.max(work, Math.min(justTaken.limitAfter(idleNanos), 2 * takenAtTheEnd.getAsLong()));
    }
    long most = 1 + (long) (share * RECORD_BYTES * caution.mostRecords(epochs));
    return Math.clamp(work, (long) (share * LEAST_BYTES), most);
  }

  /** Whether credit comes back so soon that the link, and no queue, may be what delays it. */
  boolean isPrompt() {
    long waited = awaited > 0 ? clock.getAsLong() - sentAt : 0;
    return Math.max(tripNanos, waited) < horizon / 2;
  }

  /** Whether the queue may have {@link SpareCredit} too, as nothing says that it is long. */
  boolean mayBorrow(long epochs) {
    return tripNanos <= horizon && caution.mostRecords(epochs) == Integer.MAX_VALUE;
  }

  /** The most that memory allows, for a queue that could be so many {@link #bytes} long. */
  long room(long bytes) {
    return Math.clamp(bytes / PART_BEYOND_WINDOW, window, mostBytes);
  }
}
