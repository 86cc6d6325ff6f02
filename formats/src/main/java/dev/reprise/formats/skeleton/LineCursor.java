package dev.reprise.formats.skeleton;

import static dev.reprise.data.bytes.Ascii.specialInJson;
import static dev.reprise.data.bytes.Digits.NIBBLES;
import static dev.reprise.data.bytes.LittleEndian.HIGH_BITS;
import static dev.reprise.data.bytes.LittleEndian.ONES;
import static dev.reprise.data.bytes.LittleEndian.firstMarked;
import static dev.reprise.data.bytes.Unchecked.getByte;
import static dev.reprise.data.bytes.Unchecked.getInt;
import static dev.reprise.data.bytes.Unchecked.getLong;
import static dev.reprise.data.bytes.Unchecked.putByte;
import static dev.reprise.data.bytes.Unchecked.putLong;
import static dev.reprise.formats.skeleton.MatchingSteps.NO;

import dev.reprise.data.bytes.Days;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.Varints;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.JsonValues;
import java.time.Month;
import java.time.Year;

/**
 * What a task's generated parser works on: the value that it has just matched, and the rows that it
 * packs into. The methods here are the larger steps, which are compiled once for all parsers; the
 * small ones are in {@link MatchingSteps}, {@link PackingSteps} and {@link MakingSteps}.
 *
 * <p>A {@code match} method takes a place in a line, and returns the place after its value, or
 * {@link MatchingSteps#NO}. It never passes a line feed, and looks at most {@link #PADDING} bytes
 * beyond one. A {@code pack} method packs that value at an offset in the rows, and returns the
 * next.
 */
final class LineCursor {
  static final int PADDING = 64;
  static final int MAX_HEX_BYTES = 128;

  private static final int MAX_DECIMAL_DIGITS = 18;
  private static final int MAX_INTEGER_DIGITS = 19;
  private static final long CASE_FIELD = new Template('"' + JsonLines.CASE_FIELD + '"').fixed[0];

  final JsonValues general = new JsonValues();

  /** Whether the line lacks a field that has a default. Only the general parser knows those. */
  boolean needsDefault;

  /**
   * Whether each map that is made will be turned into a plain class's own, and is seen by no code.
   */
  boolean mapsAreHidden;

  /** Where the line starts. */
  int start;

  /** Where the object or array that was last parsed ends. */
  int end;

  /** An integer, a decimal's digits, a flag, a constant's index, seconds, or half a UUID. */
  long number;

  /** A time's fraction, or the other half of a UUID. */
  long more;

  /** The first byte of a packed decimal or time. */
  int head;

  int offsetMinutes;

  /** Whether the string is plain ASCII. Otherwise it is {@link #decoded}. */
  boolean plain;

  private String decoded = "";
  private char[] chars = {};
  private final long[] nibbles = new long[MAX_HEX_BYTES / 8];

  byte[] rows = {};
  int size;

  /** No piece may start beyond this offset of the rows. */
  int limit;

  final long[] slots = new long[PackedLines.SLOTS];

  /** By the number that defines a piece or a word, 1 if a line has used it. */
  byte[] used = {};

  /** Any whole number that a long holds, and that prints as it was written. */
  int matchAnyInteger(byte[] line, int at) {
    boolean negative = getByte(line, at) == '-';
    int first = negative ? at + 1 : at;
    number = 0;
    int after = addDigits(line, first);
    if (!isWholePart(line, first, after)
        || after - first > MAX_INTEGER_DIGITS
        || number < (negative ? 1 : 0)) {
      return NO;
    }
    number = negative ? -number : number;
    return after;
  }

  /** A number without an exponent. */
  int matchDecimal(byte[] line, int at) {
    int sign = getByte(line, at) == '-' ? 1 : 0;
    int first = at + sign;
    number = 0;
    int point = addDigits(line, first);
    int after = point;
    int scale = 0;
    if (getByte(line, point) == '.') {
      after = addDigits(line, point + 1);
      scale = after - point - 1;
      if (scale == 0) {
        return NO;
      }
    }
    head = 2 * scale + sign;
    return isWholePart(line, first, point)
            && point - first + scale <= MAX_DECIMAL_DIGITS
            && (getByte(line, after) | 0x20) != 'e'
        ? after
        : NO;
  }

  private static boolean isWholePart(byte[] line, int from, int to) {
    return to - from == 1 || (to > from && getByte(line, from) != '0');
  }

  private int addDigits(byte[] line, int from) {
    for (int at = from; ; at += 8) {
      long word = getLong(line, at);
      int count = Long.numberOfTrailingZeros(Digits.others(word)) >>> 3;
      int unused = 32 - 4 * count;
      number = number * MatchingSteps.POWERS[count] + Digits.valueOf(word << unused << unused);
      if (count < 8) {
        return at + count;
      }
    }
  }

  /** The rest of a string, up to its closing quote. It opened {@code before} bytes earlier. */
  int matchText(byte[] line, int at, int before) {
    int stop = plainEnd(line, at);
    plain = getByte(line, stop) == '"';
    return plain ? stop : matchOtherText(line, at - before, stop);
  }

