package dev.reprise.capture.log;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.state.memory.OpenValue;
import dev.reprise.state.offheap.Native;
import java.util.Arrays;

/**
 * Hashes of the state that events leave, and their running digest. Logs hold them, so they can't
 * change without a new format. Each 16 bytes take one full multiplication, as in wyhash.
 */
public final class StateHash {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final long SECRET = 0xE7037ED1A0B428DBL;
  private static final int PAIR = 16;

  /** Read at 16 - n, this keeps the first n bytes of a pair of words. */
  private static final byte[] KEEP = new byte[2 * PAIR];

  static {
    Arrays.fill(KEEP, 0, PAIR, (byte) -1);
  }

  private StateHash() {}

  static long ofValue(byte[] array, int from, int to) {
    int length = to - from;
    if ((from | (length - 1) | (array.length - PAIR - to)) < 0) {
      return ofAnyValue(array, from, to);
    }
    long sum = seed(length);
    long last = from + ((length - 1L) & -PAIR);
    for (long at = from; at != last; at += PAIR) {
      sum = mix(sum, Unchecked.getLong(array, at), Unchecked.getLong(array, at + 8));
    }
    long keep = -length & (PAIR - 1L);
    return mix(
        sum,
        Unchecked.getLong(array, last) & Unchecked.getLong(KEEP, keep),
        Unchecked.getLong(array, last + 8) & Unchecked.getLong(KEEP, keep + 8));
  }

  /** The same for a value that is not empty, where it lies. */
  public static long ofValue(OpenValue value) {
    int length = value.length();
    long sum = seed(length);
    long at = value.address();
    for (long last = at + ((length - 1L) & -PAIR); at != last; at += PAIR) {
      sum = mix(sum, Native.getLong(at), Native.getLong(at + 8));
    }
    long keep = -length & (PAIR - 1L);
    return mix(
        sum,
        Native.getLong(at) & Unchecked.getLong(KEEP, keep),
        Native.getLong(at + ((length - 1) & 8)) & Unchecked.getLong(KEEP, keep + 8));
  }

  /** The same for a value that is empty, or ends near the end of its array. */
  private static long ofAnyValue(byte[] array, int from, int to) {
    long sum = seed(to - from);
    int at = from;
    do {
      sum = mix(sum, word(array, at, to), word(array, at + 8, to));
      at += PAIR;
    } while (at < to);
    return sum;
  }

  private static long word(byte[] array, int at, int to) {
    return at < to ? LittleEndian.getPartialLong(array, at, to - at) : 0;
  }

  private static long seed(int length) {
    return (length + 1L) * GOLDEN;
  }

  private static long mix(long sum, long first, long second) {
    long a = first ^ SECRET;
    long b = second ^ sum;
    return (a * b) ^ Math.unsignedMultiplyHigh(a, b);
  }

  public static long ofState(long keyHash, long valueHash, long wake) {
    return (keyHash ^ valueHash) + wake * GOLDEN;
  }

  static long digest(long before, long stateHash) {
    return Long.rotateLeft(before * SECRET, 29) + stateHash;
  }
}
