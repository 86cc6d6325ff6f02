package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Where a file of a bounded input ended at submission, and a checksum of the bytes just before. The
 * length means nothing once an edit has moved those bytes.
 *
 * @param note as the plan has it, which is empty up to release 0.3.0
 */
record PlannedEnd(long length, String note) {
  private static final int TAIL_BYTES = 256;

  /**
   * What a file has around its planned end now.
   *
   * @param last the byte before that place, or -1 if there is none
   * @param next the byte after it, or -1
   */
  record Now(String note, int last, int next) {}

  static Source.Partition plan(Store folder, String name, long length) throws IOException {
    String note = new PlannedEnd(length, "").look(folder, name).note;
    return new PlannedEnd(length, note).asPartition(name);
  }

  Source.Partition asPartition(String name) {
    return new Source.Partition(name, new Cursor(0, note), length);
  }

  static PlannedEnd of(Source.Partition file) {
    return new PlannedEnd(file.end(), file.start().note());
  }

  Now look(Store folder, String name) throws IOException {
    int tail = (int) Math.min(length, TAIL_BYTES);
    byte[] bytes = new byte[tail + 1];
    int got = folder.read(name, length - tail, ByteBuffer.wrap(bytes));
    return new Now(
        Integer.toHexString(Checked.crc32c(bytes, 0, tail)),
        tail > 0 && got >= tail ? bytes[tail - 1] & 0xFF : -1,
        got > tail ? bytes[tail] & 0xFF : -1);
  }

  /** Whether the checksum is of all that was planned. */
  boolean coversTheFile() {
    return length <= TAIL_BYTES && !note.isEmpty();
  }

  /** Whether the file no longer has there what it had. */
  boolean hasMoved(Now now) {
    return (length > 0 && now.last < 0) || (!note.isEmpty() && !note.equals(now.note));
  }

  /** The present end, of a file that has been written again. */
  PlannedEnd moved(FolderSource source, String name) throws IOException {
    long now = source.lister.length(name);
    if (now < length && !source.lost.contains(name)) {
      throw source.missing(
          name,
          "is shorter than the %d bytes that it had when the pipeline was submitted"
              .formatted(length));
    }
    return of(plan(source.folder, name, now));
  }
}
