package dev.reprise.runtime;

import dev.reprise.runtime.exchange.RecentWork;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Sizes a source's reads by the time that their records take, since a barrier passes only between
 * two. The connector's own time does not count, as smaller reads would only add to that.
 *
 * <p>Out of order, the watermark rises between batches, so sizes that go by time would let chance
 * choose which records are late. Where that could be, reads are whole until one proves slow. If one
 * is too slow to wait for, that is {@link Swamping}.
 */
final class ReadSizes {
  /** About one read. */
  static final int SMALL_BYTES = 64 << 10;

  static final int SMALL_RECORDS = 1024;

  private static final long SLOW_NANOS = 2_000_000_000;

  private final RecentWork handled = new RecentWork();
  private final LongSupplier clock;
  private long markedAt;
  private boolean rested;
  private int bytes;
  private long bytesARecord = 1;
  private boolean begun;
  private int limit;
  private boolean timed;

  ReadSizes(LongSupplier nanos) {
    this.clock = nanos;
    this.markedAt = nanos.getAsLong();
  }

  /** Whether time limits the task's reads and batches. */
  boolean areTimed() {
    return timed;
  }

  void beginTiming() {
    timed = true;
  }

  /** Says that there is nothing to read for now. What comes later may be slower. */
  void rest() {
    rested = true;
  }

  /**
   * The most records that the next read may have, which is {@code first} until there were any. So
   * many wait for their lookups together, so a longer read has whole rounds of them.
   */
  int limit(int first) {
    if (rested) {
      rested = false;
      mark(0);
    }
    limit = !timed ? Integer.MAX_VALUE : begun ? inRounds(handled.limit(), first) : first;
    return limit;
  }

  private static int inRounds(int records, int round) {
    return records < round ? records : records - records % round;
  }

  /** Says that so many bytes are about to be handled, and guesses how many records they have. */
  int begin(int readBytes, IntSupplier count) {
    markedAt = clock.getAsLong();
    bytes = readBytes;
    return timed ? (int) Math.min(limit, Math.ceilDiv(bytes, bytesARecord)) : count.getAsInt();
  }

  /** {@code waitNanos} is as for {@link RecentWork#overlap}. */
  void end(long records, long waitNanos) {
    bytesARecord = records == 0 ? bytesARecord : Math.max(1, bytes / records);
    handled.overlap(waitNanos);
    if (timed) {
      begun |= records > 0;
      mark(records);
    } else {
      timed = clock.getAsLong() - markedAt > SLOW_NANOS;
    }
  }

  private void mark(long records) {
    long now = clock.getAsLong();
    handled.add(records, now - markedAt);
    markedAt = now;
  }
}
