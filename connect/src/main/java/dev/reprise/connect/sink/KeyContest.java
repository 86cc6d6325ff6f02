package dev.reprise.connect.sink;

import dev.reprise.engine.output.ReadingOrder;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides the keys that several tasks wrote in one epoch. Each task's last row for a key competes,
 * and the one with the highest reading position wins, but of two timers' rows the later timer's. Of
 * equals, the later task's wins.
 *
 * <p>Its memory is bounded. If the keys don't fit, it goes through the rows again for each range of
 * their hashes.
 */
public final class KeyContest {
  /** An epoch's rows, which must be the same at each call. */
  public interface Entrants {
    /** Gives them writer by writer, in the order in which a sink would get those. */
    void giveTo(Taker taker) throws IOException;
  }

  public interface Taker {
    /**
     * Takes one row that a task wrote.
     *
     * @param writer a number for the task, from 0
     * @param turn higher for a row that the task wrote later
     * @param key a hash of 64 bits
     * @param timer the time of the timer that wrote it, or {@link ReadingOrder#NO_TIMER}
     */
    void row(int writer, int turn, long key, long position, long timer);
  }

  // A slot of the table. A row is its writer plus one, and then its turn, so 0 is none.
  private static final int KEY = 0;
  private static final int LAST = 1;
  private static final int LAST_POSITION = 2;
  private static final int LAST_TIMER = 3;
  private static final int BEST = 4;
  private static final int BEST_POSITION = 5;
  private static final int BEST_TIMER = 6;
  private static final int WIDTH = 7;

  private static final int FIRST_SLOTS = 64;
  private static final int SPLIT_BITS = 2;

  private final Entrants entrants;
  private final long mostSlots;
  private final Map<Integer, BitSet> overtakers = new HashMap<>();
  private boolean contested;

  /** Each key has the last row of its latest writer, and the best of the earlier writers'. */
  private long[] table = {};

  private int keys;
  private boolean overflowed;

  private KeyContest(Entrants entrants, long mostSlots) {
    this.entrants = entrants;
    this.mostSlots = mostSlots;
  }

  public static KeyContest among(Entrants entrants) throws IOException {
    long bytes = Math.min(Runtime.getRuntime().maxMemory() / 8, 1 << 30);
    return among(entrants, bytes / (WIDTH * Long.BYTES));
  }

  static KeyContest among(Entrants entrants, long mostSlots) throws IOException {
    var contest = new KeyContest(entrants, mostSlots);
    contest.decide(0, 0);
    contest.table = new long[0];
    return contest;
  }

  /** Whether any key had several writers. */
  public boolean isContested() {
    return contested;
  }

  /** Whether a row has won although a later writer has its key too. */
  public boolean overtakes(int writer, int turn) {
    BitSet turns = overtakers.get(writer);
    return turns != null && turns.get(turn);
  }

  /** Whether any of a writer's rows {@link #overtakes}. */
  public boolean hasOvertakers(int writer) {
    return overtakers.containsKey(writer);
  }

  /** Decides the keys whose highest {@code bits} bits are those of {@code range}. */
  private void decide(long range, int bits) throws IOException {
    long mask = ~(-1L >>> bits);
    table = new long[FIRST_SLOTS * WIDTH];
    keys = 0;
    overflowed = false;
    entrants.giveTo((writer, turn, key, position, timer) -> {
      if ((key & mask) == range && !overflowed) {
        enter(key, (writer + 1L) << Integer.SIZE | turn, position, timer);
      }
    });
    if (overflowed) {
      for (long part = 0; part < 1 << SPLIT_BITS; part++) {
        decide(range | part << (Long.SIZE - bits - SPLIT_BITS), bits + SPLIT_BITS);
      }
      return;
    }
    for (int at = 0; at < table.length; at += WIDTH) {
      contested |= table[at + BEST] != 0;
      if (isBeaten(at)) {
        long row = table[at + BEST];
        overtakers.computeIfAbsent(writerOf(row), _ -> new BitSet()).set((int) row);
      }
    }
  }

  private void enter(long key, long row, long position, long timer) {
    int at = find(key);
    long last = table[at + LAST];
    if (last != 0 && writerOf(last) != writerOf(row) && !isBeaten(at)) {
      table[at + BEST] = last;
      table[at + BEST_POSITION] = table[at + LAST_POSITION];
      table[at + BEST_TIMER] = table[at + LAST_TIMER];
    }
    if (row > last) {
      table[at + KEY] = key;
      table[at + LAST] = row;
      table[at + LAST_POSITION] = position;
      table[at + LAST_TIMER] = timer;
    }
    if (last == 0 && ++keys > table.length / WIDTH / 4 * 3) {
      grow();
    }
  }

  private boolean isBeaten(int at) {
    long best = table[at + BEST_TIMER];
    long last = table[at + LAST_TIMER];
    boolean byTime = best != last && best != ReadingOrder.NO_TIMER && last != ReadingOrder.NO_TIMER;
    return table[at + BEST] != 0
        && (byTime ? best > last : table[at + BEST_POSITION] > table[at + LAST_POSITION]);
  }

  private static int writerOf(long row) {
    return (int) (row >>> Integer.SIZE) - 1;
  }

  private int find(long key) {
    int mask = table.length / WIDTH - 1;
    int slot = (int) key & mask;
    while (table[slot * WIDTH + LAST] != 0 && table[slot * WIDTH + KEY] != key) {
      slot = (slot + 1) & mask;
    }
    return slot * WIDTH;
  }

  private void grow() {
    long[] old = table;
    overflowed = 2L * old.length / WIDTH > mostSlots;
    if (!overflowed) {
      table = new long[2 * old.length];
      for (int at = 0; at < old.length; at += WIDTH) {
        if (old[at + LAST] != 0) {
          System.arraycopy(old, at, table, find(old[at + KEY]), WIDTH);
        }
      }
    }
  }
}
