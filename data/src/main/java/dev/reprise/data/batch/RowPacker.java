package dev.reprise.data.batch;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.record.Keys;
import java.util.Arrays;
import java.util.Objects;

/**
 * Packs one edge's batches for a channel, and so for the consumer's log. Each column takes as many
 * whole bytes a row as this batch needs. A batch unpacks alone, so an outlier widens no other, and
 * a reader may start at any.
 *
 * <pre>
 * batch   = 0x80 0x00 | rows: varint | columns: u8 | column...
 * column  = {@link Column}'s ordinal + 4 * form: u8 | what the form says
 *
 * form
 * SAME        the number of an earlier column that has the same words: u8
 * PLAIN       numbers, or for pieces their lengths: numbers | their bytes
 * PATTERN     their lengths: numbers | words in the longest: u8 | bits, for each word
 * DICTIONARY  distinct pieces: varint | their form: u8 | what that says | each row's index: numbers
 *
 * numbers = width: u8 | least: zigzag | each number less the least, in width bytes
 * bits    = the bits that vary: i64 | the others: i64 | each word's that vary, in whole bytes
 * </pre>
 *
 * No canonical batch starts as this does, since the length of its first key has no needless byte.
 */
public final class RowPacker {
  static final int SAME = 0;
  static final int PLAIN = 1;
  static final int PATTERN = 2;
  static final int DICTIONARY = 3;
  static final int MAX_PATTERN_WORDS = 8;

  /** Whoever packs rows does so before they are this many. */
  static final int MAX_ROWS = 1 << 14;

  /** For fewer pieces than this, no form saves as much as its header takes. */
  private static final int FEW = 12;

  /** Each column tries every form once in so many batches, and keeps to the best in between. */
  private static final int TRIAL_PERIOD = 64;

  private final ByteWriter out = new ByteWriter(0);
  private final ByteWriter gathered = new ByteWriter(0);
  private final ByteWriter distinct = new ByteWriter(0);
  private final ByteWriter indexes = new ByteWriter(0);
  private final byte[] forms = new byte[Rows.MAX_COLUMNS];
  private int[] slots = {};
  private byte[] pieces = {};
  private int untilTrial;

  /** The least and the greatest of the numbers that were last written. */
  private long least;

  private long greatest;

  /** Empties rows, of which there must be some. The result lasts until the next call. */
  @SuppressWarnings("EnumOrdinal")
  public Bytes pack(Rows rows) {
    Objects.checkIndex(rows.count - 1, MAX_ROWS);
    pieces = rows.pieces.reserve(Rows.SLACK_BYTES);
    out.clear();
    out.writeByte(0x80);
    out.writeByte(0);
    out.writeVarint(rows.count);
    out.writeByte(rows.columns.length);
    boolean trial = rows.count >= FEW && untilTrial-- == 0;
    untilTrial = trial ? TRIAL_PERIOD : untilTrial;
    for (int column = 0; column < rows.columns.length; column++) {
      var words =
          new Stripe(rows.words.array(), (long) column * Long.BYTES, rows.stride, rows.count);
      int kind = rows.columns[column].ordinal();
      int twin = twinOf(rows, column);
      if (twin >= 0) {
        out.writeByte(kind + 4 * SAME);
        out.writeByte(twin);
      } else if (rows.columns[column] == Column.PIECE) {
        forms[column] = trial ? bestForm(words) : forms[column];
        pieces(words, kind, forms[column]);
      } else {
        out.writeByte(kind + 4 * PLAIN);
        numbers(words, -1);
      }
    }
    rows.clear();
    return Bytes.of(out);
  }

  private static int twinOf(Rows rows, int column) {
    byte[] words = rows.words.array();
    long end = (long) rows.count * rows.stride;
    boolean piece = rows.columns[column] == Column.PIECE;
    for (int other = 0; other < column; other++) {
      long at = (rows.columns[other] == Column.PIECE) == piece ? 0 : -1;
      while (at >= 0 && at != end) {
        boolean same =
            Unchecked.getLong(words, at + 8L * other) == Unchecked.getLong(words, at + 8L * column);
        at = same ? at + rows.stride : -1;
      }
      if (at == end) {
        return other;
      }
    }
    return -1;
  }

  /** Writes the bits of each word that are in {@code mask}. */
  private void numbers(Stripe words, long mask) {
    byte[] from = words.array();
    long stride = words.stride();
    long end = words.end();
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (long at = words.first(); at != end; at += stride) {
      long word = Unchecked.getLong(from, at) & mask;
      low = Math.min(low, word);
      high = Math.max(high, word);
    }
    least = low;
    greatest = high;
    int width = Long.BYTES - Long.numberOfLeadingZeros(high - low) / 8;
    out.writeByte(width);
    out.writeZigzag(low);
    byte[] to = out.reserve(words.count() * width + Long.BYTES);
    long next = out.size();
    for (long at = width == 0 ? end : words.first(); at != end; at += stride, next += width) {
      Unchecked.putLong(to, next, Unchecked.getLong(from, at) - low);
    }
    out.size((int) next);
  }

