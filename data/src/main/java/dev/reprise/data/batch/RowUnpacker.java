package dev.reprise.data.batch;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Utf8;
import java.util.Arrays;

/**
 * Reads one batch that {@link RowPacker} wrote. However damaged it is, no piece is out of bounds.
 */
final class RowUnpacker {
  private static final Column[] KINDS = Column.values();

  private final ByteReader in = new ByteReader();
  private final Rows rows;

  RowUnpacker(Bytes batch, Rows into) {
    this.rows = into;
    if (batch.to() + Long.BYTES <= batch.array().length) {
      in.reset(batch.array(), batch.from() + 2, batch.to());
    } else {
      in.reset(
          Arrays.copyOfRange(batch.array(), batch.from(), batch.to() + Long.BYTES),
          2,
          batch.length());
    }
  }

  static boolean isPacked(Bytes batch) {
    return batch.length() > 2
        && batch.array()[batch.from()] == (byte) 0x80
        && batch.array()[batch.from() + 1] == 0;
  }

  static int count(Bytes batch) {
    return count(new ByteReader().reset(batch.array(), batch.from() + 2, batch.to()));
  }

  private static int count(ByteReader in) {
    long count = in.readVarint();
    check(count > 0 && count <= RowPacker.MAX_ROWS, "a count of rows");
    return (int) count;
  }

  private static void check(boolean valid, String what) {
    if (!valid) {
      throw new Malformed("a packed batch has " + what + " that is out of range");
    }
  }

  void unpack() {
    int count = count(in);
    var columns = new Column[in.readByte()];
    check(
        columns.length >= RowLayout.LEADING_COLUMNS && columns.length <= RowLayout.MAX_COLUMNS,
        "a count of columns");
    for (int column = 0; column < columns.length; column++) {
      int kind = in.readByte();
      check(
          kind < KINDS.length
              && (column >= RowLayout.LEADING_COLUMNS
                  || KINDS[kind] == RowLayout.WHOLE.columns[column]),
          "a kind of column");
      columns[column] = KINDS[kind];
    }
    rows.layout = rows.layout.has(columns) ? rows.layout : RowLayout.of(columns);
    rows.stride = rows.layout.rowBytes();
    rows.count = count;
    rows.reserve((long) count * rows.stride);
    for (int column = 0; column < columns.length; column++) {
      column(column, Stripe.of(rows, column));
    }
    check(in.remaining() == 0, "a length");
  }

  private void column(int column, Stripe to) {
    Column[] columns = rows.layout.columns;
    if (columns[column].bytes() == 0) {
      return;
    }
    int form = in.readByte();
    if (form == RowPacker.SAME) {
      int twin = in.readByte();
      check(twin < column && columns[twin].bytes() == columns[column].bytes(), "a twin column");
      copy(to, rows.layout.offsets[twin] - to.first(), columns[column].bytes() - 8);
      if (columns[column] == Column.PIECE && (rows.asciiColumns & bitOf(twin)) != 0) {
        rows.asciiColumns |= bitOf(column);
      }
    } else if (columns[column] != Column.PIECE) {
      numbers(to);
    } else if (form == RowPacker.INLINE || form == RowPacker.INLINE_HEX) {
      inline(to, form == RowPacker.INLINE_HEX);
    } else if (form == RowPacker.INLINE_FEW) {
      inlineDictionary(to);
    } else {
      int start = rows.pieces.size();
      if (form == RowPacker.DICTIONARY) {
        dictionary(to);
      } else if (form == RowPacker.AFFIXED) {
        affixed(to);
      } else {
        pieces(to, form);
      }
      if (Utf8.isAscii(rows.pieces.array(), start, rows.pieces.size())) {
        rows.asciiColumns |= bitOf(column);
      }
      for (long at = to.first(); at != to.end(); at += to.stride()) {
        Unchecked.putLong(to.array(), at + 8, InlineBytes.ELSEWHERE);
      }
    }
  }

  private long bitOf(int column) {
    return Rows.bitOf(rows.layout.offsets[column]);
  }

