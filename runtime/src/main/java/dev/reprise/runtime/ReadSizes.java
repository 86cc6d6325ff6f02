package dev.reprise.runtime;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageFrame;
import dev.reprise.data.record.SourceLines;
import dev.reprise.runtime.exchange.RecentWork;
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

  private static final int SAMPLED_RECORDS = 16;
  private static final long SLOW_NANOS = 2_000_000_000;

  private final RecentWork handled = new RecentWork();
  private final LongSupplier clock;
  private long markedAt;
  private boolean rested;
  private boolean begun;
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
    return !timed ? Integer.MAX_VALUE : begun ? inRounds(handled.limit(), first) : first;
  }

  private static int inRounds(int records, int round) {
    return records < round ? records : records - records % round;
  }

  /** Says that a read is about to be handled. */
  void begin() {
    markedAt = clock.getAsLong();
  }

  /** About how many records a read has, by its first few. Counting them all would cost a pass. */
  static int recordsIn(Bytes read) {
    boolean framed = MessageFrame.startsAt(read.array(), read.from(), read.to());
    var frame = new MessageFrame();
    var lines = new SourceLines(read);
    int at = read.from();
    int sampled = 0;
    for (; sampled < SAMPLED_RECORDS && at < read.to(); sampled++) {
      if (framed) {
        frame.moveTo(read.array(), at);
        at = frame.end();
      } else {
        at = lines.next().to();
      }
    }
    return sampled == 0 ? 0 : (int) ((long) sampled * read.length() / (at - read.from()));
  }

  /** {@code waitNanos} is as for {@link RecentWork#overlap}. */
  void end(long records, long waitNanos) {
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
