package dev.reprise.connect.source;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.framing.BlockLines;
import dev.reprise.formats.framing.Framing;
import dev.reprise.store.Checked;
import java.io.IOException;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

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

  /** Lines of a block that was cut whole. */
  private static final class Held implements BlockLines {
    private final byte[] array;
    private final SourceLines cursor;
    private long left;

    Held(byte[] array) {
      this.array = array;
      cursor = new SourceLines(Bytes.of(array));
      left = new SourceLines(Bytes.of(array)).skip(Long.MAX_VALUE);
    }

    @Override
    public long left() {
      return left;
    }

    @Override
    public int write(long limit, ByteWriter lines) {
      int from = cursor.position();
      int count = (int) cursor.skip(limit);
      lines.write(array, from, cursor.position() - from);
      left -= count;
      return count;
    }

    @Override
    public long heldBytes() {
      return array.length;
    }
  }

  private static final int KEPT_BYTES = 32 << 20;

  /** By reader, with the one that has gone longest without a read first. */
  private final LinkedHashMap<Object, BlockLines> rests = new LinkedHashMap<>();

  private long keptBytes;

  /** How often a large block has been expanded from its start. */
  int largeBlocksOpened;

  /** The reader whose large block has pushed out another, until that block ends. */
  private @Nullable Object crowding;

  private boolean mustGoOn;

  /** The block that was just cut, if it was too large to be written whole. */
  private @Nullable BlockLines large;

  /**
   * Whether the last read stopped in a block that should be ended before any other is read. Blocks
   * that took turns to push each other out would be expanded from their starts at every read.
   */
  boolean takeMustGoOn() {
    boolean was = mustGoOn;
    mustGoOn = false;
    return was;
  }

  /** As {@link Framing#cut}. {@link #keep} must follow, if the framing has blocks. */
  int cut(Framing framing, Bytes bytes, long offset, boolean last, int limit, ByteWriter lines)
      throws IOException {
    large = null;
    return framing.cut(bytes, offset, last, limit, lines, block -> large = block);
  }

  /**
   * Writes up to {@code limit} of the reader's next lines, if it has kept more than one. A block's
   * last lines are cut from the file again, which moves its reader on.
   *
   * @return what is then taken, or 0 if it wrote nothing
   */
  long next(Object reader, ByteWriter lines, long taken, int limit) throws IOException {
    BlockLines rest = rests.remove(reader);
    if (rest == null) {
      return 0;
    }
    keptBytes -= rest.heldBytes();
    if (rest.left() <= (rest instanceof Held ? limit : 1)) {
      rest.close();
      return 0;
    }
    long more = write(rest, Math.min(limit, rest.left() - 1), lines, taken);
    remember(reader, rest);
    return more;
  }

  /** Puts a block's next lines in the place of {@code lines}, and returns what is then taken. */
  private static long write(BlockLines block, long limit, ByteWriter lines, long taken)
      throws IOException {
    lines.clear();
    long count = countOf(taken) + block.write(limit, lines);
    int length = lines.size();
    int crc = Checked.concatenate((int) taken, Checked.crc32c(lines.array(), 0, length), length);
    return count << Integer.SIZE | Integer.toUnsignedLong(crc);
  }

  private static boolean hasAtMost(int limit, ByteWriter lines) {
    return limit >= lines.size() || new SourceLines(Bytes.of(lines)).skip(limit + 1L) <= limit;
  }

  private static long countOf(long taken) {
    return taken >>> Integer.SIZE;
  }

  private void remember(Object reader, BlockLines rest) throws IOException {
    keptBytes += rest.heldBytes();
    while (keptBytes > KEPT_BYTES && !rests.isEmpty()) {
      try (BlockLines oldest = rests.pollFirstEntry().getValue()) {
        keptBytes -= oldest.heldBytes();
      }
      crowding = rest instanceof Held ? crowding : reader;
    }
    mustGoOn = reader.equals(crowding);
    rests.put(reader, rest);
  }

  /**
   * Leaves at most the next {@code limit} lines of the block that was just cut.
   *
   * @return what is then taken, or 0 if all of them are
   */
  long keep(Object reader, ByteWriter lines, long taken, int limit) throws IOException {
    if (large == null && taken == 0 && hasAtMost(limit, lines)) {
      return 0;
    }
    largeBlocksOpened += large != null ? 1 : 0;
    BlockLines block = large != null ? large : new Held(lines.toArray());
    large = null;
    long skipped = 0;
    while (countOf(skipped) < countOf(taken) && block.left() > 0) {
      skipped = write(block, countOf(taken) - countOf(skipped), lines, skipped);
    }
    if (skipped != taken) {
      block.close();
      throw new Edited();
    }
    long more = write(block, limit, lines, taken);
    if (block.left() == 0) {
      crowding = reader.equals(crowding) ? null : crowding;
      block.close();
      return 0;
    }
    remember(reader, block);
    return more;
  }
}
