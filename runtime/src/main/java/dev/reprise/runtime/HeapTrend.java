package dev.reprise.runtime;

/**
 * Tells a heap that is filling from one that holds a large, fixed table. Both cause {@link
 * Thrashing}, but the table's pipeline works.
 */
final class HeapTrend {
  /** For so many rounds, growth may be the end of a table's loading. */
  private static final int LOADING_ROUNDS = 2;

  /** And for so long, since a cache that has a bound grows just as a leak does until then. */
  private static final long LOADING_MILLIS = 15_000;

  /** That time is over once the room is less than this part of what is held. */
  private static final int LAST_ROOM = 32;

  /** What is in flight seldom makes so many new highs in a row. */
  private static final int MOST_RISES = 4;

  private static final long LONGEST_FREEZE_MILLIS = 60_000;

  private int rounds;
  private int rises;
  private long thrashedMillis;
  private long loaded;
  private long highest;
  private long frozenMillis;

  /**
   * Takes a round. A heap is hopeless once it has lost a quarter of the room that it had after
   * loading, or grows in round after round, or has left under a tenth of the time for a minute.
   */
  boolean isHopeless(long heldBytes, long roomBytes, long collectingMillis, long elapsedMillis) {
    frozenMillis = collectingMillis * 10 > elapsedMillis * 9 ? frozenMillis + elapsedMillis : 0;
    rises = heldBytes - highest > roomBytes / 100 ? rises + 1 : 0;
    highest = Math.max(highest, heldBytes);
    thrashedMillis += elapsedMillis;
    boolean mayLoad = thrashedMillis < LOADING_MILLIS && roomBytes > heldBytes / LAST_ROOM;
    if (++rounds <= LOADING_ROUNDS || mayLoad) {
      loaded = highest;
      return false;
    }
    return (heldBytes - loaded) * 3 > roomBytes
        || rises > MOST_RISES
        || frozenMillis > LONGEST_FREEZE_MILLIS;
  }
}
