package dev.reprise.runtime.source;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;

/**
 * A block may have more records than a read may give. A cursor then stays at its start, and counts
 * those that were taken. The rest is kept for the next reads, if one task's readers have room.
 */
final class BlockShare {
  private static final int KEPT_BYTES = 32 << 20;

  /** By reader, with the one that has gone longest without a read first. */
  private final LinkedHashMap<Object, Bytes> rests = new LinkedHashMap<>();

  private long keptBytes;

  /**
   * Writes the reader's next {@code limit} lines, if it has kept more than those. A block's last
   * lines are cut from the file again, which moves its reader on.
   */
  boolean next(Object reader, int limit, ByteWriter lines) {
    Bytes rest = rests.remove(reader);
    if (rest == null) {
      return false;
    }
    keptBytes -= rest.array().length;
    var cursor = new SourceLines(rest);
    if (cursor.skip(limit) < limit || cursor.position() == rest.to()) {
      return false;
    }
    lines.clear();
    lines.write(rest.array(), rest.from(), cursor.position() - rest.from());
    remember(reader, new Bytes(rest.array(), cursor.position(), rest.to()));
    return true;
  }

  private void remember(Object reader, Bytes rest) {
    keptBytes += rest.array().length;
    while (keptBytes > KEPT_BYTES && !rests.isEmpty()) {
      keptBytes -= rests.pollFirstEntry().getValue().array().length;
    }
    rests.put(reader, rest);
  }

  /**
   * Leaves only the next {@code limit} of a block's lines.
   *
   * @return how many of them are then taken, or 0 if all are
   */
  long keep(Object reader, ByteWriter lines, long taken, int limit) throws IOException {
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
    if (more) {
      remember(
          reader, Bytes.of(Arrays.copyOfRange(lines.array(), cursor.position(), lines.size())));
    }
    System.arraycopy(lines.array(), from, lines.array(), 0, cursor.position() - from);
    lines.size(cursor.position() - from);
    return more ? taken + given : 0;
  }
}