  /** As {@link #matchText}, for a string that is only checked. */
  int matchUnreadText(byte[] line, int at) {
    int stop = plainEnd(line, at);
    return getByte(line, stop) == '"' ? stop : general.skipRestOfString(line, stop) - 1;
  }

  /** As {@link JsonValues#plainEnd}, with no branch on a length below 32. */
  private static int plainEnd(byte[] line, int at) {
    int first =
        firstMarked(specialInJson(getLong(line, at)), specialInJson(getLong(line, at + 8L)));
    int second =
        firstMarked(specialInJson(getLong(line, at + 16L)), specialInJson(getLong(line, at + 24L)));
    int length = first + (second & -(first >>> 4));
    return length < 32 ? at + length : JsonValues.plainEnd(line, at + 32);
  }

  private int matchOtherText(byte[] line, int quote, int stop) {
    decoded = general.stringPlainUpTo(line, quote, stop);
    return general.end() - 1;
  }

  /** The string that {@link #matchText} found, from its opening quote to after its closing one. */
  String matchedText(byte[] line, int from, int to) {
    return plain ? MakingSteps.ofPlain(line, from, to) : decoded;
  }

  /** The string that fits a template with text that is not ASCII, from its opening quote. */
  String matchedWide(byte[] line, int from, WideString template) {
    chars = chars.length < template.length() ? new char[template.length()] : chars;
    return template.fill(line, from, chars);
  }

  /** Any value at all. It throws rather than return {@link MatchingSteps#NO}. */
  int matchAny(byte[] line, int at) {
    return general.skip(line, at);
  }

  int matchUuid(byte[] line, int at, int letters) {
    long first = getLong(line, at);
    long second = twoInts(line, at + 9L, at + 14L);
    long third = twoInts(line, at + 19L, at + 24L);
    long fourth = getLong(line, at + 28L);
    long a = Digits.unhex(first);
    long b = Digits.unhex(second);
    long c = Digits.unhex(third);
    long d = Digits.unhex(fourth);
    long wrong =
        (Digits.hex(a, letters) ^ first)
            | (Digits.hex(b, letters) ^ second)
            | (Digits.hex(c, letters) ^ third)
            | (Digits.hex(d, letters) ^ fourth)
            | ((getLong(line, at + 8L) ^ '-' * ONES) & 0xFF00000000FFL)
            | ((getLong(line, at + 18L) ^ '-' * ONES) & 0xFF00000000FFL);
    number = Long.compress(a, NIBBLES) | Long.compress(b, NIBBLES) << 32;
    more = Long.compress(c, NIBBLES) | Long.compress(d, NIBBLES) << 32;
    return wrong == 0 ? at + 36 : NO;
  }

  private static long twoInts(byte[] line, long low, long high) {
    return Integer.toUnsignedLong(getInt(line, low)) | (long) getInt(line, high) << 32;
  }

  int matchHex(byte[] line, int at, Template template) {
    for (int i = 0; i < template.fixed.length; i++) {
      long word = getLong(line, at + 8L * i);
      long marks = template.marks[i];
      long values = Digits.unhex(word);
      long expected = template.fixed[i] | (Digits.hex(values, template.letters) & marks);
      if (((word ^ expected) & (marks | template.fixedMask[i])) != 0) {
        return NO;
      }
      nibbles[i] = Long.compress(values, marks & NIBBLES);
    }
    return at + template.length;
  }

  /** A time as ISO 8601 has it, with seconds, and perhaps a fraction and a zone. */
  int matchTime(byte[] line, int at) {
    long date = getLong(line, at); // 2027-01-
    long clock = getLong(line, at + 8L); // 31T03:00
    long last = getInt(line, at + 16L) & 0xFFFFFFL; // :00
    int between = (int) (clock >>> 16) & 0xFF;
    long dateDigits = Long.compress(date, 0x00FFFF00FFFFFFFFL) | clock << 48;
    long clockDigits = Long.compress(clock, 0xFFFF00FFFF000000L) << 16 | last >>> 8 << 48 | 0x3030;
    if ((date & 0xFF0000FF00000000L) != 0x2D00002D00000000L
        || (byte) (clock >>> 40) != ':'
        || (byte) last != ':'
        || (between != 'T' && between != ' ')
        || (Digits.others(dateDigits) | Digits.others(clockDigits)) != 0) {
      return NO;
    }
    long days = pairs(dateDigits);
    long times = pairs(clockDigits);
    int year = pair(days, 0) * 100 + pair(days, 1);
    int month = pair(days, 2);
    int day = pair(days, 3);
    if (month < 1
        || month > 12
        || day < 1
        || (day > 28 && day > Month.of(month).length(Year.isLeap(year)))
        || pair(times, 1) > 23
        || pair(times, 2) > 59
        || pair(times, 3) > 59) {
      return NO;
    }
    int after = at + 19;
    head = between == ' ' ? PackedLines.SPACED : 0;
    number = 0;
    if (getByte(line, after) == '.') {
      after = addDigits(line, at + 20);
      if (after == at + 20 || after > at + 29) {
        return NO;
      }
      head |= after - at - 20;
    }
    more = number;
    number =
        Days.of(year, month, day) * 86_400L
            + pair(times, 1) * 3600L
            + pair(times, 2) * 60L
            + pair(times, 3);
    return zone(line, after);
  }

