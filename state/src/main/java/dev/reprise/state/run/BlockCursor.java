package dev.reprise.state.run;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Keys;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cells of one verified block. */
final class BlockCursor extends CellCursor {
  private final ByteReader in = new ByteReader(bytes);

  private int blockStart;

  /** Where the cells of a long block start, once a key has been sought in it. */
  private int @Nullable [] starts;

  BlockCursor reset(byte[] array, int from, int blockBytes) {
    bytes = array;
    blockStart = from;
    starts = null;
    in.reset(array, from, from + blockBytes - RunFormat.CHECK_BYTES);
    return this;
  }

  /** Moves to a key's cell, if the block has one. */
  boolean seek(long wanted, byte[] key, int keyOffset, int length) {
    in.position(blockStart);
    if (in.remaining() > RunWriter.PARTITION_BYTES) {
      return search(wanted, key, keyOffset, length);
    }
    // Passes over small cells without decoding them.
    int at = in.position();
    while (at + 10 <= in.limit()
        && Long.compareUnsigned(LittleEndian.getLong(bytes, at), wanted) < 0
        && (bytes[at + 8] | bytes[at + 9]) >= 0) {
      int form = bytes[at + 9];
      at += 10 + bytes[at + 8] + Math.max((form >> 1) - 1, 0) + 8 * (form & 1);
    }
    in.skip(at - in.position());
    while (next()) {
      int order = compareTo(wanted, key, keyOffset, length);
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }

  /** The cells of one hash share a block, however many they are. */
  private boolean search(long wanted, byte[] key, int keyOffset, int length) {
    if (starts == null) {
      IntStream.Builder all = IntStream.builder();
      for (int at = blockStart; next(); at = in.position()) {
        all.add(at);
      }
      starts = all.build().toArray();
    }
    for (int low = 0, high = starts.length - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      in.position(starts[middle]);
      next();
      int order = compareTo(wanted, key, keyOffset, length);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return false;
  }

  boolean startsAfter(long wanted) {
    return in.limit() - blockStart >= Long.BYTES
        && Long.compareUnsigned(LittleEndian.getLong(bytes, blockStart), wanted) > 0;
  }

  boolean isAtLast() {
    return in.remaining() == 0;
  }

  @Override
  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    hash = in.readFixedLong();
    long key = in.readVarint();
    long form = in.readVarint();
    if (key < 0 || key > 2 * Keys.MAX_BYTES - 1) {
      throw new Malformed("a key is too long");
    }
    offset = in.skip(key);
    in.skip(Math.max((form >>> 1) - 1, 0));
    keyLength = (int) key;
    valueLength = (int) (form >>> 1) - 1;
    wake = (form & 1) == 0 ? Timer.NO_WAKE : in.readFixedLong();
    return true;
  }
}
