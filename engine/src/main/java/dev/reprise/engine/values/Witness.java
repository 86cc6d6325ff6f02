package dev.reprise.engine.values;

import org.jspecify.annotations.Nullable;

/**
 * Notes what a value holds, so as to prove later that nothing has changed it. A change, a race with
 * another thread, a class that it can't read and a spent budget all leave it with no proof.
 *
 * @param notes null if it could not read all of the value
 */
record Witness(@Nullable Object value, @Nullable Notes notes) {
  static Witness of(@Nullable Object value, long budget) {
    return of(value, budget, false);
  }

  private static Witness of(@Nullable Object value, long budget, boolean eachOnce) {
    try {
      return new Witness(value, Notes.of(value, budget, eachOnce));
    } catch (RuntimeException e) {
      return e instanceof Notes.Incomplete it && it.spent && !eachOnce
          ? of(value, budget, true)
          : new Witness(value, null);
    }
  }

  boolean isComplete() {
    return notes != null;
  }

  /** It may be asked only once. */
  boolean provesUnchanged() {
    if (notes == null || notes.isEmpty()) {
      return notes != null;
    }
    try {
      return notes.stillHold();
    } catch (RuntimeException _) {
      return false;
    }
  }

  /**
   * Whether another making of the value plainly differs from it as it was. An incomplete witness
   * reads the value as it is now, so no step may have had it.
   */
  boolean contradicts(@Nullable Object other) {
    return new TwoMakings(notes).differ(value, other);
  }
}
