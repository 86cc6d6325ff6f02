package dev.reprise.engine.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * Where a key belongs. Stored state depends on these functions, so they can never change. Key
 * groups are ranges of the unsigned hash, so sorting by hash also sorts by group.
 */
public final class Keys {
  public static final int MAX_BYTES = 64 * 1024;

  private static final Hasher64 HASHER = Hashing.wyhashFinal4();

  private Keys() {}

  public static long hash(byte[] key, int offset, int length) {
    return HASHER.hashBytesToLong(key, offset, length);
  }

  public static int group(long hash, int keyGroups) {
    return (int) (((hash >>> 32) * keyGroups) >>> 32);
  }

  /** The index of the task that owns a key group. */
  public static int owner(int group, int keyGroups, int parallelism) {
    return group * parallelism / keyGroups;
  }

  /** The first key group of a task; its last is the one before the next task's first. */
  public static int firstGroup(int task, int keyGroups, int parallelism) {
    return Math.ceilDiv(task * keyGroups, parallelism);
  }
}
