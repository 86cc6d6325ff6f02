package dev.reprise.engine.values;

import java.util.ArrayDeque;
import java.util.List;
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
  final @Nullable Guard above;

  /** The next records for this place, as a run that was then abandoned made them. */
  final Queue<Witness> spares = new ArrayDeque<>();

  /** The number of its latest delivery. */
  int delivery;

  /** Watches the record that the steps have now. */
  @Nullable Witness watching;

  /** What the record of the latest delivery must be like if it is made again. */
  @Nullable Witness expected;

  int finished;

  /** The stretch of the tape that its last finished delivery read. */
  int readFrom;

  int readTo;

  /** The random values that spares were made to expect of its steps, if those were skipped. */
  @Nullable List<Object> expectedDraws;

  /** Whether its steps have left a record in doubt. */
  boolean doubted;

  /** How many spares of the last collection the steps have had. */
  int served;

  /** Whether a run that collects for a lower place has taken some, which leaves a gap. */
  boolean lentSpares;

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

  /** Spares are collected ever more rarely, unless the last ones saved more than their run. */
  boolean wantsSpares() {
    return spares.isEmpty() && (finished >= collectAt || served > 1);
  }

  /** Takes the next spare, and returns it if it can stand in for the record. */
  @Nullable Witness takeSpareFor(@Nullable Object record) {
    Witness spare = spares.poll();
    return spare != null && spare.provesUnchanged() && !spare.contradicts(record) ? spare : null;
  }

  /** Leaves it with no spares, and free to collect more at once. */
  void dropSpares() {
    spares.clear();
    lentSpares = false;
    served = collectAt = 0;
  }

  void reset() {
    watching = null;
    expected = null;
    expectedDraws = null;
    doubted = lentSpares = false;
    finished = served = readFrom = readTo = 0;
    collectAt = 2;
    if (!spares.isEmpty()) {
      spares.clear();
    }
  }
}
