package dev.reprise.connect.ledger;

/**
 * The name of the partition that reads a log after its rotation. No file has such a name, and it
 * sorts before all that files have, so a serial folder reads the old log before the new one.
 */
public final class RotatedName {
  private static final String START = "/rotated/";

  private RotatedName() {}

  /** {@code number} counts the earlier files that had the log's name. */
  public static String of(String log, long number, long inode) {
    return "%s%06d.%d/%s".formatted(START, number, inode, log);
  }

  public static boolean is(String partition) {
    return partition.startsWith(START);
  }

  /** The name that the partition's file had as input. Any other partition's is its own. */
  public static String logOf(String partition) {
    return is(partition)
        ? partition.substring(partition.indexOf('/', START.length()) + 1)
        : partition;
  }
}
