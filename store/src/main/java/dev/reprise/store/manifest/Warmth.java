package dev.reprise.store.manifest;

/**
 * How far a node has got with the runs that it is to keep warm.
 *
 * @param keptBytes on its disk
 * @param missingBytes still to be fetched
 * @param skippedBytes those that it has no room for, or has failed to fetch
 */
public record Warmth(long keptBytes, long missingBytes, long skippedBytes) {
  public static final Warmth NONE = new Warmth(0, 0, 0);

  public Warmth plus(Warmth other) {
    return new Warmth(
        keptBytes + other.keptBytes,
        missingBytes + other.missingBytes,
        skippedBytes + other.skippedBytes);
  }
}
