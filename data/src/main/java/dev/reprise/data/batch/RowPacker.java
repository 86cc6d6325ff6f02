package dev.reprise.data.batch;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import java.util.Objects;

/**
 * Packs one edge's batches for a channel, and so for the consumer's log. Each column takes as many
 * nibbles a row as this batch needs. A batch unpacks alone, so an outlier widens no other, and a
 * reader may start at any.
 *
 * <pre>
 * batch   = 0x80 0x00 | rows: varint | columns: u8 | each {@link Column}'s ordinal: u8 | column...
 * column  = form: u8 | what the form says; or nothing, if it has no word
 *
 * form
 * SAME        the number of an earlier column that has the same words: u8
 * PLAIN       numbers, or for pieces their lengths: numbers | their bytes
 * INLINE      bits of both words | each piece's that vary, the first word's and then the second's
 * PATTERN     their lengths: numbers | words in the longest: u8 | for each word: bits | each piece's that vary
 * INLINE_FEW  distinct pieces: u8 | both words of each | each row's index: numbers
 * INLINE_HEX  as INLINE, of words that {@link Digits#foldHex} has folded
 * HEX         as PATTERN, of such words; varying bits that fit 8 nibbles are paired, as numbers are
 * AFFIXED     of strings: their prefix, then their suffix, each after its length: u8
 *             | the length of the rest: i32 | what each has between the two
 *             | the length of that plus 1, or 0 for a piece that is empty: numbers
 * DICTIONARY  distinct pieces: varint | their form: u8 | what that says | each row's index: numbers
 *
 * numbers = nibbles: u8 | least: zigzag | each number less the least, in so many nibbles, and one
 *           more number if they are odd in count and have at most 8 nibbles
 * bits    = the bits that vary: i64 | the others: i64; those that vary take whole bytes
 * </pre>
 *
 * No canonical batch starts as this does, since the length of its first key has no needless byte.
 */
public final class RowPacker {
  static final int SAME = 0;
  static final int PLAIN = 1;
  static final int PATTERN = 2;
  static final int DICTIONARY = 3;
  static final int INLINE = 4;
  static final int HEX = 5;
  static final int INLINE_HEX = 6;
  static final int AFFIXED = 7;
  static final int INLINE_FEW = 8;
  static final int MAX_AFFIX_BYTES = 255;
  static final int MAX_PATTERN_WORDS = 8;
  static final int MAX_PAIRED_NIBBLES = 8;

  /** Whoever packs rows does so before they are this many. */
  static final int MAX_ROWS = 1 << 14;

  /** For fewer pieces than this, no form saves as much as its header takes. */
  private static final int FEW = 12;

  /** Each column tries every form once in so many batches, and keeps to the best in between. */
  private static final int TRIAL_PERIOD = 64;

  private static final byte[] INLINE_FORMS = {INLINE, INLINE_HEX, INLINE_FEW};
  private static final byte[] OTHER_FORMS = {PLAIN, PATTERN, HEX, AFFIXED, DICTIONARY};

  private static final byte[] NO_PIECES = {};

  private final ByteWriter out = new ByteWriter(0);
  private final ByteWriter gathered = new ByteWriter(0);
  private final PieceDictionary dictionary = new PieceDictionary();
  private final byte[] forms = new byte[RowLayout.MAX_COLUMNS];
  private final int[] twins = new int[RowLayout.MAX_COLUMNS];
  private byte[] pieces = NO_PIECES;
  private int untilTrial;

  /** The least and the greatest of the numbers that were last written. */
  private long least;

  private long greatest;

  /** Empties rows, of which there must be some. The result lasts until the next call. */
  @SuppressWarnings("EnumOrdinal")
  public Bytes pack(RowWriter rows) {
    Objects.checkIndex(rows.count - 1, MAX_ROWS);
    Column[] columns = rows.layout.columns;
    out.clear();
    out.writeByte(0x80);
    out.writeByte(0);
    out.writeVarint(rows.count);
    out.writeByte(columns.length);
    for (int column = 0; column < columns.length; column++) {
      out.writeByte(columns[column].ordinal());
      twins[column] = columns[column].bytes() == 0 ? -1 : twinOf(rows, column);
    }
    boolean trial = rows.count >= FEW && untilTrial-- == 0;
    untilTrial = trial ? TRIAL_PERIOD : untilTrial;
    for (int column = 0; column < columns.length; column++) {
      if (columns[column].bytes() == 0) {
        continue;
      }
      Stripe words = Stripe.of(rows, column);
      if (twins[column] >= 0) {
        out.writeByte(SAME);
        out.writeByte(twins[column]);
      } else if (columns[column] != Column.PIECE) {
        out.writeByte(PLAIN);
        numbers(words, -1);
      } else if (trial) {
        forms[column] = tryEachForm(words, rows.pieces);
      } else if (!inline(words, forms[column])) {
        moveElsewhere(words, rows.pieces);
        pieces(words, forms[column]);
      }
    }
    rows.clear();
    pieces = NO_PIECES;
    Bytes batch = Bytes.of(out);
    out.release();
    return batch;
  }

