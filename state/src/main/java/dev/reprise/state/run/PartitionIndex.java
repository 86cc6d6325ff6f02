package dev.reprise.state.run;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;

/** Reads a partition's index where it lies. See {@link RunFormat}. */
final class PartitionIndex {
  private PartitionIndex() {}

  /** Checks an index, so that the other methods can trust it. */
  static byte[] verify(byte[] index, long offsetInRun, long cellBytes) {
    RunFormat.verify(index, 0, index.length, offsetInRun);
    if (index.length < 4 + RunFormat.CHECK_BYTES
        || blocks(index) < 1
        || blocks(index) > (index.length - 16) / RunFormat.INDEX_ROW_BYTES
        || distance(index, 0) != cellBytes) {
      throw new Malformed("the index at byte " + offsetInRun + " does not fit its partition");
    }
    for (int block = 0; block < blocks(index); block++) {
      if (distance(index, block) <= distance(index, block + 1)) {
        throw new Malformed("the index at byte " + offsetInRun + " is out of order");
      }
    }
    return index;
  }

  static int blocks(byte[] index) {
    return LittleEndian.getInt(index, 0);
  }

  static boolean mayHold(byte[] index, long hash) {
    int at = filterStart(index) + 8 * RunFormat.filterWord(hash, filterWords(index));
    return RunFormat.passes(LittleEndian.getLong(index, at), hash);
  }

  static int filterStart(byte[] index) {
    return 4 + blocks(index) * RunFormat.INDEX_ROW_BYTES;
  }

  static int filterWords(byte[] index) {
    return (index.length - RunFormat.CHECK_BYTES - filterStart(index)) >> 3;
  }

  /** The last block that starts at or before the hash, or else the first, sought from a guess. */
  static int blockOf(byte[] index, long hash, int guess) {
    int block = guess;
    while (block > 0 && Long.compareUnsigned(firstHash(index, block), hash) > 0) {
      block--;
    }
    while (block + 1 < blocks(index)
        && Long.compareUnsigned(firstHash(index, block + 1), hash) <= 0) {
      block++;
    }
    return block;
  }

  /** About which block is so far through the hashes. Blocks of small cells are evenly spaced. */
  static int guess(byte[] index, float fraction) {
    return Math.min((int) (fraction * blocks(index)), blocks(index) - 1);
  }

  static long firstHash(byte[] index, int block) {
    return LittleEndian.getLong(index, 4 + block * RunFormat.INDEX_ROW_BYTES);
  }

  /** How far before the index a block starts, and the one before it ends. */
  static int distance(byte[] index, int block) {
    return block == blocks(index)
        ? 0
        : LittleEndian.getInt(index, 12 + block * RunFormat.INDEX_ROW_BYTES);
  }
}
