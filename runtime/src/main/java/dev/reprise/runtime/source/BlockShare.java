package dev.reprise.runtime.source;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import java.io.IOException;

/**
 * A block may have more records than a read may give. A cursor then stays at its start, and counts
 * those that were taken.
 */
final class BlockShare {
  private BlockShare() {}

  /**
   * Leaves only the next {@code limit} of a block's lines.
   *
   * @return how many of them are then taken, or 0 if all are
   */
  static long keep(ByteWriter lines, long taken, int limit) throws IOException {
    if (taken == 0 && limit >= lines.size()) {
      return 0;
    }
    var cursor = new SourceLines(Bytes.of(lines));
    if (cursor.skip(taken) < taken) {
      throw new IOException("a block has changed since some of its records were read");
    }
    int from = cursor.position();
    long given = cursor.skip(limit);
    boolean more = cursor.position() < lines.size();
    System.arraycopy(lines.array(), from, lines.array(), 0, cursor.position() - from);
    lines.size(cursor.position() - from);
    return more ? taken + given : 0;
  }
}
