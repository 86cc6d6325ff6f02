package dev.reprise.sql.compile.flow;

import java.util.Set;

/**
 * A key whose rows a later step or output needs in order.
 *
 * @param columns those of a step's columns that are known to be part of the key
 */
public record OrderNeed(Set<Integer> columns, Kind kind) {
  /** Which steps must keep the order. A window and a lookup do for every kind. */
  public enum Kind {
    /** No other must, since no result shows it. */
    SLIGHT,
    /** An output's, for which reading positions make up for the last shuffle. */
    OF_OUTPUT,
    /** Those whose rows only append. Updating rows settle their ties in another way. */
    IF_APPENDED,
    /** A top-N's by a time, which updating rows have too until a join or a total. */
    BY_TIME,
    ALWAYS
  }

  /** Whether an operator that gives results as its rows come must number those. */
  public boolean needsNumbers(boolean updates) {
    return kind == Kind.ALWAYS || kind == Kind.BY_TIME || (kind == Kind.IF_APPENDED && !updates);
  }
}
