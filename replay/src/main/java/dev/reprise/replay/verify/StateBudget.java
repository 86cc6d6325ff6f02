package dev.reprise.replay.verify;

import dev.reprise.state.Cell;

/**
 * Decides at which events a {@link Rerun} looks at a key's state. Each look copies all of it, which
 * for a long list can be afforded only a few times. Events go by their place in the run, from 0.
 */
public final class StateBudget {
  private static final long BYTES = 128 << 20;

  /** So small a state costs no more than its event, unless it is kept. */
  private static final long SMALL_BYTES = 16 << 10;

  private enum Spending {
    FREELY,
    FROM_THE_START,
    TOWARDS_THE_END
  }

  private final Spending spending;
  private final long last;
  private long next;
  private long spent;

  private StateBudget(Spending spending, long last) {
    this.spending = spending;
    this.last = last;
  }

  /** Looks at every event. */
  public static StateBudget unlimited() {
    return new StateBudget(Spending.FREELY, Long.MAX_VALUE);
  }

  /** Looks at none. */
  public static StateBudget none() {
    return new StateBudget(Spending.FREELY, -1);
  }

  /** Looks until large states have used the budget up. */
  public static StateBudget fromTheStart() {
    return new StateBudget(Spending.FROM_THE_START, Long.MAX_VALUE);
  }

  /** Looks at the event at {@code last}, and at as many just before it as can be kept in memory. */
  static StateBudget upTo(long last) {
    return new StateBudget(Spending.TOWARDS_THE_END, last);
  }

  boolean looksAt(long place) {
    return next <= place && place <= last;
  }

  void saw(long place, Cell cell) {
    long bytes = cell.value() == null ? 1 : 1 + cell.value().length;
    for (Cell.Part part : cell.parts()) {
      bytes += part.bytes().length;
    }
    if (spending == Spending.TOWARDS_THE_END) {
      next = Math.max(next, last - Math.max(1, BYTES / bytes));
    } else if (spending == Spending.FROM_THE_START && bytes > SMALL_BYTES) {
      spent += bytes;
      next = spent > BYTES ? Long.MAX_VALUE : next;
    }
  }

  /** Whether it passed over events because their states were too large. */
  boolean stintedAfter(long place) {
    return next > place;
  }
}
