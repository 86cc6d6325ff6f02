package dev.reprise.data.batch;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.codec.Decimals;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.record.Records;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The rows that wait on one route. The cursor stays after the last, where there is always room for
 * another, so most rows take one check in all.
 */
public final class RowWriter extends Rows {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int FETCHED_BYTES = 2048;

  /** How far {@link #fetchAhead} has gone. */
  private long fetched;

  /** A row that ends at or beyond this may need more room, or be the last. */
  private long limit;

  /** Where the pieces of the last whole row end. */
  private int piecesEnd;

  /** A task has many routes, so each keeps room for little more than a full batch. */
  private long keptBytes = ByteWriter.ORDINARY_BYTES;

  private int pieceStart;

  /** Kept here too, because a load from the new row would wait for its cache line. */
  private long firstKeyWord;

  private long secondKeyWord;

  public RowWriter(RowLayout layout) {
    this.layout = layout;
    stride = layout.rowBytes();
    reserve(stride);
  }

  public RowWriter(RowCodec<?> codec) {
    this(codec.layout());
  }

  /** Starts a row, in place of any that was started but did not {@link #end}. */
  public void begin(long time, InlineBytes inlineKey) {
    put(TIME, time);
    firstKeyWord = inlineKey.low;
    secondKeyWord = inlineKey.secondWord();
    putKey(KEY);
  }

  /** Likewise with the canonical bytes of any key. */
  public void begin(long time, ByteWriter key) {
    put(TIME, time);
    firstKeyWord = InlineBytes.place(pieces.size(), key.size());
    secondKeyWord = InlineBytes.ELSEWHERE;
    beginPiece().writeFew(key.array(), 0, key.size());
    putKey(KEY);
  }

  /**
   * Adds the row, and says whether the rows now take {@code fullBytes} or more.
   *
   * @throws IllegalArgumentException if its value is over {@link Records#MAX_BYTES}
   */
  public boolean end(long fullBytes) {
    if (at + stride >= limit) {
      return endAndSettle(fullBytes);
    }
    count++;
    at += stride;
    return false;
  }

  private boolean endAndSettle(long fullBytes) {
    int bytes = pieces.size() - piecesEnd > Records.MAX_BYTES / 2 ? value().remaining() : 0;
    if (bytes > Records.MAX_BYTES) {
      pieces.size(piecesEnd);
      throw new IllegalArgumentException(
          "a record takes " + bytes + " bytes, and the limit is " + Records.MAX_BYTES);
    }
    count++;
    at += stride;
    piecesEnd = pieces.size();
    keptBytes = Math.min(fullBytes, ByteWriter.ORDINARY_BYTES) * 3 / 2;
    reserve(at + stride);
    if (at + stride >= fetched) {
      fetchAhead();
    }
    limit = Math.min(Math.min(fullBytes - piecesEnd, fetched), words.length - SLACK_BYTES - stride);
    return at + piecesEnd >= fullBytes;
  }

  /**
   * Brings the next rows' cache lines in together. The processor can't follow a hundred routes at
   * once, so each row would otherwise wait for its own.
   */
  private void fetchAhead() {
    fetched = at + stride + FETCHED_BYTES;
    long end = Math.min(fetched, words.length - Long.BYTES);
    for (long line = at; line < end; line += CACHE_LINE_BYTES) {
      Unchecked.putLong(words, line, 0);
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

  @Override
  void appendPiece(int cell, ByteWriter out) {
    out.writeFew(arrayOf(cell), offsetOf(cell), lengthOf(cell));
  }

  void clear() {
    pieces.release(keptBytes);
    piecesEnd = 0;
    count = 0;
    at = 0;
    limit = 0;
    fetched = 0;
  }

  /** Returns where the piece for {@link #endPiece} is to be written. */
  ByteWriter beginPiece() {
    limit = 0;
    pieceStart = pieces.size();
    return pieces;
  }

  void endPiece(int cell) {
    putElsewhere(cell, pieceStart, pieces.size() - pieceStart);
  }

  /** Says before a piece whether its value is there. That of a null is empty. */
  void putFlag(int cell, @Nullable Object value) {
    put(cell - Long.BYTES, value == null ? 0 : 1);
    if (value == null) {
      put(cell, 0);
      put(cell + 8, 0);
    }
  }

  void putString(int cell, String value) {
    var piece = new InlineBytes();
    piece.appendString(value);
    if (piece.isInline()) {
      put(cell, piece.low);
      put(cell + 8, piece.secondWord());
    } else {
      putStringElsewhere(cell, value);
    }
  }

  void putNullableLong(int cell, @Nullable Object value) {
    var piece = new InlineBytes();
    piece.appendNullableLong(value);
    if (value == null || piece.isInline()) {
      put(cell, piece.low);
      put(cell + 8, piece.secondWord());
    } else {
      beginPiece().writeZigzag(1);
      pieces.writeZigzag((Long) value);
      endPiece(cell);
    }
  }

  private void putStringElsewhere(int cell, String value) {
    Scalars.writeString(value, beginPiece());
    endPiece(cell);
  }

  /** Puts a string's canonical bytes, which have two words' room after them in their array. */
  void putText(int cell, byte[] from, int offset, int length) {
    long word = Unchecked.getLong(from, offset);
    long second = InlineBytes.secondOfCanonical(word, Unchecked.getLong(from, offset + 8L));
    if (second >= 0) {
      put(cell, InlineBytes.firstOfCanonical(word));
      put(cell + 8, second);
    } else {
      beginPiece().writeFew(from, offset, length);
      endPiece(cell);
    }
  }

  /** Generated codecs call this and {@link #putString} by the name of the type. */
  void putBigDecimal(int cell, BigDecimal value) {
    long word = Decimals.word(value);
    if (word != 0) {
      put(cell, word);
      put(cell + 8, (long) Decimals.width(word) << 56);
    } else {
      Scalars.write(Kind.DECIMAL, value, beginPiece());
      endPiece(cell);
    }
  }

  /** Gives a column the key's piece, which a packed batch then holds once. */
  void putKey(int cell) {
    put(cell, firstKeyWord);
    put(cell + 8, secondKeyWord);
  }
}
