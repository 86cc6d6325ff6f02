package dev.reprise.engine.operator;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;

/**
 * Hashes of the state that events leave. Logs hold them, so they can never change. They are cheaper
 * than a key's hash: they need only tell values apart, not spread them evenly.
 */
final class Fingerprints {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private Fingerprints() {}

  static long ofState(long keyHash, long valueHash, long wake) {
    long mixed = (valueHash ^ keyHash) * 0xBF58476D1CE4E5B9L + wake;
    return (mixed ^ (mixed >>> 31)) * 0x94D049BB133111EBL;
  }

  static long ofValue(byte[] array, int from, int to) {
    int length = to - from;
    if (!Unchecked.hasFewWords(array, from, length)) {
      return ofAnyValue(array, from, to);
    }
    long sum = length + 1L;
    long last = from + Unchecked.lastWord(length);
    for (long at = from; at != last; at += 8) {
      sum = step(sum, Unchecked.getLong(array, at));
    }
    return (sum ^ (Unchecked.getLong(array, last) & (-1L >>> (-8 * length)))) * GOLDEN;
  }

  private static long ofAnyValue(byte[] array, int from, int to) {
    long sum = to - from + 1L;
    int at = from;
    for (; to - at > 8; at += 8) {
      sum = step(sum, LittleEndian.getLong(array, at));
    }
    return (sum ^ LittleEndian.getPartialLong(array, at, to - at)) * GOLDEN;
  }

  private static long step(long sum, long word) {
    return Long.rotateLeft((sum ^ word) * GOLDEN, 29);
  }
}
