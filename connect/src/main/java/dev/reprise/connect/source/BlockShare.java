package dev.reprise.connect.source;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.store.Checked;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;

/**
 * A block may have more records than a read may give. A cursor then stays at its start, and counts
 * those that were taken. The rest is kept for the next reads, if one task's readers have room.
 *
 * <p>What is taken is one number: the count in its upper half, and those lines' CRC32C in its
 * lower.
 */
final class BlockShare {
  /** The block no longer starts with the records that were taken. */
  static final class Edited extends IOException {
    private static final long serialVersionUID = 1;

    private Edited() {
      super("a block has changed since some of its records were read");
    }
  }

  private static final int KEPT_BYTES = 32 << 20;

  /** By reader, with the one that has gone longest without a read first. */
  private final LinkedHashMap<Object, Bytes> rests = new LinkedHashMap<>();

  private long keptBytes;

  /**
   * Writes the reader's next {@code limit} lines, if it has kept more than those. A block's last
   * lines are cut from the file again, which moves its reader on.
   *
   * @return what is then taken, or 0 if it wrote nothing
   */
  long next(Object reader, ByteWriter lines, long taken, int limit) {
    Bytes rest = rests.remove(reader);
    if (rest == null) {
      return 0;
    }
    keptBytes -= rest.array().length;
    var cursor = new SourceLines(rest);
    if (cursor.skip(limit) < limit || cursor.position() == rest.to()) {
      return 0;
    }
    lines.clear();
    lines.write(rest.array(), rest.from(), cursor.position() - rest.from());
    remember(reader, new Bytes(rest.array(), cursor.position(), rest.to()));
    return plus(taken, limit, lines.array(), lines.size());
  }

  private static long plus(long taken, long count, byte[] lines, int length) {
    int crc = Checked.concatenate((int) taken, Checked.crc32c(lines, 0, length), length);
    return (countOf(taken) + count) << Integer.SIZE | Integer.toUnsignedLong(crc);
  }

  private static long countOf(long taken) {
    return taken >>> Integer.SIZE;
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
   * @return what is then taken, or 0 if all of them are
   */
  long keep(Object reader, ByteWriter lines, long taken, int limit) throws Edited {
    if (taken == 0 && limit >= lines.size()) {
      return 0;
    }
    var cursor = new SourceLines(Bytes.of(lines));
    long skipped = cursor.skip(countOf(taken));
    int from = cursor.position();
    if (plus(0, skipped, lines.array(), from) != taken) {
      throw new Edited();
    }
    long given = cursor.skip(limit);
    boolean more = cursor.position() < lines.size();
    if (more) {
      remember(
          reader, Bytes.of(Arrays.copyOfRange(lines.array(), cursor.position(), lines.size())));
    }
    System.arraycopy(lines.array(), from, lines.array(), 0, cursor.position() - from);
    lines.size(cursor.position() - from);
    return more ? plus(taken, given, lines.array(), lines.size()) : 0;
  }
}
