package dev.reprise.sql.runtime.functions;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/** Converts between instants and the times on a zone's clocks. */
public final class Zones {
  private Zones() {}

  @SqlFunction("CAST(TIMESTAMP_LTZ) TIMESTAMP")
  public static long toLocal(long instant, ZoneRules zone) {
    Instant second = Instant.ofEpochSecond(Math.floorDiv(instant, Micros.SECOND));
    return instant + zone.getOffset(second).getTotalSeconds() * Micros.SECOND;
  }

  /** A time that the clocks skip or repeat is read with the offset from before they changed. */
  @SqlFunction("CAST(TIMESTAMP) TIMESTAMP_LTZ")
  public static long toInstant(long local, ZoneRules zone) {
    return local - zone.getOffset(Micros.toDateTime(local)).getTotalSeconds() * Micros.SECOND;
  }

  /** The last epoch millisecond at which the zone's clocks show a time before {@code local}. */
  public static long lastMillisBefore(long local, ZoneRules zone) {
    LocalDateTime last = Micros.toDateTime(local - Micros.MILLI);
    ZoneOffsetTransition change = zone.getTransition(last);
    if (change != null && change.isGap()) {
      return change.getInstant().toEpochMilli() - 1;
    }
    return last.toInstant(change == null ? zone.getOffset(last) : change.getOffsetAfter())
        .toEpochMilli();
  }
}
