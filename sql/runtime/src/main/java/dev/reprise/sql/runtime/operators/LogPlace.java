package dev.reprise.sql.runtime.operators;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a change lay in its database's log, which orders one key's changes if no time does. */
public final class LogPlace {
  private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");
  private static final Pattern BINLOG = Pattern.compile(".*\\.(\\d{1,9})");

  private LogPlace() {}

  /**
   * A number that grows with PostgreSQL's {@code lsn}, or with MySQL's {@code file} and {@code
   * pos}. It is null for others, and for a snapshot's row, whose place is that of no change to it.
   */
  public static @Nullable Long of(
      @Nullable String operation,
      @Nullable String lsn,
      @Nullable String file,
      @Nullable String pos) {
    if ("r".equals(operation)) {
      return null;
    } else if (lsn != null && NUMBER.matcher(lsn).matches()) {
      return Long.valueOf(lsn);
    } else if (file == null || pos == null || !NUMBER.matcher(pos).matches()) {
      return null;
    }
    Matcher binlog = BINLOG.matcher(file);
    return binlog.matches()
        ? Long.valueOf((Long.parseLong(binlog.group(1)) << 32) + Long.parseLong(pos))
        : null;
  }

  /** Whether one change of a key is known to precede another, by their times or else places. */
  static boolean isBefore(
      @Nullable Long time,
      @Nullable Long place,
      @Nullable Long otherTime,
      @Nullable Long otherPlace) {
    if (time != null && otherTime != null && time > 0 && otherTime > 0 && !time.equals(otherTime)) {
      return time < otherTime;
    }
    return place != null && otherPlace != null && place < otherPlace;
  }
}
