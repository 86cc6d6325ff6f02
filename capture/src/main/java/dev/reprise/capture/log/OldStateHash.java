package dev.reprise.capture.log;

import dev.reprise.data.bytes.LittleEndian;

/** The {@link StateHash} of formats 1 and 2, by which their logs and bundles are replayed. */
final class OldStateHash {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private OldStateHash() {}

  static long ofValue(byte[] array, int from, int to) {
    long sum = to - from + 1L;
    int at = from;
    for (; to - at > 8; at += 8) {
      sum = Long.rotateLeft((sum ^ LittleEndian.getLong(array, at)) * GOLDEN, 29);
    }
    return (sum ^ LittleEndian.getPartialLong(array, at, to - at)) * GOLDEN;
  }

  static long ofState(long keyHash, long valueHash, long wake) {
    long mixed = (valueHash ^ keyHash) * 0xBF58476D1CE4E5B9L + wake;
    return (mixed ^ (mixed >>> 31)) * 0x94D049BB133111EBL;
  }

  static long digest(long before, long stateHash) {
    return before * GOLDEN + stateHash;
  }
}
