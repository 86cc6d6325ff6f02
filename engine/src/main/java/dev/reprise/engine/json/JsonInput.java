package dev.reprise.engine.json;

import static dev.reprise.engine.bytes.LittleEndian.HIGH_BITS;
import static dev.reprise.engine.bytes.LittleEndian.getLong;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.reprise.engine.bytes.Utf8;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A strict cursor over one line of JSON. The line must end in a line feed, with {@link #PADDING}
 * more bytes in the array after it. No token can hold a line feed, so that is the only end that
 * needs checking for, and eight bytes can be looked at at a time.
 *
 * <p>Each read method skips white space before its value. Generated readers call them by name.
 */
final class JsonInput {
  /** The most bytes that {@link #takeExactly} compares. */
  static final int MAX_EXACT = 24;

  static final int PADDING = MAX_EXACT;

  /** What {@link #nextField} returns at the end of the object. */
  static final int END = -2;

  private static final int MAX_NESTING = 1000;
  private static final int MAX_NUMBER_CHARS = 1000;
  private static final long ONES = 0x0101010101010101L;
  private static final long[] POWERS = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000};

  private byte[] array = new byte[0];
  private int position;
  private char[] chars = new char[64];

  /** A cursor over a copy of a line that has no line feed. */
  static JsonInput copyOf(byte[] line, int from, int to) {
    byte[] padded = new byte[to - from + 1 + PADDING];
    System.arraycopy(line, from, padded, 0, to - from);
    padded[to - from] = '\n';
    var input = new JsonInput();
    input.reset(padded, 0);
    return input;
  }

  @SuppressWarnings("ReferenceEquality")
  void reset(byte[] newArray, int newPosition) {
    if (array != newArray) { // Spares the collector's write barrier.
      array = newArray;
    }
    position = newPosition;
  }

  int position() {
    return position;
  }

  void position(int newPosition) {
    position = newPosition;
  }

  /** Skips white space, and returns the next byte. */
  int peek() {
    int next = array[position];
    return next > ' ' || next == '\n' ? next : skipSpace();
  }

  private int skipSpace() {
    int next = array[position];
    while (next == ' ' || next == '\t' || next == '\r') {
      next = array[++position];
    }
    return next;
  }

  boolean take(char token) {
    if (peek() != token) {
      return false;
    }
    position++;
    return true;
  }

  void expect(char token, String description) {
    if (!take(token)) {
      throw expected(description);
    }
  }

  void skipByteOrderMark() {
    takeExactly(0xBFBBEF, 0, 0, 3);
  }

  /** Passes over the next {@code length} bytes if they are the start of these three words. */
  boolean takeExactly(long first, long second, long third, int length) {
    int at = position;
    long difference = (getLong(array, at) ^ first) & Names.mask(length);
    if (length > 8) {
      difference |= (getLong(array, at + 8) ^ second) & Names.mask(length - 8);
    }
    if (length > 16) {
      difference |= (getLong(array, at + 16) ^ third) & Names.mask(length - 16);
    }
    if (difference != 0) {
      return false;
    }
    position = at + length;
    return true;
  }

  private boolean takeWord(String word) {
    if (peek() != word.charAt(0)) {
      return false;
    }
    for (int i = 1; i < word.length(); i++) {
      if (array[position + i] != word.charAt(i)) {
        return false;
      }
    }
    position += word.length();
    return true;
  }

  boolean takeNull() {
    return takeWord("null");
  }

  boolean readBoolean() {
    if (takeWord("true")) {
      return true;
    }
    if (takeWord("false")) {
      return false;
    }
    throw expected("true or false");
  }

  // Objects and arrays.

  /** Enters an object, and returns whether it has a first member. */
  boolean openObject() {
    expect('{', "an object");
    return !take('}');
  }

  /** After a member, returns whether the object has another. */
  boolean moreInObject() {
    if (take(',')) {
      return true;
    }
    expect('}', "',' or '}'");
    return false;
  }

  boolean openArray() {
    expect('[', "an array");
    return !take(']');
  }

  boolean moreInArray() {
    if (take(',')) {
      return true;
    }
    expect(']', "',' or ']'");
    return false;
  }

  /** Enters an object, and goes on as {@link #nextField}. */
  int firstField(Names names) {
    return openObject() ? knownField(names) : END;
  }

  /** Moves to the value of the next field that has one of the names, and returns its index. */
  int nextField(Names names) {
    return moreInObject() ? knownField(names) : END;
  }

  private int knownField(Names names) {
    do {
      int nameAt = position;
      int field = readName(names, "a field name in quotes");
      expect(':', "':'");
      if (field != Names.UNKNOWN) {
        return field;
      }
      try {
        skipValue(0);
      } catch (BadLine e) {
        position = nameAt;
        throw e.inField(abbreviated(readString()));
      }
    } while (moreInObject());
    return END;
  }

  /** Reads a string that must be one of the names. */
  int readMember(Names names) {
    int start = position;
    int member = readName(names, "a string");
    if (member == Names.UNKNOWN) {
      position = start;
      throw expected("one of " + names);
    }
    return member;
  }

  private int readName(Names names, String description) {
    expect('"', description);
    int start = position;
    int end = plainEnd(start);
    if (array[end] != '"') {
      return names.find(decodeString());
    }
    position = end + 1;
    return names.find(array, start, end - start);
  }

  /** Checks a value and passes over it. */
  void skipValue(int nesting) {
    int next = peek();
    if (next == '"') {
      skipString("a string");
    } else if (next == '-' || isDigit(next)) {
      skipNumber("a value");
    } else if (next == '{' || next == '[') {
      skipContainer(next, nesting + 1);
    } else if (!takeNull() && !takeWord("true") && !takeWord("false")) {
      throw expected("a value");
    }
  }

  private void skipContainer(int opening, int nesting) {
    if (nesting > MAX_NESTING) {
      throw new BadLine("it is nested more than " + MAX_NESTING + " deep");
    }
    if (opening == '[') {
      for (boolean more = openArray(); more; more = moreInArray()) {
        skipValue(nesting);
      }
    } else {
      for (boolean more = openObject(); more; more = moreInObject()) {
        skipString("a field name in quotes");
        expect(':', "':'");
        skipValue(nesting);
      }
    }
  }

  // Strings.

  String readString() {
    expect('"', "a string");
    int start = position;
    int end = plainEnd(start);
    if (array[end] != '"') {
      return decodeString();
    }
    position = end + 1;
    return Utf8.ascii(array, start, end - start);
  }

  private void skipString(String description) {
    expect('"', description);
    for (position = plainEnd(position); array[position] != '"'; position = plainEnd(position)) {
      readSpecial();
    }
    position++;
  }

  /** Finds the first quote, backslash, control character or byte that is not ASCII. */
  private int plainEnd(int from) {
    int at = from;
    long special = special(getLong(array, at));
    while (special == 0) {
      at += 8;
      special = special(getLong(array, at));
    }
    return at + (Long.numberOfTrailingZeros(special) >>> 3);
  }

  /** Sets the top bit of the first byte that a JSON string can't hold as plain ASCII, if any. */
  static long special(long word) {
    // Flipping bit 1 moves the quote (0x22) to 0x20, next to the control characters.
    long quoteOrControl = (word ^ 0x02 * ONES) - 0x21 * ONES;
    long backslash = (word ^ '\\' * ONES) - ONES;
    return (quoteOrControl | backslash | word) & HIGH_BITS;
  }

  private String decodeString() {
    int count = 0;
    while (true) {
      int end = plainEnd(position);
      if (count + end - position + 2 > chars.length) {
        chars = Arrays.copyOf(chars, Math.max(count + end - position + 2, chars.length * 2));
      }
      for (int at = position; at < end; at++) {
        chars[count++] = (char) array[at];
      }
      position = end;
      if (array[end] == '"') {
        position++;
        return new String(chars, 0, count);
      }
      count += Character.toChars(readSpecial(), chars, count);
    }
  }

  /** Reads an escape or a character that is not ASCII. */
  private int readSpecial() {
    int next = array[position];
    if (next == '\\') {
      return readEscape();
    }
    if (next == '\n' || (next == '\r' && array[position + 1] == '\n')) {
      throw new BadLine("the line ends inside a string");
    }
    if (next >= 0) {
      throw new BadLine("a string holds the control character 0x%02X unescaped".formatted(next));
    }
    int point = Utf8.codePointAt(array, position, array.length);
    if (point < 0 || Utf8.isSurrogate(point)) {
      throw new BadLine(notUtf8(next));
    }
    position += Utf8.width(point);
    return point;
  }

  private static String notUtf8(int next) {
    return "the byte 0x%02X is not valid UTF-8; convert the file to UTF-8".formatted(next & 0xFF);
  }

  private int readEscape() {
    int letter = array[position + 1];
    int simple = "\"\\/bfnrt".indexOf(letter);
    if (simple >= 0) {
      position += 2;
      return "\"\\/\b\f\n\r\t".charAt(simple);
    }
    int unit = 0;
    for (int i = 2; i < 6; i++) {
      if (letter != 'u' || !HexFormat.isHexDigit(array[position + i])) {
        throw expected("a valid escape");
      }
      unit = unit << 4 | HexFormat.fromHexDigit(array[position + i]);
    }
    position += 6;
    return unit;
  }

  // Numbers.

  int readInt() {
    long value = readLong();
    if (value != (int) value) {
      throw outOfRange(value, "int");
    }
    return (int) value;
  }

  long readLong() {
    int sign = peek() == '-' ? 1 : 0;
    int start = position + sign;
    long word = getLong(array, start);
    int digits = leadingDigits(word);
    long value = valueOfDigits(word, digits);
    boolean plain = digits == 1 || (digits > 1 && (byte) word != '0');
    if (digits == 8) {
      word = getLong(array, start + 8);
      int more = leadingDigits(word);
      plain &= more < 8;
      value = value * POWERS[more & 7] + valueOfDigits(word, more);
      digits += more;
    }
    int after = array[start + digits];
    if (!plain || after == '.' || (after | 0x20) == 'e') {
      return readAnyLong();
    }
    position = start + digits;
    return sign == 0 ? value : -value;
  }

  private static int leadingDigits(long word) {
    long notDigit = ((word + 0x46 * ONES) | (word - '0' * ONES)) & HIGH_BITS;
    return Long.numberOfTrailingZeros(notDigit) >>> 3;
  }

  private static long valueOfDigits(long word, int digits) {
    int half = 32 - 4 * digits; // In two steps, since a shift by 64 does nothing.
    long value = (word & 0x0F * ONES) << half << half;
    value = ((value * (10 << 8 | 1)) >>> 8) & 0x00FF00FF00FF00FFL;
    value = ((value * (100 << 16 | 1)) >>> 16) & 0x0000FFFF0000FFFFL;
    return (value * (10_000L << 32 | 1)) >>> 32;
  }

  private long readAnyLong() {
    String text = readNumber("a whole number");
    BigDecimal number = decimal(text);
    try {
      return number.longValueExact();
    } catch (ArithmeticException e) {
      throw number.abs().compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0
          ? outOfRange(abbreviated(text), "long")
          : new BadLine("expected a whole number, but found " + abbreviated(text));
    }
  }

  BigDecimal readDecimal() {
    return decimal(readNumber("a number"));
  }

  private static BigDecimal decimal(String text) {
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw new BadLine("the exponent of " + abbreviated(text) + " is too large");
    }
  }

  double readDouble() {
    if (peek() == '"') {
      return readNotFinite();
    }
    String text = readNumber("a number");
    double value = NumberInput.parseDouble(text, true);
    if (Double.isInfinite(value)) {
      throw outOfRange(abbreviated(text), "double");
    }
    return value;
  }

  float readFloat() {
    if (peek() == '"') {
      return (float) readNotFinite();
    }
    String text = readNumber("a number");
    float value = NumberInput.parseFloat(text, true);
    if (Float.isInfinite(value)) {
      throw outOfRange(abbreviated(text), "float");
    }
    return value;
  }

  private double readNotFinite() {
    int start = position;
    String text = readString();
    if (text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity")) {
      return Double.parseDouble(text);
    }
    position = start;
    throw expected("a number");
  }

  private String readNumber(String description) {
    peek();
    int start = position;
    skipNumber(description);
    if (position - start > MAX_NUMBER_CHARS) {
      throw new BadLine("a number is longer than " + MAX_NUMBER_CHARS + " characters");
    }
    return Utf8.ascii(array, start, position - start);
  }

  private void skipNumber(String description) {
    int first = array[position] == '-' ? position + 1 : position;
    int at = skipDigits(first, description);
    if (array[first] == '0' && at > first + 1) {
      throw expected("a number without leading zeros");
    }
    if (array[at] == '.') {
      at = skipDigits(at + 1, description);
    }
    if ((array[at] | 0x20) == 'e') {
      at = skipDigits(array[at + 1] == '+' || array[at + 1] == '-' ? at + 2 : at + 1, description);
    }
    position = at;
  }

  private int skipDigits(int from, String description) {
    int at = from;
    while (isDigit(array[at])) {
      at++;
    }
    if (at == from) {
      throw expected(description);
    }
    return at;
  }

  private static boolean isDigit(int next) {
    return next >= '0' && next <= '9';
  }

  // Errors.

  static BadLine outOfRange(Object value, String type) {
    return new BadLine(value + " is out of range for the type " + type);
  }

  /** Says what stands at the cursor instead of {@code description}. */
  BadLine expected(String description) {
    if (peek() == '\n') {
      return new BadLine("expected " + description + ", but the line ends");
    }
    int end = position;
    while (end < position + 64 && array[end] != '\n') {
      end++;
    }
    String found = new String(array, position, end - position, StandardCharsets.UTF_8);
    boolean utf16 = found.indexOf(0) >= 0 && found.indexOf(0) < 4;
    return new BadLine(
        "expected "
            + description
            + ", but found "
            + (utf16
                ? "a zero byte; if the file is UTF-16, convert it to UTF-8"
                : abbreviated(found.strip())));
  }

  /** Makes input fit for a message: short, and without characters that a terminal would obey. */
  static String abbreviated(String text) {
    String shown = text.length() > 40 ? text.substring(0, 37) + "..." : text;
    return shown.replaceAll("[\\p{Cc}\\p{Cs}]", "?");
  }
}