  private static void copy(Stripe to, long distance, long toLastWord) {
    byte[] words = to.array();
    long stride = to.stride();
    long at = to.first();
    for (int i = to.count(); i > 0; i--, at += stride) {
      Unchecked.putLong(words, at, Unchecked.getLong(words, at + distance));
      Unchecked.putLong(
          words, at + toLastWord, Unchecked.getLong(words, at + toLastWord + distance));
    }
  }

  private void inline(Stripe to, boolean hex) {
    long inFirst = in.readFixedLong();
    long first = in.readFixedLong();
    long inSecond = in.readFixedLong();
    long second = in.readFixedLong();
    long seconds = 0;
    int shift = Long.bitCount(inFirst);
    int width = Math.ceilDiv(shift + Long.bitCount(inSecond), 8);
    byte[] from = in.array();
    byte[] words = to.array();
    long stride = to.stride();
    long next = in.skip((long) to.count() * width);
    long at = to.first();
    for (int i = to.count(); i > 0; i--, at += stride, next += width) {
      long bits = Unchecked.getLong(from, next);
      long high = unfold(second | Long.expand(bits >>> shift, inSecond), hex);
      Unchecked.putLong(words, at, unfold(first | Long.expand(bits, inFirst), hex));
      Unchecked.putLong(words, at + 8, high);
      seconds |= high;
    }
    check(seconds >>> 60 == 0, "a length");
  }

  private void inlineDictionary(Stripe to) {
    int count = in.readByte();
    int first = in.position();
    for (int piece = 0; piece < count; piece++) {
      in.skip(Long.BYTES);
      check(in.readFixedLong() >>> 60 == 0, "a length");
    }
    numbers(to);
    byte[] from = in.array();
    byte[] words = to.array();
    for (long at = to.first(), end = to.end(); at != end; at += to.stride()) {
      long index = Unchecked.getLong(words, at);
      check(index >= 0 && index < count, "an index");
      Unchecked.putLong(words, at, Unchecked.getLong(from, first + 16 * index));
      Unchecked.putLong(words, at + 8, Unchecked.getLong(from, first + 16 * index + 8));
    }
  }

  private static long unfold(long word, boolean hex) {
    return hex ? Digits.unfoldHex(word) : word;
  }

  private void numbers(Stripe to) {
    int nibbles = in.readByte();
    check(nibbles <= 2 * Long.BYTES, "a width");
    long least = in.readZigzag();
    if (nibbles > RowPacker.MAX_PAIRED_NIBBLES) {
      singles(to, least, nibbles / 2);
    } else {
      pairs(to, least, nibbles);
    }
  }

  private void singles(Stripe to, long least, int width) {
    long mask = LittleEndian.lowBytes(-1, width);
    byte[] from = in.array();
    byte[] words = to.array();
    long stride = to.stride();
    long next = in.skip((long) to.count() * width);
    long at = to.first();
    for (int i = to.count(); i > 0; i--, at += stride, next += width) {
      Unchecked.putLong(words, at, least + (Unchecked.getLong(from, next) & mask));
    }
  }

  private void pairs(Stripe to, long least, int nibbles) {
    int shift = 4 * nibbles;
    long mask = (1L << shift) - 1;
    byte[] from = in.array();
    byte[] words = to.array();
    long stride = to.stride();
    long next = in.skip((long) Math.ceilDiv(to.count(), 2) * nibbles);
    long at = to.first();
    for (int i = to.count() / 2; i > 0; i--, at += 2 * stride, next += nibbles) {
      long pair = Unchecked.getLong(from, next);
      Unchecked.putLong(words, at, least + (pair & mask));
      Unchecked.putLong(words, at + stride, least + ((pair >>> shift) & mask));
    }
    if (to.count() % 2 == 1) {
      Unchecked.putLong(words, at, least + (Unchecked.getLong(from, next) & mask));
    }
  }

  private void pieces(Stripe to, int form) {
    numbers(to);
    if (form == RowPacker.PATTERN || form == RowPacker.HEX) {
      pattern(to, form == RowPacker.HEX);
      return;
    }
    check(form == RowPacker.PLAIN, "a form");
    byte[] words = to.array();
    long stride = to.stride();
    long bits = 0;
    long next = rows.pieces.size();
    for (long at = to.first(), end = to.end(); at != end; at += stride) {
      long length = Unchecked.getLong(words, at);
      Unchecked.putLong(words, at, next << 32 | length);
      bits |= length;
      next += length;
    }
    check(bits >>> 31 == 0, "a length");
    long bytes = next - rows.pieces.size();
    rows.pieces.write(in.array(), in.skip(bytes), (int) bytes);
  }

