package dev.reprise.engine.task;

import java.time.Duration;
import java.time.Instant;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses an event time that can't be right. A watermark never falls, so one such record would make
 * every later one late, for good.
 */
final class FutureTimes {
  /** A time is looked at only if it is this far beyond the highest of its partition. */
  static final long LEAP = Duration.ofDays(1).toMillis();

  /** For an input's first records, and for made-up data that lies in the future as a whole. */
  private static final long LONG_LEAP = Duration.ofDays(5 * 365).toMillis();

  /** Made-up data's late records may have any time, but those of a real input are not so old. */
  private static final long RECENT = Duration.ofDays(365).toMillis();

  private static final long YEAR_10000 = Instant.parse("+10000-01-01T00:00:00Z").toEpochMilli();

  private static final Pattern REFUSAL =
      Pattern.compile("the event time (\\d{1,18}) is in the future");

  /** A replay of a whole epoch or a slice refuses only what production would have at any time. */
  LongSupplier clock = () -> YEAR_10000;

  boolean live;

  /** {@code highest} is of the records that this one follows, or {@link Long#MIN_VALUE}. */
  void check(long time, long highest) {
    long now = clock.getAsLong();
    boolean followsTheClock = highest != Long.MIN_VALUE && highest <= now + LEAP;
    if (time > (followsTheClock ? now + LEAP : Math.max(now, highest) + LONG_LEAP)) {
      throw refusal(time);
    }
  }

  /** Whether production's clock puts a time in the future. In a replay, none is. */
  boolean isAhead(long time) {
    return live && time > clock.getAsLong() + LEAP;
  }

  /**
   * A time in the future that follows no other is let in, as made-up data's must be. This says
   * whether a record that is late by far then shows the input to be a real one.
   */
  boolean showsWrong(long time, long watermark) {
    return isAhead(watermark) && !isAhead(time) && time > clock.getAsLong() - RECENT;
  }

  /** The record that would be late is not at fault. */
  static IllegalStateException madeLate(long time, long watermark, String input, String partition) {
    return new IllegalStateException(
        "an earlier record has moved the watermark that '%s' feeds to %s, which is in the future, so the records of %s from %s on would be late. Mend or remove that record, or have the code give it another time, and go back to before it with `reprise upgrade --from-epoch`, or submit the pipeline anew. If the times are meant, call allowFutureTimes() on their input"
            .formatted(
                input, Instant.ofEpochMilli(watermark), partition, Instant.ofEpochMilli(time)));
  }

  /** The time that a crash's exception refused, or {@link Long#MIN_VALUE} if it is no refusal. */
  static long refusedIn(String exception) {
    Matcher refusal = REFUSAL.matcher(exception);
    return refusal.find() ? Long.parseLong(refusal.group(1)) : Long.MIN_VALUE;
  }

  static IllegalArgumentException refusal(long time) {
    return new IllegalArgumentException(
        "the event time %d is in the future, at %s, and would make the records after it late. Give it in epoch milliseconds, set the record aside with `reprise dead-letter`, or call allowFutureTimes() on the input"
            .formatted(time, Instant.ofEpochMilli(time)));
  }
}
