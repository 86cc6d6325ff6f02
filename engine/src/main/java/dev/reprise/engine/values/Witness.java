package dev.reprise.engine.values;

import org.jspecify.annotations.Nullable;

/**
 * Notes what a value holds, so as to prove later that nothing has changed it. A change, a race with
 * another thread, a class that it can't read and a spent budget all leave it with no proof.
 *
 * @param notes null if it has a snapshot, or could not read all of the value
 * @param snapshot the value as it was, if it is flat
 */
record Witness(
    PartReaders readers,
    @Nullable Object value,
    @Nullable Notes notes,
    @Nullable Snapshot snapshot) {
  record Snapshot(FlatReader reader, Object copy) {}

  static Witness of(PartReaders readers, @Nullable Object value, long budget) {
    return value != null && readers.of(value) instanceof FlatReader flat
        ? new Witness(readers, value, null, new Snapshot(flat, flat.snapshot(value)))
        : of(readers, value, budget, false);
  }

  private static Witness of(
      PartReaders readers, @Nullable Object value, long budget, boolean eachOnce) {
    try {
      return new Witness(readers, value, Notes.of(readers, value, budget, eachOnce), null);
    } catch (RuntimeException e) {
      return e instanceof Notes.Incomplete it && it.spent && !eachOnce
          ? of(readers, value, budget, true)
          : new Witness(readers, value, null, null);
    }
  }

  boolean isComplete() {
    return notes != null || snapshot != null;
  }

  /** As {@link Notes#steps}. */
  long steps() {
    return notes == null ? 0 : notes.steps();
  }

  /** It may be asked only once. */
  boolean provesUnchanged() {
    if (snapshot != null && value != null) {
      return snapshot.reader.matches(value, snapshot.copy);
    }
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
  @SuppressWarnings(
      "ReferenceEquality") // An object that both makings hold is one that the code keeps.
  boolean contradicts(@Nullable Object other) {
    return value != other
        && new TwoMakings(readers, notes).differ(snapshot == null ? value : snapshot.copy, other);
  }
}
