package dev.reprise.history.lines;

import java.io.IOException;
import java.util.List;

/**
 * Finds the lines with no key that are withdrawn in one place and added in another, as when a timer
 * fires an epoch sooner. They need no correction. The work goes by hashes, in slices that fit in
 * memory.
 */
final class MovedLines {
  private static final int BYTES_A_LINE = 96;

  private final long[] highs;
  private final long[] lows;

  /**
   * For each line, how often it is withdrawn, and how many additions have been set against that.
   */
  private final int[] withdrawn;

  private final int[] matched;
  private long moved;

  private MovedLines(long lines) {
    int slots = Integer.highestOneBit((int) Math.max(1024, lines) * 3);
    this.highs = new long[slots];
    this.lows = new long[slots];
    this.withdrawn = new int[slots];
    this.matched = new int[slots];
  }

  /** Marks those lines in {@code all}, and returns how many they are. */
  static long mark(List<ChangedLines> all, long memoryBytes) throws IOException {
    long withdrawn = all.stream().mapToLong(it -> it.withdrawn).sum();
    if (withdrawn == 0 || all.stream().allMatch(it -> it.added == 0)) {
      return 0;
    }
    long slices = Math.ceilDiv(withdrawn, Math.min(1 << 28, memoryBytes / BYTES_A_LINE));
    long moved = 0;
    for (long slice = 0; slice < slices; slice++) {
      moved += new MovedLines(withdrawn / slices).mark(all, slice, slices);
    }
    return moved;
  }

  private long mark(List<ChangedLines> all, long slice, long slices) throws IOException {
    for (ChangedLines some : all) {
      some.forEachHash((_, isWithdrawn, high, low) -> {
        if (isWithdrawn && Math.floorMod(high, slices) == slice) {
          int slot = find(high, low);
          highs[slot] = high;
          lows[slot] = low;
          withdrawn[slot]++;
        }
      });
    }
    for (ChangedLines some : all) {
      some.forEachHash((change, isWithdrawn, high, low) -> {
        int slot = isWithdrawn ? -1 : find(high, low);
        if (slot >= 0 && matched[slot] < withdrawn[slot]) {
          matched[slot]++;
          moved++;
          some.publishedAfterAll.set(change);
        }
      });
    }
    for (ChangedLines some : moved == 0 ? List.<ChangedLines>of() : all) {
      some.forEachHash((change, isWithdrawn, high, low) -> {
        int slot = isWithdrawn ? find(high, low) : -1;
        if (slot >= 0 && matched[slot] > 0) {
          matched[slot]--;
          some.keptAfterAll.set(change);
        }
      });
    }
    return moved;
  }

  /** The line's slot, or the empty one that it would take. */
  private int find(long high, long low) {
    int slot = (int) low & (highs.length - 1);
    while (withdrawn[slot] > 0 && (highs[slot] != high || lows[slot] != low)) {
      slot = (slot + 1) & (highs.length - 1);
    }
    return slot;
  }
}