  /** A dictionary is the slowest to make, so it must save two bytes a row. */
  private byte bestForm(Stripe words) {
    int start = out.size();
    byte best = PLAIN;
    int fewest = Integer.MAX_VALUE;
    for (byte form = PLAIN; form <= DICTIONARY; form++) {
      pieces(words, 0, form);
      int bytes = out.size() - start + (form == DICTIONARY ? 2 * words.count() : 0);
      out.size(start);
      if (bytes < fewest) {
        fewest = bytes;
        best = form;
      }
    }
    return best;
  }

  private void pieces(Stripe words, int kind, int form) {
    int tag = out.size();
    out.writeByte(kind + 4 * DICTIONARY);
    if (form == DICTIONARY && words.count() >= FEW) {
      dictionary(words);
      return;
    }
    numbers(words, 0xFFFFFFFFL);
    boolean patterned =
        form == PATTERN && words.count() >= FEW && greatest <= MAX_PATTERN_WORDS * Long.BYTES;
    out.array()[tag] = (byte) (kind + 4 * (patterned ? PATTERN : PLAIN));
    if (patterned) {
      pattern(words);
      return;
    }
    for (long at = words.first(); at != words.end(); at += words.stride()) {
      long piece = Unchecked.getLong(words.array(), at);
      out.writeFew(pieces, Column.offset(piece), Column.length(piece));
    }
  }

  private void pattern(Stripe words) {
    out.writeByte(Math.ceilDiv((int) greatest, Long.BYTES));
    byte[] column = gathered.reserve(words.count() * Long.BYTES);
    for (int offset = 0; offset < greatest; offset += Long.BYTES) {
      long used = LittleEndian.lowBytes(-1, (int) greatest - offset);
      long varying = gather(words, offset, column) & used;
      out.writeFixedLong(varying);
      out.writeFixedLong(Unchecked.getLong(column, 0) & used & ~varying);
      int width = Math.ceilDiv(Long.bitCount(varying), 8);
      byte[] to = out.reserve(words.count() * width + Long.BYTES);
      long next = out.size();
      long end = width == 0 ? 0 : (long) words.count() * Long.BYTES;
      for (long at = 0; at != end; at += Long.BYTES, next += width) {
        Unchecked.putLong(to, next, Long.compress(Unchecked.getLong(column, at), varying));
      }
      out.size((int) next);
    }
  }

  /** Copies the word at an offset of each piece, and returns the bits in which they differ. */
  private long gather(Stripe words, int offset, byte[] column) {
    byte[] from = words.array();
    byte[] bytes = pieces;
    long stride = words.stride();
    long end = words.end();
    boolean ragged = least != greatest && least < offset + Long.BYTES;
    long any = 0;
    long all = -1;
    for (long at = words.first(), next = 0; at != end; at += stride, next += Long.BYTES) {
      long piece = Unchecked.getLong(from, at);
      long word = Unchecked.getLong(bytes, (piece >>> 32) + offset);
      if (ragged) {
        word = LittleEndian.lowBytes(word, Math.max(0, Column.length(piece) - offset));
      }
      Unchecked.putLong(column, next, word);
      any |= word;
      all &= word;
    }
    return any ^ all;
  }

  private void dictionary(Stripe words) {
    int capacity = 4 * Integer.highestOneBit(words.count());
    slots = slots.length < capacity ? new int[capacity] : slots;
    Arrays.fill(slots, 0, capacity, 0);
    distinct.clear();
    indexes.clear();
    for (long at = words.first(); at != words.end(); at += words.stride()) {
      indexes.writeFixedLong(indexOf(Unchecked.getLong(words.array(), at), capacity - 1));
    }
    out.writeVarint(distinct.size() / Long.BYTES);
    pieces(Stripe.of(distinct), 0, isEven(Stripe.of(distinct)) ? PATTERN : PLAIN);
    numbers(Stripe.of(indexes), -1);
  }

  /** Whether the first and last pieces are as long, as all are where a pattern is likely to pay. */
  private static boolean isEven(Stripe words) {
    return Unchecked.getInt(words.array(), words.first())
        == Unchecked.getInt(words.array(), words.end() - words.stride());
  }

  private int indexOf(long piece, int mask) {
    int from = Column.offset(piece);
    int length = Column.length(piece);
    int hash = (int) Keys.hash(pieces, from, length);
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      if (slots[slot] == 0) {
        distinct.writeFixedLong(piece);
        slots[slot] = distinct.size() / Long.BYTES;
        return slots[slot] - 1;
      }
      long other = Unchecked.getLong(distinct.array(), (slots[slot] - 1L) * Long.BYTES);
      int otherFrom = Column.offset(other);
      if (Arrays.equals(
          pieces, from, from + length, pieces, otherFrom, otherFrom + Column.length(other))) {
        return slots[slot] - 1;
      }
    }
  }
}
