package dev.reprise.engine.values;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The deliveries of one call, numbered in the order that they began, and how each ended. */
final class HandedRecords {
  private static final int FIRST_ROOM = 16;
  private static final int UNFINISHED = 0;

  private int[] guards = new int[FIRST_ROOM];
  private int[] following = new int[FIRST_ROOM];
  private int[] tapeStarts = new int[FIRST_ROOM];
  private int[] tapePositions = new int[FIRST_ROOM];
  private final Map<Integer, Throwable> failures = new HashMap<>();
  private int count;

  int count() {
    return count;
  }

  void begin(Guard guard, int tapePosition) {
    if (count == guards.length) {
      guards = Arrays.copyOf(guards, 2 * count);
      following = Arrays.copyOf(following, 2 * count);
      tapeStarts = Arrays.copyOf(tapeStarts, 2 * count);
      tapePositions = Arrays.copyOf(tapePositions, 2 * count);
    }
    guards[count] = guard.id;
    tapeStarts[count] = tapePosition;
    following[count++] = UNFINISHED;
  }

  void finish(int delivery, int tapePosition) {
    following[delivery] = count;
    tapePositions[delivery] = tapePosition;
  }

  void noteFailure(int delivery, Throwable failure) {
    failures.put(delivery, failure);
  }

  boolean wasAt(int delivery, Guard guard) {
    return guards[delivery] == guard.id;
  }

  boolean isFinished(int delivery) {
    return following[delivery] != UNFINISHED;
  }

  /** The number of the first delivery that began after this one had ended. */
  int following(int delivery) {
    return following[delivery];
  }

  int tapePositionBefore(int delivery) {
    return tapeStarts[delivery];
  }

  int tapePositionAfter(int delivery) {
    return tapePositions[delivery];
  }

  /** Throws what the delivery's steps threw, if anything, which in Kotlin may be checked. */
  @SuppressWarnings("unchecked")
  <E extends Throwable> void repeatFailure(int delivery) throws E {
    Throwable failure = failures.isEmpty() ? null : failures.get(delivery);
    if (failure != null) {
      throw (E) failure;
    }
  }

  void clear() {
    count = 0;
    failures.clear();
  }
}
