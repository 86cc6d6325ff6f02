package dev.reprise.api.internal;

/**
 * Tells a script's code which partition of an input its record came from. That follows from the
 * task's log, so a replay is told the same. Only the steps that run in the input's own task may
 * ask, and only on a node of release 0.7.0 or later.
 */
public final class CurrentPartition {
  /** The id of a partition whose records are in no order, such as a range of files. */
  public static final long UNORDERED = 0;

  private static final ThreadLocal<Long> ID = ThreadLocal.withInitial(() -> UNORDERED);

  private CurrentPartition() {}

  /** A hash of the partition's name, which a restart or a rescale does not change. */
  public static long id() {
    return ID.get();
  }

  /** Precedes the records of each read. */
  public static void set(long id) {
    ID.set(id);
  }
}
