package dev.reprise.connect.sink;

import java.util.Arrays;

/** The keys of an epoch that are spellings of one row, in 12 bytes for each. */
final class SpeltRows {
  static final SpeltRows NONE = new SpeltRows(new long[0], new int[0], 0);

  /** The rows are numbered from 0, in no fixed order. */
  final int count;

  private final long[] keys;
  private final int[] rows;

  /** Takes the hash of each key, and in the same order the number of its row. */
  SpeltRows(long[] unsorted, int[] theirRows, int count) {
    this.count = count;
    keys = unsorted.clone();
    Arrays.sort(keys);
    rows = new int[keys.length];
    for (int i = 0; i < unsorted.length; i++) {
      rows[Arrays.binarySearch(keys, unsorted[i])] = theirRows[i];
    }
  }

  /** Negative if the key is its row's only spelling. */
  int rowOf(long key) {
    int at = Arrays.binarySearch(keys, key);
    return at < 0 ? -1 : rows[at];
  }
}
