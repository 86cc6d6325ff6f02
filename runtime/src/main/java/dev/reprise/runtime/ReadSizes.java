package dev.reprise.runtime;

import dev.reprise.runtime.exchange.RecentWork;
import java.util.function.LongSupplier;

/**
 * Sizes a source's reads by the time that their records take, since a barrier passes only between
 * two. The connector's own time does not count, as smaller reads would only add to that.
 */
final class ReadSizes {
  private final RecentWork handled = new RecentWork();
  private final LongSupplier clock;
  private long markedAt;
  private boolean rested;
  private int bytes;
  private long bytesARecord = 1;
  private boolean begun;
  private int limit;

  ReadSizes(LongSupplier nanos) {
    this.clock = nanos;
    this.markedAt = nanos.getAsLong();
  }

  /** Says that there is nothing to read for now. What comes later may be slower. */
  void rest() {
    rested = true;
  }

  /** The most records that the next read may have, which is {@code first} until there were any. */
  int limit(int first) {
    if (rested) {
      rested = false;
      mark(0);
    }
    limit = begun ? handled.limit() : first;
    return limit;
  }

  /** Says that so many bytes are about to be handled, and guesses how many records they have. */
  int begin(int readBytes) {
    markedAt = clock.getAsLong();
    bytes = readBytes;
    return (int) Math.min(limit, Math.ceilDiv(bytes, bytesARecord));
  }

  /** {@code waitNanos} is as for {@link RecentWork#overlap}. */
  void end(long records, long waitNanos) {
    bytesARecord = records == 0 ? bytesARecord : Math.max(1, bytes / records);
    begun |= records > 0;
    handled.overlap(waitNanos);
    mark(records);
  }

  private void mark(long records) {
    long now = clock.getAsLong();
    handled.add(records, now - markedAt);
    markedAt = now;
  }
}
