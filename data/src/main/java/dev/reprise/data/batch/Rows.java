package dev.reprise.data.batch;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import java.util.Arrays;

/**
 * A batch of keyed records as a task writes and reads them, with a cursor. A row has one word for
 * each {@link Column}, so a number takes one store or load. All else is a piece of canonical bytes.
 *
 * <pre>
 * row = event time: FIXED | key: PIECE | the value's columns, which its {@link RowCodec} chooses
 * </pre>
 *
 * The value's columns, joined, are its canonical bytes. So rows turn into {@link Records} without a
 * schema, and any record is a row whose value is one piece.
 */
@SuppressWarnings("ReferenceEquality") // Rows of one piece share their array of columns.
public final class Rows {
  static final int TIME = 0;
  static final int KEY = 1;
  static final int VALUE = 2;
  static final int MAX_COLUMNS = 64;
  static final Column[] WHOLE = {Column.FIXED, Column.PIECE, Column.PIECE};

  /** The array of pieces goes on for this long, for those who read whole words. */
  static final int SLACK_BYTES = 80;

  /** Rows are sent long before they reach this, beyond which only a damaged batch would unpack. */
  static final int MAX_BYTES = 3 * Records.MAX_BYTES;

  final ByteWriter words = new ByteWriter(0);
  final ByteWriter pieces = new ByteWriter(0);
  Column[] columns = WHOLE;
  int stride = WHOLE.length * Long.BYTES;
  int count;

  private final ByteReader reader = new ByteReader();
  private final ByteWriter joined = new ByteWriter(0);
  private long at;

  /** Where the pieces of the last whole row end. */
  private int piecesEnd;

  /** Makes rows to {@link #load} batches into. */
  public Rows() {}

  /** Makes rows for a codec to write. */
  public Rows(RowCodec<?> codec) {
    reset(codec.layout().columns);
  }

  /** A batch's records in canonical form. It is the batch itself unless that is packed. */
  public static Bytes canonical(Bytes batch) {
    if (!RowUnpacker.isPacked(batch)) {
      return batch;
    }
    var rows = new Rows();
    var records = new ByteWriter(4 * batch.length());
    rows.load(batch);
    rows.checkExpansion();
    rows.drainTo(records);
    return Bytes.of(records);
  }

  /** About how many bytes a batch's records take in canonical form, without unpacking it. */
  public static int weight(Bytes batch) {
    return batch.length() + (RowUnpacker.isPacked(batch) ? 32 * RowUnpacker.count(batch) : 0);
  }

  void reset(Column[] newColumns) {
    columns = newColumns;
    stride = newColumns.length * Long.BYTES;
    clear();
  }

  public void clear() {
    words.clear();
    pieces.clear();
    piecesEnd = 0;
    count = 0;
  }

  /** Takes the records of a batch, which is packed or canonical. */
  public void load(Bytes batch) {
    if (RowUnpacker.isPacked(batch)) {
      new RowUnpacker(batch, this).unpack();
    } else {
      loadCanonical(batch);
    }
    pieces.reserve(SLACK_BYTES);
  }

  /** Likewise, in a layout that the codec reads. */
  public void load(Bytes batch, RowCodec<?> reader) {
    load(batch);
    Column[] own = reader.layout().columns;
    if (own == WHOLE || isWhole() || Arrays.equals(own, columns)) {
      return;
    }
    load(canonical(batch));
  }

  private void loadCanonical(Bytes batch) {
    reset(WHOLE);
    pieces.write(batch.array(), batch.from(), batch.length());
    for (var all = new Records().reset(pieces.array(), 0, pieces.size()); all.next(); count++) {
      words.writeFixedLong(all.time());
      words.writeFixedLong(Column.piece(all.keyOffset(), all.keyLength()));
      words.writeFixedLong(Column.piece(all.valueOffset(), all.end() - all.valueOffset()));
    }
  }

  public int count() {
    return count;
  }

  /** The memory that the rows take. */
  public int bytes() {
    return words.size() + pieces.size();
  }

  /** Starts a row, which counts only once it has {@link #end ended}. */
  public void begin(long time, ByteWriter key) {
    at = words.size();
    words.reserve(stride);
    pieces.size(piecesEnd);
    put(TIME, time);
    put(KEY, Column.piece(piecesEnd, key.size()));
    pieces.writeFew(key.array(), 0, key.size());
  }

