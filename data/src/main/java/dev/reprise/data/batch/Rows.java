package dev.reprise.data.batch;

import dev.reprise.data.bytes.Ascii;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Varints;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A batch of keyed records as a task reads them, with a cursor. Rows have a fixed width, so a
 * number takes one load. Whatever is not a number is a {@link InlineBytes} of canonical bytes.
 *
 * <pre>
 * row = event time: FIXED | key: PIECE | the value's columns, which its {@link RowCodec} chooses
 * </pre>
 *
 * The value's columns, joined, are its canonical bytes. So rows turn into {@link Records} without a
 * schema, and any record is a row whose value is one piece.
 */
public sealed class Rows permits RowWriter {
  static final int TIME = 0;
  static final int KEY = 8;
  static final int VALUE = 24;

  /** Both arrays go on for this long, for those who read whole words. */
  static final int SLACK_BYTES = 80;

  /** Rows are sent long before they reach this, beyond which only a damaged batch would unpack. */
  static final int MAX_BYTES = 3 * Records.MAX_BYTES;

  /** The pieces that are not inline. */
  final ByteWriter pieces = new ByteWriter(0);

  byte[] words = {};
  RowLayout layout = RowLayout.WHOLE;
  int stride = layout.rowBytes();
  int count;

  /**
   * Which columns have only ASCII in their pieces, as {@link #bitOf} has them. Checking a batch's
   * at once spares each string its own check, and the branches on its length.
   */
  long asciiColumns;

  /** Where the cursor's row starts. */
  long at;

  private final ByteReader reader = new ByteReader();
  private final ByteWriter joined = new ByteWriter(0);

  /** A batch's records in canonical form. It is the batch itself unless that is packed. */
  public static Bytes canonical(Bytes batch) {
    if (!RowUnpacker.isPacked(batch)) {
      return batch;
    }
    var rows = new Rows();
    var records = new ByteWriter(4 * batch.length());
    rows.load(batch);
    for (int row = 0; row < rows.count; row++) {
      rows.moveTo(row);
      rows.appendRow(records);
    }
    return Bytes.of(records);
  }

  /** About how many bytes a batch's records take in canonical form, without unpacking it. */
  public static int weight(Bytes batch) {
    return batch.length() + (RowUnpacker.isPacked(batch) ? 32 * RowUnpacker.count(batch) : 0);
  }

  /** How many records a packed batch has. One that is not packed counts as one. */
  public static int packedCount(Bytes batch) {
    return RowUnpacker.isPacked(batch) ? RowUnpacker.count(batch) : Math.min(1, batch.length());
  }

  /** Takes the records of a batch, which is packed or canonical. */
  public final void load(Bytes batch) {
    pieces.release();
    joined.release();
    asciiColumns = 0;
    if (RowUnpacker.isPacked(batch)) {
      new RowUnpacker(batch, this).unpack();
    } else {
      loadCanonical(batch);
    }
    pieces.reserve(SLACK_BYTES);
  }

  /** Likewise, in a layout that the codec reads. */
  public final void load(Bytes batch, RowCodec<?> codec) {
    load(batch);
    if (!isWhole() && !codec.layout().isWhole() && !codec.layout().has(layout.columns)) {
      load(canonical(batch));
    }
  }

  private void loadCanonical(Bytes batch) {
    layout = RowLayout.WHOLE;
    stride = layout.rowBytes();
    count = 0;
    pieces.write(batch.array(), batch.from(), batch.length());
    for (var all = new Records().reset(pieces.array(), 0, pieces.size()); all.next(); count++) {
      moveTo(count);
      reserve(at + stride);
      put(TIME, all.time());
      putElsewhere(KEY, all.keyOffset(), all.keyLength());
      putElsewhere(VALUE, all.valueOffset(), all.end() - all.valueOffset());
    }
  }

  /** Makes room for rows of so many bytes in all. */
  final void reserve(long bytes) {
    if (bytes + SLACK_BYTES > words.length) {
      words = Arrays.copyOf(words, Math.toIntExact(bytes + bytes / 2 + SLACK_BYTES));
    }
  }

  public final int count() {
    return count;
  }

  /** Moves the cursor to a row, which must be below {@link #count}. */
  public final void moveTo(int row) {
    at = (long) row * stride;
  }

  public final long time() {
    return word(TIME);
  }

  /** The array that the row's key is in. All the keys of a loaded batch are in the same one. */
  public final byte[] keys() {
    return arrayOf(KEY);
  }

  public final int keyOffset() {
    return offsetOf(KEY);
  }

  public final int keyLength() {
    return lengthOf(KEY);
  }

  /** The key's two words, as {@link InlineBytes} describes them. */
  public final long firstOfKey() {
    return word(KEY);
  }

  public final long secondOfKey() {
    return word(KEY + 8);
  }

  public final long keyHash() {
    return Keys.hash(keys(), keyOffset(), keyLength());
  }

