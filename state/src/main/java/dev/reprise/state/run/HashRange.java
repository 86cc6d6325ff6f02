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

  /** How many of some ascending hashes there are for every two of the hashes that they span. */
  static float density(long[] hashes) {
    int last = hashes.length - 1;
    return last < 1 ? 0 : last / (((hashes[last] - hashes[0]) >>> 1) + 1f);
  }

  /** As {@link #floor}, and quicker if the hashes are about evenly spaced at their density. */
  static int floorOfEven(long[] hashes, long hash, float density) {
    if (hashes.length > 4) {
      int guess = (int) (((hash - hashes[0]) >>> 1) * density);
      int low = Math.min(Math.max(guess - 1, 0), hashes.length - 4);
      int first = atOrBefore(hashes[low], hash);
      int fourth = atOrBefore(hashes[low + 3], hash);
      if (first != 0 && (fourth == 0 || low == hashes.length - 4)) {
        return low - atOrBefore(hashes[low + 1], hash) - atOrBefore(hashes[low + 2], hash) - fourth;
      }
    }
    return floor(hashes, hash);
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
