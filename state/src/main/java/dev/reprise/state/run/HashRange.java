package dev.reprise.state.run;

/** The unsigned key hashes from {@code first} to {@code last}, both included. */
public record HashRange(long first, long last) {
  public static final HashRange ALL = new HashRange(0, -1);

  public static HashRange ofGroups(int firstGroup, int lastGroup, int keyGroups) {
    return new HashRange(start(firstGroup, keyGroups), start(lastGroup + 1, keyGroups) - 1);
  }

  private static long start(int group, int keyGroups) {
    return Math.ceilDiv((long) group << 32, keyGroups) << 32;
  }

  /** The last of some ascending hashes that is at or before {@code hash}, or -1. */
  static int floor(long[] hashes, long hash) {
    if (hashes.length == 0 || Long.compareUnsigned(hash, hashes[0]) < 0) {
      return -1;
    }
    int low = 0;
    for (int span = hashes.length; span > 1; span -= span >> 1) {
      low += (span >> 1) & atOrBefore(hashes[low + (span >> 1)], hash);
    }
    return low;
  }

  /**
   * All ones if so, or else zero. A branch on random hashes would be mispredicted half the time.
   */
  static int atOrBefore(long hash, long other) {
    return ~(int) (((~other & hash) | (~(other ^ hash) & (other - hash))) >> 63);
  }

  public boolean contains(long hash) {
    return Long.compareUnsigned(first, hash) <= 0 && Long.compareUnsigned(hash, last) <= 0;
  }

  public boolean isEmpty() {
    return Long.compareUnsigned(first, last) > 0;
  }

  public HashRange intersect(HashRange other) {
    return new HashRange(
        Long.compareUnsigned(first, other.first) > 0 ? first : other.first,
        Long.compareUnsigned(last, other.last) < 0 ? last : other.last);
  }

  public boolean overlaps(HashRange other) {
    return !intersect(other).isEmpty();
  }
}
