package dev.reprise.data.json;

import static dev.reprise.data.bytes.LittleEndian.lowBytes;
import static dev.reprise.data.bytes.Unchecked.getLong;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.internal.PlainJson;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Unchecked;
import java.util.Arrays;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A strict cursor over one line of JSON. The line must end in a line feed, with {@link #PADDING}
 * more bytes in the array after it. No token can hold a line feed, so that is the only end that
 * needs checking for, and eight bytes can be looked at at a time.
 *
 * <p>Whatever reads a token skips the white space before it.
 */
final class JsonInput {
  /** The most bytes that {@link #takeExactly} compares. */
  static final int MAX_EXACT = 24;

  static final int PADDING = MAX_EXACT;

  /** What {@link #nextField} returns at the end of the object. */
  static final int END = -2;

  /** A lead names field {@code ALIKE - n} in another spelling. */
  private static final int ALIKE = -3;

  private static final int MAX_NESTING = 1000;
  private static final Pattern TOKEN = Pattern.compile("\"[^\"\\\\]*\"|[-+.\\w]+");
  private static final String FIELD_NAME = "a field name in quotes";

  /** The leads that the last line looked up, in order. Most producers write every line alike. */
  private final @Nullable FieldLeadIn[] inOrder = new FieldLeadIn[64];

  /** Leads by a hash of their first word, for producers that don't. */
  private final @Nullable FieldLeadIn[] byStart = new FieldLeadIn[256];

  final int rules;
  private final boolean oldRules;

  /** Whether Reprise wrote the line, so that the limits of input don't apply. */
  boolean isOwn;

  /** Whether the line is read as {@link PlainJson} says. */
  boolean plainOnly;

  /** Where the line's last unknown field that may hold an object has its value. */
  int lastUnknownObject;

  final ByteWriter unescaped = new ByteWriter(0);

  private int absent;

  /** The fields that the object at {@link #surveyed} has by their own names. */
  private final BitSet exact = new BitSet();

  private int surveyed;
  private int nextLead;
  private byte[] array = new byte[0];
  private int position;
  private char[] chars = new char[64];

  /** Reads by that version of the rules. */
  JsonInput(int rules) {
    this.rules = rules;
    this.oldRules = !JsonRule.FOREIGN_FIELDS.isIn(rules);
  }

  boolean follows(JsonRule rule) {
    return rule.isIn(rules);
  }

  void countAbsent() {
    if (follows(JsonRule.DECODING) && ++absent > JsonLines.MOST_ABSENT) {
      throw new BadLine("the line leaves out over " + JsonLines.MOST_ABSENT + " fields");
    }
  }

  boolean hasOldRules() {
    return oldRules;
  }

  @SuppressWarnings("ReferenceEquality")
  void reset(byte[] newArray, int newPosition) {
    if (array != newArray) { // Spares the collector's write barrier.
      array = newArray;
    }
    position = newPosition;
    nextLead = 0;
    surveyed = -1;
    lastUnknownObject = -1;
    absent = 0;
  }

  /** Moves to a copy of a line, to which it adds the line feed and the padding. */
  void resetToCopy(byte[] line, int from, int to) {
    reset(new byte[to - from + 1 + PADDING], 0);
    System.arraycopy(line, from, array, 0, to - from);
    array[to - from] = '\n';
  }

  byte[] array() {
    return array;
  }

  int position() {
    return position;
  }

  void position(int newPosition) {
    position = newPosition;
  }

  /** Scratch space of at least this length, which keeps its contents when it grows. */
  char[] chars(int length) {
    if (length > chars.length) {
      chars = Arrays.copyOf(chars, 2 * length);
    }
    return chars;
  }

  /** Skips white space, and returns the next byte. */
  int peek() {
    int next = Unchecked.getByte(array, position);
    return next > ' ' ? next : skipSpace();
  }

  private int skipSpace() {
    int next = array[position];
    while (next == ' ' || next == '\t' || next == '\r') {
      next = array[++position];
    }
    return next;
  }

  boolean take(char token) {
    if (Unchecked.getByte(array, position) != token && peek() != token) {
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
    long difference = lowBytes(getLong(array, at) ^ first, length);
    if (length > 8) {
      difference |= lowBytes(getLong(array, at + 8L) ^ second, length - 8);
    }
    if (length > 16) {
      difference |= lowBytes(getLong(array, at + 16L) ^ third, length - 16);
    }
    if (difference != 0) {
      return false;
    }
    position = at + length;
    return true;
  }

  private boolean takeWord(long word, int length) {
    peek();
    return takeExactly(word, 0, 0, length);
  }

  boolean takeNull() {
    return takeWord('n' | 'u' << 8 | 'l' << 16 | 'l' << 24, 4);
  }

  private boolean takeTrue() {
    return takeWord('t' | 'r' << 8 | 'u' << 16 | 'e' << 24, 4);
  }

  private boolean takeFalse() {
    return takeWord('f' | 'a' << 8 | 'l' << 16 | 's' << 24 | (long) 'e' << 32, 5);
  }

  boolean readBoolean() {
    boolean value = takeTrue();
    return value || (!takeFalse() && readOtherBoolean());
  }

  private boolean readOtherBoolean() {
    int next = peek();
    if (oldRules || plainOnly) {
      throw expected("true or false");
    } else if (next == '"') {
      return (Boolean) JsonToAvro.parse(this, "true or false", ScalarText::parseBoolean);
    }
    if ((next | 1) != '1' || ",]} \t\r\n".indexOf(array[position + 1]) < 0) {
      throw expected("true or false");
    }
    position++;
    return next == '1';
  }

  /** Enters an object, and returns whether it has a first member. */
  boolean openObject() {
    expect('{', "an object");
    return !take('}');
  }

  /** As {@link #openObject}, but it may also start after a member. */
  boolean reopenObject() {
    return peek() == '{' ? openObject() : moreInObject();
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
  int firstField(int object, MemberNames names) {
    if (peek() != '{') {
      throw expected("an object");
    }
    return knownField(object, names);
  }

  /**
   * Moves to the value of the next field that has one of the names, and returns its index.
   *
   * @param object where the cursor was before the first field
   */
  int nextField(int object, MemberNames names) {
    return moreFields() ? knownField(object, names) : END;
  }

  /** Passes over the end of the object, or stops at the comma. */
  private boolean moreFields() {
    if (peek() == ',') {
      return true;
    }
    expect('}', "',' or '}'");
    return false;
  }

  /** Starts at an opening brace or a comma. */
  private int knownField(int object, MemberNames names) {
    do {
      int start = position;
      int field = readLead(names);
      if (field >= 0 || field == END) {
        return field;
      }
      if (field <= ALIKE && !exactFields(object, names).get(ALIKE - field)) {
        return ALIKE - field;
      }
      skipField(start);
    } while (moreFields());
    return END;
  }

  private BitSet exactFields(int object, MemberNames names) {
    if (surveyed != object) {
      surveyed = object;
      exact.clear();
      int back = position;
      position = object;
      try {
        for (boolean more = reopenObject(); more; more = moreInObject()) {
          int field = JsonStrings.readName(this, names, FIELD_NAME);
          if (field >= 0) {
            exact.set(field);
          }
          expect(':', "':'");
          skipValue();
        }
      } catch (BadLine _) {
        // The reader will come to this place itself, and say which field it is in.
      }
      position = back;
    }
    return exact;
  }

  private int readLead(MemberNames names) {
    long first = getLong(array, position);
    long second = getLong(array, position + 8L);
    FieldLeadIn lead = leadAt(inOrder, nextLead++);
    if (!lead.matches(first, second, names)) {
      return readUnexpectedLead(lead, first, second, names);
    }
    position += lead.length;
    return lead.field;
  }

  private int readUnexpectedLead(FieldLeadIn expected, long first, long second, MemberNames names) {
    FieldLeadIn lead = leadAt(byStart, MemberNames.hash(first));
    if (lead.matches(first, second, names)) {
      position += lead.length;
    } else {
      int start = position;
      int field = parseLead(names);
      if (field == END || position - start > FieldLeadIn.MAX_BYTES) {
        return field;
      }
      lead.set(first, second, position - start, names, field);
    }
    expected.set(first, second, lead.length, names, lead.field);
    return lead.field;
  }

  private int parseLead(MemberNames names) {
    if (array[position++] == '{' && take('}')) {
      return END;
    }
    peek();
    int start = position;
    int field = JsonStrings.readName(this, names, FIELD_NAME);
    if (field == MemberNames.UNKNOWN && !oldRules) {
      field = spelledOtherwise(start, names.spelling());
    }
    expect(':', "':'");
    peek();
    return field;
  }

  /** Looks again at the unknown name that the cursor has just passed. */
  private int spelledOtherwise(int start, FieldSpelling spelling) {
    boolean plain = JsonStrings.plainEnd(array, start + 1) == position - 1;
    if (plain && !spelling.mayFind(array, start + 1, position - 1)) {
      return MemberNames.UNKNOWN;
    }
    position = start;
    int field = spelling.find(JsonStrings.readString(this));
    return field == FieldSpelling.NONE ? MemberNames.UNKNOWN : ALIKE - field;
  }

  private static FieldLeadIn leadAt(@Nullable FieldLeadIn[] leads, int index) {
    FieldLeadIn lead = leads[index & (leads.length - 1)];
    if (lead == null) {
      lead = new FieldLeadIn();
      leads[index & (leads.length - 1)] = lead;
    }
    return lead;
  }

  /** Skips the value of an unknown field, whose lead begins at {@code start}. */
  private void skipField(int start) {
    if (peek() == '{' || (array[position] == '"' && array[position + 1] == '{')) {
      lastUnknownObject = position;
    }
    try {
      skipValue(0);
    } catch (BadLine e) {
      position = start + 1;
      throw e.inField(abbreviated(JsonStrings.readString(this)));
    }
  }

  /** The text between an earlier position and the cursor. */
  String textFrom(int start) {
    return new String(array, start, position - start, UTF_8);
  }

  /** Checks a value and passes over it. */
  void skipValue() {
    skipValue(0);
  }

  /** As {@link #skipValue()}, for a value that is inside so many others. */
  void skipValue(int nesting) {
    int next = peek();
    if (next == '"') {
      JsonStrings.skip(this, "a string");
    } else if (next == '{' || next == '[') {
      skipContainer(next, nesting + 1);
    } else if (next < 'a' || !(takeNull() || takeTrue() || takeFalse())) {
      JsonNumbers.skip(this, "a value");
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
        JsonStrings.skip(this, FIELD_NAME);
        expect(':', "':'");
        skipValue(nesting);
      }
    }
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
    String found = new String(array, position, end - position, UTF_8);
    if (found.indexOf(0) >= 0 && found.indexOf(0) < 4) {
      return new BadLine(
          "expected "
              + description
              + ", but found a zero byte; if the file is UTF-16, convert it to UTF-8");
    }
    Matcher token = TOKEN.matcher(found);
    String shown = abbreviated(token.lookingAt() ? token.group() : found.strip());
    String advice =
        shown.equals("null") ? "; if it may be null, declare it @Nullable or Optional" : "";
    return new BadLine("expected " + description + ", but found " + shown + advice);
  }

  /** Makes input fit for a message: short, and without characters that a terminal would obey. */
  static String abbreviated(String text) {
    String shown = text.length() > 40 ? text.substring(0, 37) + "..." : text;
    return shown.replaceAll("[\\p{Cc}\\p{Cs}]", "?");
  }
}
