package dev.reprise.history.flow;

import java.util.Arrays;

/** Numbers that wait for the records that they describe, first in and first out. */
final class LongQueue {
  private static final long[] NONE = {};

  private long[] all = NONE;
  private int first;
  private int end;

  void add(long number) {
    if (end == all.length) {
      all = Arrays.copyOf(all, 2 * end + 16);
    }
    all[end++] = number;
  }

  /** Takes so many, or as many as there are. */
  long[] take(int count) {
    int from = first;
    int to = Math.min(from + count, end);
    first = to;
    if (to == end) {
      first = 0;
      end = 0;
    }
    return from == to ? NONE : Arrays.copyOfRange(all, from, to);
  }
}
