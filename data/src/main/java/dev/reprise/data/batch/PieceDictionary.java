package dev.reprise.data.batch;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.record.Keys;
import java.util.Arrays;

/** Finds the distinct pieces of one column of a batch, and which of them each row has. */
final class PieceDictionary {
  private static final int MOST_INLINE = 32;

  /** Enough that two of so few pieces seldom share a slot, which would be hard to predict. */
  private static final int INLINE_SLOT_BITS = 8;

  /** The pieces' places, or both words of those that are inline, as they first came. */
  final ByteWriter distinct = new ByteWriter(0);

  /** A word for each row. */
  final ByteWriter indexes = new ByteWriter(0);

  /** Each piece's index plus one, by its hash. */
  private int[] slots = {};

  private void clear(int capacity) {
    slots = slots.length < capacity ? new int[capacity] : slots;
    Arrays.fill(slots, 0, capacity, 0);
    distinct.clear();
    indexes.clear();
  }

  /** Takes a column that has no inline piece. */
  void index(Stripe places, byte[] pieces) {
    int capacity = 4 * Integer.highestOneBit(places.count());
    clear(capacity);
    for (long at = places.first(); at != places.end(); at += places.stride()) {
      indexes.writeFixedLong(indexOf(Unchecked.getLong(places.array(), at), pieces, capacity - 1));
    }
  }

  private int indexOf(long piece, byte[] pieces, int mask) {
    int from = InlineBytes.offset(piece);
    int length = InlineBytes.length(piece);
    int hash = (int) Keys.hash(pieces, from, length);
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      if (slots[slot] == 0) {
        distinct.writeFixedLong(piece);
        slots[slot] = distinct.size() / Long.BYTES;
        return slots[slot] - 1;
      }
      long other = Unchecked.getLong(distinct.array(), (slots[slot] - 1L) * Long.BYTES);
      int otherFrom = InlineBytes.offset(other);
      if (Arrays.equals(
          pieces, from, from + length, pieces, otherFrom, otherFrom + InlineBytes.length(other))) {
        return slots[slot] - 1;
      }
    }
  }

  /** Returns false unless all of the pieces are inline, and few are distinct. */
  boolean indexInline(Stripe words) {
    clear(1 << INLINE_SLOT_BITS);
    byte[] from = words.array();
    byte[] seen = distinct.reserve(MOST_INLINE * Column.PIECE.bytes());
    byte[] to = indexes.reserve(words.count() * Long.BYTES);
    indexes.size(words.count() * Long.BYTES);
    long stride = words.stride();
    for (long at = words.first(), end = words.end(), next = 0; at != end; at += stride, next += 8) {
      long first = Unchecked.getLong(from, at);
      long second = Unchecked.getLong(from, at + 8);
      int slot =
          (int) (((first + second) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - INLINE_SLOT_BITS));
      long index = slots[slot] - 1L;
      while (index >= 0
          && (Unchecked.getLong(seen, 16 * index) != first
              || Unchecked.getLong(seen, 16 * index + 8) != second)) {
        slot = (slot + 1) % (1 << INLINE_SLOT_BITS);
        index = slots[slot] - 1L;
      }
      if (index < 0) {
        index = distinct.size() / 16;
        if (second < 0 || index == MOST_INLINE) {
          return false;
        }
        distinct.write(from, (int) at, 16);
        slots[slot] = (int) index + 1;
      }
      Unchecked.putLong(to, next, index);
    }
    return true;
  }
}