  private void affixed(Stripe to) {
    int prefixBytes = in.readByte();
    int prefix = in.skip(prefixBytes);
    int suffixBytes = in.readByte();
    int suffix = in.skip(suffixBytes);
    int next = in.skip(in.readFixedInt());
    int limit = in.position();
    numbers(to);
    byte[] from = in.array();
    ByteWriter pieces = rows.pieces;
    for (long at = to.first(), end = to.end(); at != end; at += to.stride()) {
      long length = Unchecked.getLong(to.array(), at) - 1;
      check(length >= -1 && length <= limit - next, "a length");
      int start = pieces.size();
      if (length >= 0) {
        pieces.writeVarint(2 * (prefixBytes + length + suffixBytes));
        pieces.writeFew(from, prefix, prefixBytes);
        pieces.writeFew(from, next, (int) length);
        pieces.writeFew(from, suffix, suffixBytes);
        next += (int) length;
      }
      Unchecked.putLong(to.array(), at, InlineBytes.place(start, pieces.size() - start));
    }
    check(next == limit && pieces.size() <= Rows.MAX_BYTES, "a length");
  }

  private void pattern(Stripe to, boolean hex) {
    int room = in.readByte() * Long.BYTES;
    int first = rows.pieces.size();
    long bytes = (long) to.count() * room;
    check(
        room <= RowPacker.MAX_PATTERN_WORDS * Long.BYTES && first + bytes <= Rows.MAX_BYTES,
        "a length");
    byte[] words = to.array();
    long stride = to.stride();
    long signs = 0;
    for (long at = to.first(), end = to.end(), next = first;
        at != end;
        at += stride, next += room) {
      long length = Unchecked.getLong(words, at);
      Unchecked.putLong(words, at, next << 32 | length);
      signs |= length | (room - length);
    }
    check(signs >= 0, "a length");
    byte[] pieces = rows.pieces.reserve((int) bytes);
    rows.pieces.size(first + (int) bytes);
    for (int offset = 0; offset < room; offset += Long.BYTES) {
      bits(new Stripe(pieces, (long) first + offset, room, to.count()), hex);
    }
    if (hex) {
      Digits.unfoldHex(pieces, first, (int) bytes / Long.BYTES);
    }
  }

  private void bits(Stripe to, boolean hex) {
    long varying = in.readFixedLong();
    long others = in.readFixedLong();
    if (hex && RowPacker.isPaired(varying)) {
      pairedBits(to, varying, others);
      return;
    }
    int width = Math.ceilDiv(Long.bitCount(varying), 8);
    byte[] from = in.array();
    byte[] words = to.array();
    long stride = to.stride();
    long next = in.skip((long) to.count() * width);
    for (long at = to.first(), end = to.end(); at != end; at += stride, next += width) {
      Unchecked.putLong(words, at, others | Long.expand(Unchecked.getLong(from, next), varying));
    }
  }

  private void pairedBits(Stripe to, long varying, long others) {
    int nibbles = Math.ceilDiv(Long.bitCount(varying), 4);
    byte[] from = in.array();
    byte[] words = to.array();
    long stride = to.stride();
    long nibble = 2L * in.skip((long) Math.ceilDiv(to.count(), 2) * nibbles);
    for (long at = to.first(), end = to.end(); at != end; at += stride, nibble += nibbles) {
      long bits = Unchecked.getLong(from, nibble >>> 1) >>> (4 * (nibble & 1));
      Unchecked.putLong(words, at, others | Long.expand(bits, varying));
    }
  }

  private void dictionary(Stripe to) {
    int count = count(in);
    var distinct = new Stripe(new byte[count * Long.BYTES], 0, Long.BYTES, count);
    pieces(distinct, in.readByte());
    numbers(to);
    for (long at = to.first(); at != to.end(); at += to.stride()) {
      long index = Unchecked.getLong(to.array(), at);
      check(index >= 0 && index < count, "an index");
      Unchecked.putLong(to.array(), at, Unchecked.getLong(distinct.array(), index * Long.BYTES));
    }
  }
}