  private int zone(byte[] line, int at) {
    long word = getLong(line, at); // +01:00
    offsetMinutes = 0;
    if ((byte) word == 'Z') {
      head |= PackedLines.UTC;
      return at + 1;
    }
    if ((byte) word != '+' && (byte) word != '-') {
      return at;
    }
    long digits = Long.compress(word, 0xFFFF00FFFF00L) | 0x30303030L << 32;
    long offset = pairs(digits);
    head |= (byte) word == '+' ? PackedLines.EAST : PackedLines.WEST;
    offsetMinutes = pair(offset, 0) * 60 + pair(offset, 1);
    return Digits.others(digits) == 0
            && (byte) (word >>> 24) == ':'
            && pair(offset, 0) < 18
            && pair(offset, 1) < 60
        ? at + 6
        : NO;
  }

  private static long pairs(long digits) {
    return ((digits & NIBBLES) * (10 << 8 | 1)) >>> 8;
  }

  private static int pair(long pairs, int index) {
    return (int) (pairs >>> (16 * index)) & 0xFF;
  }

  /** Guesses which case an object is: returns where the next case's name in the line starts. */
  int matchCaseField(byte[] line, int from) {
    int at = from;
    while (getByte(line, at) != '\n' && (getLong(line, at) ^ CASE_FIELD) << 8 != 0) {
      // To the byte before the next that may be an "@", or to the next that may be a line feed.
      long word = getLong(line, at + 1L);
      long stops = zeroBytes(word ^ '\n' * ONES) | zeroBytes(getLong(line, at + 2L) ^ '@' * ONES);
      at += 1 + (Long.numberOfTrailingZeros(stops | 1L << 63) >>> 3);
    }
    at += getByte(line, at) == '\n' ? 0 : JsonLines.CASE_FIELD.length() + 2;
    while (": \t\r".indexOf(getByte(line, at)) >= 0) {
      at++;
    }
    return at;
  }

  /** Sets the top bit of the first byte that is zero. Later bytes mean nothing. */
  private static long zeroBytes(long word) {
    return (word - ONES) & ~word & HIGH_BITS;
  }

  int packDecimal(int at) {
    putByte(rows, at, head);
    return PackingSteps.varint(number, rows, at + 1);
  }

  int packTime(int at, int slot) {
    putByte(rows, at, head);
    int next = Varints.putZigzag(number - slots[slot], rows, at + 1);
    next = (head & PackedLines.FRACTION_DIGITS) == 0 ? next : PackingSteps.varint(more, rows, next);
    return (head & PackedLines.ZONE) < PackedLines.EAST
        ? next
        : Varints.put(offsetMinutes, rows, next);
  }

  int packHex(int at, Template template) {
    int next = at;
    long pending = 0;
    int bits = 0;
    for (int i = 0; i < template.marks.length; i++) {
      pending |= nibbles[i] << bits;
      bits += Long.bitCount(template.marks[i]) >>> 1;
      putLong(rows, next, pending);
      next += bits >>> 3;
      pending >>>= bits & ~7;
      bits &= 7;
    }
    return at + template.packedBytes;
  }

  int packText(int at, byte[] line, int from, int to, Alphabet alphabet) {
    int length = to - from;
    int next = Varints.put(4L * length + 3, rows, at);
    if (alphabet != Alphabet.ANY && narrow(line, from, length, alphabet, next)) {
      return next + ((3 * length + 3) >>> 2);
    }
    putByte(rows, at, getByte(rows, at) ^ 2);
    if (length > 32) {
      System.arraycopy(line, from, rows, next, length);
    } else {
      putLong(rows, next, getLong(line, from));
      putLong(rows, next + 8L, getLong(line, from + 8L));
      putLong(rows, next + 16L, getLong(line, from + 16L));
      putLong(rows, next + 24L, getLong(line, from + 24L));
    }
    return next + length;
  }

  /** Packs six bits a character, and returns whether the alphabet has them all. */
  private boolean narrow(byte[] line, int from, int length, Alphabet alphabet, int at) {
    byte[] to = rows;
    long last = (long) from + Math.max(0, (length - 1) & -8);
    long next = at;
    long wide = 0;
    long fitting = -1;
    for (long place = from; place != last; place += 8, next += 6) {
      long word = getLong(line, place);
      putLong(to, next, Long.compress(word, Alphabet.KEPT));
      wide |= word;
      fitting &= alphabet.fitting(word);
    }
    long mask = length == 0 ? 0 : -1L >>> (-8 * length);
    long word = getLong(line, last) & mask;
    putLong(to, next, Long.compress(word, Alphabet.KEPT));
    return ((wide | word) & HIGH_BITS) == 0
        && (~(fitting & (alphabet.fitting(word) | ~mask)) & Alphabet.LEFT_OUT) == 0;
  }
}
