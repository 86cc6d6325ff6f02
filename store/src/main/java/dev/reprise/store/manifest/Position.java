package dev.reprise.store.manifest;

/**
 * The bytes and lines read so far from a source's partition, and its watermark.
 *
 * @param tailBytes how many of the bytes just before {@code offset} are in {@code tailCrc32c}. They
 *     are read again with what follows them, which shows a file that has been rewritten
 */
public record Position(
    int partition, long offset, long lines, long watermark, int tailBytes, int tailCrc32c) {
  public static final int MAX_TAIL_BYTES = 256;

  /** A position with nothing before it to check. */
  public Position(int partition, long offset, long lines, long watermark) {
    this(partition, offset, lines, watermark, 0, 0);
  }
}