  /** An earlier column that is the same in every row, or -1. */
  private static int twinOf(Rows rows, int column) {
    int bytes = rows.layout.columns[column].bytes();
    Stripe words = Stripe.of(rows, column);
    for (int other = 0; other < column; other++) {
      long distance = rows.layout.offsets[other] - words.first();
      if (rows.layout.columns[other].bytes() == bytes && areSame(words, distance, bytes - 8)) {
        return other;
      }
    }
    return -1;
  }

  private static boolean areSame(Stripe words, long distance, long toLastWord) {
    byte[] from = words.array();
    long stride = words.stride();
    long at = words.first();
    for (int i = words.count(); i > 0; i--, at += stride) {
      if (Unchecked.getLong(from, at) != Unchecked.getLong(from, at + distance)
          || Unchecked.getLong(from, at + toLastWord)
              != Unchecked.getLong(from, at + toLastWord + distance)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Writes nothing and returns false unless the form is for inline pieces, there are enough pieces,
   * all are inline, and few of them are distinct or fewer than 64 of their bits vary.
   */
  private boolean inline(Stripe words, int form) {
    boolean hex = form == INLINE_HEX;
    int count = words.count();
    if (count < FEW || (form != INLINE && !hex)) {
      return count >= FEW
          && form == INLINE_FEW
          && (inlineDictionary(words) || inline(words, INLINE));
    }
    byte[] from = words.array();
    long stride = words.stride();
    long first = fold(Unchecked.getLong(from, words.first()), hex);
    long second = fold(Unchecked.getLong(from, words.first() + 8), hex);
    long inFirst = 0;
    long inSecond = 0;
    long at = words.first();
    for (int i = 0; i < count; i++, at += stride) {
      inFirst |= fold(Unchecked.getLong(from, at), hex) ^ first;
      inSecond |= fold(Unchecked.getLong(from, at + 8), hex) ^ second;
    }
    int shift = Long.bitCount(inFirst);
    int bits = shift + Long.bitCount(inSecond);
    if ((second | inSecond) < 0 || bits >= Long.SIZE) {
      return false;
    }
    out.writeByte(form);
    bits(inFirst, first);
    bits(inSecond, second);
    int width = Math.ceilDiv(bits, 8);
    byte[] to = out.reserve(count * width + Long.BYTES);
    long next = out.size();
    at = words.first();
    for (int i = 0; i < count; i++, at += stride, next += width) {
      long low = Long.compress(fold(Unchecked.getLong(from, at), hex), inFirst);
      long high = Long.compress(fold(Unchecked.getLong(from, at + 8), hex), inSecond);
      Unchecked.putLong(to, next, low | high << shift);
    }
    out.size((int) next);
    return true;
  }

  private static long fold(long word, boolean hex) {
    return hex ? Digits.foldHex(word) : word;
  }

  /** Says which bits vary, and returns the bytes that they take. */
  private int bits(long varying, long sample) {
    out.writeFixedLong(varying);
    out.writeFixedLong(sample & ~varying);
    return Math.ceilDiv(Long.bitCount(varying), 8);
  }

  /** Leaves no piece inline, as every other form needs. */
  private void moveElsewhere(Stripe words, ByteWriter elsewhere) {
    byte[] from = words.array();
    for (long at = words.first(); at != words.end(); at += words.stride()) {
      long second = Unchecked.getLong(from, at + 8);
      if (second >= 0) {
        int offset = elsewhere.size();
        elsewhere.writeFixedLong(Unchecked.getLong(from, at));
        elsewhere.writeFixedLong(second);
        Unchecked.putLong(from, at, InlineBytes.place(offset, InlineBytes.inlineLength(second)));
      }
    }
    pieces = elsewhere.reserve(Rows.SLACK_BYTES);
  }

  /** Writes the bits of each word that are in {@code mask}. */
  private void numbers(Stripe words, long mask) {
    byte[] from = words.array();
    long stride = words.stride();
    int count = words.count();
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    long at = words.first();
    for (int i = 0; i < count; i++, at += stride) {
      long word = Unchecked.getLong(from, at) & mask;
      low = Math.min(low, word);
      high = Math.max(high, word);
    }
    least = low;
    greatest = high;
    int nibbles = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(high - low), 4);
    nibbles += nibbles > MAX_PAIRED_NIBBLES ? nibbles % 2 : 0;
    out.writeByte(nibbles);
    out.writeZigzag(low);
    if (nibbles > MAX_PAIRED_NIBBLES) {
      singles(words, nibbles / 2);
    } else if (nibbles > 0) {
      pairs(words, nibbles);
    }
  }

  private void singles(Stripe words, int width) {
    byte[] from = words.array();
    byte[] to = out.reserve(words.count() * width + Long.BYTES);
    long low = least;
    long stride = words.stride();
    long next = out.size();
    long at = words.first();
    for (int i = words.count(); i > 0; i--, at += stride, next += width) {
      Unchecked.putLong(to, next, Unchecked.getLong(from, at) - low);
    }
    out.size((int) next);
  }

  /** Two numbers take as many bytes as each takes nibbles, and one store. */
  private void pairs(Stripe words, int nibbles) {
    byte[] from = words.array();
    byte[] to = out.reserve(words.count() * nibbles + Long.BYTES);
    long low = least;
    long stride = words.stride();
    long next = out.size();
    long at = words.first();
    int shift = 4 * nibbles;
    for (int i = words.count() / 2; i > 0; i--, at += 2 * stride, next += nibbles) {
      long first = (Unchecked.getLong(from, at) - low) & 0xFFFFFFFFL;
      Unchecked.putLong(to, next, first | (Unchecked.getLong(from, at + stride) - low) << shift);
    }
    out.size((int) next);
    if (words.count() % 2 == 1) {
      out.writeLowBytes((Unchecked.getLong(from, at) - low) & 0xFFFFFFFFL, nibbles);
    }
  }

  /** Writes a column, and returns the form to give it from now on. */
  private byte tryEachForm(Stripe words, ByteWriter elsewhere) {
    int start = out.size();
    byte best = PLAIN;
    int fewest = Integer.MAX_VALUE;
    for (byte form : INLINE_FORMS) {
      out.size(start);
      int bytes = inline(words, form) ? out.size() - start + handicap(form, words) : fewest;
      best = bytes < fewest ? form : best;
      fewest = Math.min(bytes, fewest);
    }
    out.size(start);
    if (fewest <= 40 && inline(words, best)) {
      return best;
    }
    moveElsewhere(words, elsewhere);
    for (byte form : OTHER_FORMS) {
      out.size(start);
      pieces(words, form);
      int bytes = out.size() - start + handicap(form, words);
      best = bytes < fewest ? form : best;
      fewest = Math.min(bytes, fewest);
    }
    out.size(start);
    pieces(words, best);
    return best;
  }

  /** The time that a form takes to write and read, as so many bytes more than plain pieces. */
  private static int handicap(int form, Stripe words) {
    return words.count()
        * switch (form) {
          case INLINE -> -5;
          case INLINE_FEW -> -4;
          case INLINE_HEX -> -3;
          case AFFIXED, DICTIONARY -> 1;
          case HEX -> 2;
          default -> 0;
        };
  }

  private void pieces(Stripe words, int form) {
    if (form == AFFIXED && affixed(words)) {
      return;
    }
    int tag = out.size();
    out.writeByte(DICTIONARY);
    if (form == DICTIONARY && words.count() >= FEW) {
      dictionary(words);
      return;
    }
    numbers(words, 0xFFFFFFFFL);
    boolean patterned =
        form >= PATTERN && words.count() >= FEW && greatest <= MAX_PATTERN_WORDS * Long.BYTES;
    boolean hex = form == HEX || form == INLINE_HEX;
    out.array()[tag] = (byte) (!patterned ? PLAIN : hex ? HEX : PATTERN);
    if (patterned) {
      pattern(words, hex);
      return;
    }
    for (long at = words.first(); at != words.end(); at += words.stride()) {
      long piece = Unchecked.getLong(words.array(), at);
      out.writeFew(pieces, InlineBytes.offset(piece), InlineBytes.length(piece));
    }
  }

  /** Writes nothing and returns false unless the pieces are strings with something in common. */
  private boolean affixed(Stripe words) {
    Affixes affixes = words.count() < FEW ? null : Affixes.of(words, pieces);
    if (affixes != null) {
      out.writeByte(AFFIXED);
      gathered.clear();
      affixes.write(words, pieces, out, gathered);
      numbers(Stripe.of(gathered), -1);
    }
    return affixes != null;
  }

  private void pattern(Stripe words, boolean hex) {
    out.writeByte(Math.ceilDiv((int) greatest, Long.BYTES));
    byte[] column = gathered.reserve((words.count() + 1) * Long.BYTES);
    for (int offset = 0; offset < greatest; offset += Long.BYTES) {
      long used = LittleEndian.lowBytes(-1, (int) greatest - offset);
      gather(words, offset, hex ? '0' * LittleEndian.ONES : 0, column);
      if (hex) {
        Digits.foldHex(column, 0, words.count());
      }
      long varying = varying(column, words.count()) & used;
      int width = bits(varying, Unchecked.getLong(column, 0) & used);
      if (hex && isPaired(varying)) {
        pairedBits(words.count(), varying);
        continue;
      }
      byte[] to = out.reserve(words.count() * width + Long.BYTES);
      long next = out.size();
      long end = width == 0 ? 0 : (long) words.count() * Long.BYTES;
      for (long at = 0; at != end; at += Long.BYTES, next += width) {
        Unchecked.putLong(to, next, Long.compress(Unchecked.getLong(column, at), varying));
      }
      out.size((int) next);
    }
  }

  static boolean isPaired(long varying) {
    return varying != 0 && Long.bitCount(varying) <= 4 * MAX_PAIRED_NIBBLES;
  }

  private void pairedBits(int count, long varying) {
    int nibbles = Math.ceilDiv(Long.bitCount(varying), 4);
    byte[] column = gathered.array();
    Unchecked.putLong(column, (long) count * Long.BYTES, 0);
    byte[] to = out.reserve(count * nibbles + Long.BYTES);
    long next = out.size();
    long end = 2L * Long.BYTES * Math.ceilDiv(count, 2);
    for (long at = 0; at != end; at += 2 * Long.BYTES, next += nibbles) {
      long first = Long.compress(Unchecked.getLong(column, at), varying);
      long second = Long.compress(Unchecked.getLong(column, at + Long.BYTES), varying);
      Unchecked.putLong(to, next, first | second << (4 * nibbles));
    }
    out.size((int) next);
  }

  /** Copies the word at an offset of each piece, with the padding's bytes where it has ended. */
  private void gather(Stripe words, int offset, long padding, byte[] column) {
    byte[] from = words.array();
    byte[] bytes = pieces;
    long stride = words.stride();
    long end = words.end();
    boolean ragged = least != greatest && least < offset + Long.BYTES;
    for (long at = words.first(), next = 0; at != end; at += stride, next += Long.BYTES) {
      long piece = Unchecked.getLong(from, at);
      long word = Unchecked.getLong(bytes, (piece >>> 32) + offset);
      if (ragged) {
        int left = Math.max(0, InlineBytes.length(piece) - offset);
        word = LittleEndian.lowBytes(word ^ padding, left) ^ padding;
      }
      Unchecked.putLong(column, next, word);
    }
  }

  /** The bits in which so many words differ. */
  private static long varying(byte[] column, int count) {
    long first = Unchecked.getLong(column, 0);
    long varying = 0;
    for (int i = 0; i < count; i++) {
      varying |= Unchecked.getLong(column, (long) i * Long.BYTES) ^ first;
    }
    return varying;
  }

  private void dictionary(Stripe words) {
    dictionary.index(words, pieces);
    Stripe distinct = Stripe.of(dictionary.distinct);
    out.writeVarint(distinct.count());
    pieces(distinct, isEven(distinct) ? PATTERN : PLAIN);
    numbers(Stripe.of(dictionary.indexes), -1);
  }

  /** Writes nothing and returns false unless all pieces are inline, and few are distinct. */
  private boolean inlineDictionary(Stripe words) {
    if (!dictionary.indexInline(words)) {
      return false;
    }
    out.writeByte(INLINE_FEW);
    out.writeByte(dictionary.distinct.size() / Column.PIECE.bytes());
    out.write(dictionary.distinct.array(), 0, dictionary.distinct.size());
    numbers(Stripe.of(dictionary.indexes), -1);
    return true;
  }

  /** Whether the first and last pieces are as long, as all are where a pattern is likely to pay. */
  private static boolean isEven(Stripe words) {
    return Unchecked.getInt(words.array(), words.first())
        == Unchecked.getInt(words.array(), words.end() - words.stride());
  }
}