  /**
   * Gives the offset in {@link #keys}, length and hash of so many rows' keys, from the cursor on.
   */
  public final void readKeys(int rows, int[] offsets, int[] lengths, long[] hashes) {
    if (secondOfKey() < 0) {
      readKeysElsewhere(rows, offsets, lengths, hashes);
      return;
    }
    byte[] from = words;
    long next = at + KEY;
    for (int i = 0, step = stride; i < rows; i++, next += step) {
      long second = Unchecked.getLong(from, next + 8);
      offsets[i] = (int) next;
      lengths[i] = InlineBytes.inlineLength(second);
      hashes[i] = InlineBytes.hash(Unchecked.getLong(from, next), second);
    }
  }

  private void readKeysElsewhere(int rows, int[] offsets, int[] lengths, long[] hashes) {
    long next = at + KEY;
    for (int i = 0; i < rows; i++, next += stride) {
      long place = Unchecked.getLong(words, next);
      offsets[i] = InlineBytes.offset(place);
      lengths[i] = InlineBytes.length(place);
      hashes[i] = Keys.hash(pieces.array(), offsets[i], lengths[i]);
    }
  }

  /** The canonical bytes of the row's value, until the next call. */
  public final ByteReader value() {
    if (isWhole()) {
      return piece(VALUE);
    }
    joined.release();
    appendValue(joined);
    return reader.reset(joined.reserve(ByteReader.LOOK_AHEAD), 0, joined.size());
  }

  /** Appends the row in canonical form. */
  public final void appendRow(ByteWriter out) {
    int valueOffset = Records.begin(out, keys(), keyOffset(), keyLength(), time());
    appendValue(out);
    Records.finish(out, valueOffset);
  }

  private void appendValue(ByteWriter out) {
    for (int column = RowLayout.LEADING_COLUMNS; column < layout.columns.length; column++) {
      int cell = layout.offsets[column];
      switch (layout.columns[column]) {
        case NUMBER -> out.writeZigzag(word(cell));
        case FIXED -> out.writeFixedLong(word(cell));
        case FLOAT -> out.writeFixedInt((int) word(cell));
        case PIECE -> appendPiece(cell, out);
        case FIRST_CASE -> out.writeZigzag(0);
        case SECOND_CASE -> out.writeZigzag(1);
      }
    }
  }

  void appendPiece(int cell, ByteWriter out) {
    if (out.size() > MAX_BYTES) {
      throw new Malformed("a packed batch holds more than a task could have sent");
    }
    out.writeFew(arrayOf(cell), offsetOf(cell), lengthOf(cell));
  }

  // What generated codecs call, with a column's offset in the cursor's row.

  final boolean isWhole() {
    return layout.isWhole();
  }

  final long word(int cell) {
    return Unchecked.getLong(words, at + cell);
  }

  final void put(int cell, long word) {
    Unchecked.putLong(words, at + cell, word);
  }

  final void putElsewhere(int cell, int offset, int length) {
    put(cell, InlineBytes.place(offset, length));
    put(cell + 8, InlineBytes.ELSEWHERE);
  }

  final ByteReader piece(int cell) {
    int offset = offsetOf(cell);
    return reader.reset(arrayOf(cell), offset, offset + lengthOf(cell));
  }

  final String string(int cell) {
    long first = word(cell);
    long second = word(cell + 8);
    // Only ASCII is inline, so no byte has its top bit set, as all have for a piece elsewhere.
    return Ascii.isAscii(first | second)
        ? InlineBytes.string(first, second)
        : stringElsewhere(cell);
  }

  final @Nullable String flaggedString(int cell) {
    return word(cell - Long.BYTES) == 0 ? null : string(cell);
  }

  final @Nullable Object flaggedBigDecimal(int cell) {
    return word(cell - Long.BYTES) == 0 ? null : Scalars.read(Kind.DECIMAL, piece(cell));
  }

  final @Nullable Object nullableLong(int cell) {
    long first = word(cell);
    long second = word(cell + 8);
    long varint = first >>> 8 | second << 56;
    if (second >= 0 && Varints.endsIn(varint)) {
      return (byte) first == 0 ? null : Varints.unzigzag(Varints.take(varint));
    }
    ByteReader in = piece(cell);
    return Scalars.readIndex(in, 2) == 0 ? null : in.readZigzag();
  }

  private String stringElsewhere(int cell) {
    byte[] array = pieces.array();
    int offset = InlineBytes.offset(word(cell));
    int length = InlineBytes.length(word(cell)) - 1;
    return (asciiColumns & bitOf(cell)) != 0 && array[offset] == 2 * length && length >= 0
        ? Ascii.string(array, offset + 1, length)
        : Scalars.readString(piece(cell));
  }

  static long bitOf(int cell) {
    return 1L << (cell / (2 * Long.BYTES));
  }

  final byte[] arrayOf(int cell) {
    return word(cell + 8) < 0 ? pieces.array() : words;
  }

  final int offsetOf(int cell) {
    return word(cell + 8) < 0 ? InlineBytes.offset(word(cell)) : (int) at + cell;
  }

  final int lengthOf(int cell) {
    long second = word(cell + 8);
    return second < 0 ? InlineBytes.length(word(cell)) : InlineBytes.inlineLength(second);
  }
}
