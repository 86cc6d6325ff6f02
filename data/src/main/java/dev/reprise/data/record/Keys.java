package dev.reprise.data.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.data.bytes.Unchecked;

/**
 * Where a key belongs. Stored state depends on these functions, so they can never change. Key
 * groups are ranges of the unsigned hash, so sorting by hash also sorts by group.
 */
public final class Keys {
  public static final int MAX_BYTES = 64 * 1024;

  private static final Hasher64 HASHER = Hashing.wyhashFinal4();
  private static final long SECRET_0 = 0xA0761D6478BD642FL;
  private static final long SECRET_1 = 0xE7037ED1A0B428DBL;
  private static final long SEED = mix(SECRET_0, SECRET_1);

  private Keys() {}

  public static long hash(byte[] key, int offset, int length) {
    if (length < 4 || length > 16 || offset < 0 || offset > key.length - length) {
      return HASHER.hashBytesToLong(key, offset, length);
    }
    // The same function, for the lengths of most keys, in half the instructions.
    long step = 4L * (length >>> 3);
    long last = offset + length - 4L;
    long a = pair(key, offset, offset + step) ^ SECRET_1;
    long b = pair(key, last, last - step) ^ SEED;
    return mix((a * b) ^ SECRET_0 ^ length, Math.unsignedMultiplyHigh(a, b) ^ SECRET_1);
  }

  private static long pair(byte[] key, long high, long low) {
    return (long) Unchecked.getInt(key, high) << 32
        | Integer.toUnsignedLong(Unchecked.getInt(key, low));
  }

  private static long mix(long a, long b) {
    return (a * b) ^ Math.unsignedMultiplyHigh(a, b);
  }

  public static int group(long hash, int keyGroups) {
    return (int) (((hash >>> 32) * keyGroups) >>> 32);
  }

  /** The index of the task that owns a key group. */
  public static int owner(int group, int keyGroups, int parallelism) {
    return group * parallelism / keyGroups;
  }

  /** The same without a division, given the {@link #ownerFactor}. */
  public static int owner(int group, long factor) {
    return (int) ((group * factor) >>> 40);
  }

  public static long ownerFactor(int keyGroups, int parallelism) {
    return Math.ceilDiv((long) parallelism << 40, keyGroups);
  }

  /** The first key group of a task; its last is the one before the next task's first. */
  public static int firstGroup(int task, int keyGroups, int parallelism) {
    return Math.ceilDiv(task * keyGroups, parallelism);
  }
}
