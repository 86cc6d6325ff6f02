package dev.reprise.store.manifest;

import org.jspecify.annotations.Nullable;

/**
 * How far a source's partition has been read, and its watermark.
 *
 * @param partition its place in the plan. One that was found later has a higher number, which holds
 *     only in its task and attempt
 * @param name null where the plan has it
 * @param offset with {@code note}, the reader's cursor
 * @param idle whether it has stopped holding the watermark back
 */
public record Position(
    int partition,
    @Nullable String name,
    long offset,
    @Nullable String note,
    long lines,
    long watermark,
    boolean idle) {

  /** A position in a planned partition. */
  public Position(int partition, long offset, long lines, long watermark) {
    this(partition, null, offset, null, lines, watermark, false);
  }

  public boolean ended() {
    return watermark == Long.MAX_VALUE;
  }

  public String nameIn(Plan.Operator source) {
    if (name == null && (partition < 0 || partition >= source.partitions().size())) {
      throw new IllegalArgumentException(source.name() + " has no partition " + partition);
    }
    return name != null ? name : source.partitions().get(partition).name();
  }
}