  /** Adds the row, unless its value is over {@link Records#MAX_BYTES}. */
  public void end() {
    if (pieces.size() - piecesEnd > Records.MAX_BYTES / 2) {
      checkSize();
    }
    piecesEnd = pieces.size();
    words.size((int) at + stride);
    count++;
  }

  private void checkSize() {
    int bytes = value().remaining();
    if (bytes > Records.MAX_BYTES) {
      throw new IllegalArgumentException(
          "a record takes " + bytes + " bytes, and the limit is " + Records.MAX_BYTES);
    }
  }

  /** Moves the cursor to a row, which must be below {@link #count}. */
  public void moveTo(int row) {
    at = (long) row * stride;
  }

  public long time() {
    return word(TIME);
  }

  /** The array that the keys are in. */
  public byte[] keys() {
    return pieces.array();
  }

  public int keyOffset() {
    return Column.offset(word(KEY));
  }

  public int keyLength() {
    return Column.length(word(KEY));
  }

  public long keyHash() {
    return Keys.hash(keys(), keyOffset(), keyLength());
  }

  /** The canonical bytes of the row's value, until the next call. */
  public ByteReader value() {
    if (isWhole()) {
      return piece(VALUE);
    }
    joined.clear();
    appendValue(joined);
    return reader.reset(joined.reserve(ByteReader.LOOK_AHEAD), 0, joined.size());
  }

  /** Appends the row in canonical form. */
  public void appendRow(ByteWriter out) {
    int valueOffset = Records.begin(out, keys(), keyOffset(), keyLength(), time());
    appendValue(out);
    Records.finish(out, valueOffset);
  }

  private void appendValue(ByteWriter out) {
    for (int column = VALUE; column < columns.length; column++) {
      long word = word(column);
      switch (columns[column]) {
        case NUMBER -> out.writeZigzag(word);
        case FIXED -> out.writeFixedLong(word);
        case FLOAT -> out.writeFixedInt((int) word);
        case PIECE -> out.writeFew(pieces.array(), Column.offset(word), Column.length(word));
      }
    }
  }

  /** Moves every row out, in canonical form. */
  public void drainTo(ByteWriter out) {
    for (int row = 0; row < count; row++) {
      moveTo(row);
      appendRow(out);
    }
    clear();
  }

  /** Refuses rows whose pieces repeat so often that they could not have been written. */
  void checkExpansion() {
    long bytes = 0;
    for (int column = KEY; column < columns.length; column++) {
      for (int row = 0; columns[column] == Column.PIECE && row < count; row++) {
        moveTo(row);
        bytes += Column.length(word(column));
      }
    }
    if (bytes > MAX_BYTES) {
      throw new Malformed("a batch unpacks to " + bytes + " bytes");
    }
  }

  // What generated codecs call, for the row at the cursor.

  boolean isWhole() {
    return columns == WHOLE;
  }

  long word(int column) {
    return Unchecked.getLong(words.array(), at + (long) column * Long.BYTES);
  }

  void put(int column, long word) {
    Unchecked.putLong(words.array(), at + (long) column * Long.BYTES, word);
  }

  ByteReader piece(int column) {
    long piece = word(column);
    int offset = Column.offset(piece);
    return reader.reset(pieces.array(), offset, offset + Column.length(piece));
  }

  String string(int column) {
    long piece = word(column);
    return Scalars.stringAt(pieces.array(), Column.offset(piece), Column.length(piece));
  }

  /** Returns where the piece for {@link #endPiece} is to be written. */
  ByteWriter beginPiece(int column) {
    put(column, pieces.size());
    return pieces;
  }

  void endPiece(int column) {
    int offset = (int) word(column);
    put(column, Column.piece(offset, pieces.size() - offset));
  }

  void putString(int column, String value) {
    int offset = pieces.size();
    Scalars.writeString(value, pieces);
    put(column, Column.piece(offset, pieces.size() - offset));
  }

  /** Gives a column the key's piece, which a packed batch then holds once. */
  void putKey(int column) {
    put(column, word(KEY));
  }
}
