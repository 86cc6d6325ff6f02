package dev.reprise.engine.values;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A place where records are handed to steps, and what the current call has done there. */
public final class Guard {
  /** How much is checked of the records. */
  public enum Check {
    /** HandedRecords are only counted, so that a call which starts again can skip them. */
    NONE,
    /** A record that is made again must come out the same. */
    REPEATS,
    /** The record is also needed afterwards, so the steps must leave it unchanged. */
    UNCHANGED
  }

  final int id;
  final Check check;
  private final @Nullable Guard above;

  /** The next records for this place, as a run that was then abandoned made them. */
  final Queue<Witness> spares = new ArrayDeque<>();

  /** The number of its latest delivery. */
  int delivery;

  /** Watches the record that the steps have now. */
  @Nullable Witness watching;

  /** What the record of the latest delivery must be like if it is made again. */
  @Nullable Witness expected;

  int finished;

  /** How many deliveries must have finished before spares are next collected. */
  int collectAt;

  Guard(int id, Check check, @Nullable Guard above) {
    this.id = id;
    this.check = check;
    this.above = above;
    reset();
  }

  /** Whether records come here through the steps behind the other. */
  boolean isBelow(Guard other) {
    return above != null && (above.equals(other) || above.isBelow(other));
  }

  void reset() {
    watching = null;
    expected = null;
    finished = 0;
    collectAt = 2;
    if (!spares.isEmpty()) {
      spares.clear();
    }
  }
}
