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

  /** Whether Debezium's record of this operation retracts its row {@code before}. */
  public static boolean retracts(
      @Nullable String operation, @Nullable Object before, @Nullable Object after) {
    boolean retracts =
        switch (operation) {
          case "c", "r" -> false;
          case "u", "d" -> true;
          case null, default ->
              throw new IllegalArgumentException(
                  "Debezium's \"op\" must be c, r, u or d, not " + operation);
        };
    if (retracts && before == null) {
      throw new IllegalArgumentException(
          "Debezium's record lacks \"before\"; on PostgreSQL, give the table REPLICA IDENTITY"
              + " FULL");
    } else if (after == null && !"d".equals(operation)) {
      throw new IllegalArgumentException("Debezium's record lacks \"after\"");
    }
    return retracts;
  }
}
