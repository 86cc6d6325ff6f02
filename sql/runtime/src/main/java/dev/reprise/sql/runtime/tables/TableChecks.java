package dev.reprise.sql.runtime.tables;

import org.jspecify.annotations.Nullable;

/** Fails the records that a table's definition rules out. */
public final class TableChecks {
  private TableChecks() {}

  public static <T> T notNull(@Nullable T value, String complaint) {
    if (value == null) {
      throw new IllegalArgumentException(complaint);
    }
    return value;
  }

  /** {@code value} is text or bytes. */
  public static <T> @Nullable T noLonger(@Nullable T value, int length, String complaint) {
    if (value instanceof String text
        ? text.codePointCount(0, text.length()) > length
        : value instanceof byte[] bytes && bytes.length > length) {
      throw new IllegalArgumentException(complaint);
    }
    return value;
  }

  /** Fails if cutting a key's time has changed it, since two keys might then become one. */
  public static long keepsDigits(long read, long cut, String column) {
    if (read != cut) {
      throw new IllegalArgumentException(
          column
              + " has more digits of a second than its type, and is in the primary key; declare it"
              + " with more");
    }
    return cut;
  }

  /** Whether Debezium's record of this operation retracts its row {@code before}. */
  public static boolean retracts(
      @Nullable String operation, @Nullable Object before, @Nullable Object after) {
    String fault = fault(operation, before, after);
    if (fault != null) {
      throw new IllegalArgumentException("Debezium's record " + fault);
    }
    return "u".equals(operation) || "d".equals(operation);
  }

  /** Whether {@code ignore-parse-errors} passes over it. An update with no old row is sound. */
  public static boolean isCorrupt(
      @Nullable String operation, @Nullable Object before, @Nullable Object after) {
    return fault(operation, "u".equals(operation) ? after : before, after) != null;
  }

  /** What is wrong with Debezium's record, if anything is. */
  private static @Nullable String fault(
      @Nullable String operation, @Nullable Object before, @Nullable Object after) {
    if (operation == null || operation.length() != 1 || !"crud".contains(operation)) {
      return "must have c, r, u or d as its op, not " + operation;
    } else if (before == null && "ud".contains(operation)) {
      return "lacks its before; on PostgreSQL, give the table REPLICA IDENTITY FULL";
    }
    return after == null && !operation.equals("d") ? "lacks its after" : null;
  }
}
