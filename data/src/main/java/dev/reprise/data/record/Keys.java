package dev.reprise.data.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.data.bytes.ByteWriter;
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
    if (length < 4 && (offset | length) >= 0 && offset <= key.length - 4) {
      return hash(Unchecked.getInt(key, offset) & ((1L << (8 * length)) - 1), 0, length);
    }
    if (length < 4 || length > 16 || offset < 0 || offset > key.length - length) {
      return HASHER.hashBytesToLong(key, offset, length);
    }
    // The same function, for the lengths of most keys, in half the instructions.
    long step = 4L * (length >>> 3);
    long last = offset + length - 4L;
    return finish(pair(key, offset, offset + step), pair(key, last, last - step), length);
  }

  /** The same for a key of under 16 bytes, which are in two words whose other bytes are zero. */
  public static long hash(long first, long second, int length) {
    if (length >= 8) {
      int shift = 8 * length;
      return finish(Long.rotateLeft(first, 32), first >>> shift | second << 1 << ~shift, length);
    }
    if (length >= 4) {
      long last = first >>> (8 * length - 32);
      return finish(first << 32 | (first & 0xFFFFFFFFL), last << 32 | last, length);
    }
    long middle = first >>> (8 * (length >> 1)) & 0xFF;
    return finish((first & 0xFF) << 16 | middle << 8 | first >>> (8 * length - 8), 0, length);
  }

  /** The hash of a key that is about to be sent, which must not be too long. */
  public static long checkedHash(ByteWriter key) {
    checkLength(key.size());
    return hash(key.array(), 0, key.size());
  }

  public static void checkLength(int bytes) {
    if (bytes > MAX_BYTES) {
      throw tooLong(bytes);
    }
  }

  private static IllegalArgumentException tooLong(int bytes) {
    return new IllegalArgumentException(
        "a key takes %d bytes, and the limit is %d; group by a digest of the long value, or order by its start"
            .formatted(bytes, MAX_BYTES));
  }

  private static long finish(long head, long tail, int length) {
    long a = head ^ SECRET_1;
    long b = tail ^ SEED;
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
