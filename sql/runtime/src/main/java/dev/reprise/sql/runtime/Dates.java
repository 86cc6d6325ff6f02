package dev.reprise.sql.runtime;

import dev.reprise.api.internal.PlainJson;

/**
 * What travels with a row from one operator whose state expires to the next. Its times are those of
 * a clock that leaves out stops. A row that has none is dated by the first operator to keep it.
 *
 * @param written when the row that caused this one came to its first such operator
 * @param deadline when the row expires where it came from
 * @param former the deadline that a renewal replaces, which tells equal rows apart, or 0 if this is
 *     a change and no renewal
 */
@PlainJson
public record Dates(long written, long deadline, long former) {
  /** Renews the rows that equal this one, and have no dates. */
  public static final Dates REPEAT = new Dates(0, 0, -1);

  /** Whether the row was sent before, and only has later operators keep it for longer. */
  public boolean renews() {
    return former != 0;
  }
}
