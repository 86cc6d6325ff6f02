package dev.reprise.formats;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.AsText;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.FieldDefaults;
import dev.reprise.data.record.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One field of a record, as a cell of CSV. A collection or a nested record is JSON in its cell. */
final class CsvColumn {
  /** As a table of floats writes whole numbers. Three zeros could be a thousand. */
  private static final Pattern NO_FRACTION = Pattern.compile("(?<=\\d)\\.00?$");

  final Shape.Member field;
  private final Shape held;
  private final AsText text;
  private final Map<String, Integer> constants = new HashMap<>();

  private final boolean exact;

  private CsvColumn(Shape.Member field, int rules, FieldDefaults defaults) {
    this.exact = Rule.DECODING.isIn(rules);
    this.field = field;
    this.held = nullable() ? field.shape().element() : field.shape();
    this.text = new AsText(held, rules, defaults);
    for (int i = 0; held.kind() == Kind.ENUM && i < held.memberCount(); i++) {
      constants.put(held.member(i).jsonName(), i);
    }
  }

  static List<CsvColumn> of(Codec<?> codec, int rules, FieldDefaults defaults) {
    Shape shape = Shape.of(codec.schema());
    if (shape.kind() != Kind.RECORD || shape.memberCount() == 0) {
      throw new IllegalArgumentException("CSV needs a record with fields, not " + shape);
    }
    return shape.members().stream().map(field -> new CsvColumn(field, rules, defaults)).toList();
  }

  boolean nullable() {
    return field.shape().kind() == Kind.NULLABLE;
  }

  boolean mayBeEmpty() {
    return nullable() || held.kind() == Kind.STRING || held.kind() == Kind.BYTES;
  }

  /** Whether a cell of one space is a value. */
  boolean isCharacter() {
    return exact && held.kind() == Kind.CHAR;
  }

  /** The same for a cell without quotes, of which the commonest need no string to be made. */
  void parse(byte[] array, int from, int to, ByteWriter out) {
    Kind kind = held.kind();
    if (kind == Kind.STRING && to > from) {
      writePresent(out);
      Scalars.writeIndex(to - from, out);
      out.write(array, from, to - from);
      return;
    }
    int safeDigits = kind == Kind.LONG ? 18 : kind == Kind.INT ? 9 : 0;
    long number = 0;
    int at = from;
    for (; at < Math.min(to, from + safeDigits) && array[at] >= '0' && array[at] <= '9'; at++) {
      number = number * 10 + (array[at] - '0');
    }
    if (at == to && to > from) {
      writePresent(out);
      out.writeZigzag(number);
    } else {
      parse(from == to ? null : Utf8.decode(array, from, to - from), out);
    }
  }

  void parse(@Nullable String cell, ByteWriter out) {
    boolean character = isCharacter() && cell != null && cell.length() == 1;
    String value =
        cell == null ? "" : held.kind() == Kind.STRING || character ? cell : cell.strip();
    boolean hasEmptyValue = held.kind() == Kind.STRING || held.kind() == Kind.BYTES;
    if (nullable() && (cell == null || (value.isEmpty() && !hasEmptyValue))) {
      Scalars.writeIndex(field.shape().nullBranch(), out);
      return;
    }
    if (value.isEmpty() && !hasEmptyValue) {
      throw new BadLine("it is empty; if it may be, declare it @Nullable or Optional");
    }
    writePresent(out);
    switch (held.kind()) {
      case STRING -> Scalars.write(Kind.STRING, value, out);
      case LONG -> out.writeZigzag(whole(value, Long.MIN_VALUE, Long.MAX_VALUE));
      case INT -> out.writeZigzag(whole(value, Integer.MIN_VALUE, Integer.MAX_VALUE));
      case SHORT -> out.writeZigzag(whole(value, Short.MIN_VALUE, Short.MAX_VALUE));
      case BYTE -> out.writeZigzag(whole(value, Byte.MIN_VALUE, Byte.MAX_VALUE));
      case BOOLEAN -> text.parse(value.toLowerCase(Locale.ROOT), out);
      case CHAR -> {
        if (character) {
          Scalars.write(Kind.CHAR, value.charAt(0), out);
        } else {
          text.parse(value, out);
        }
      }
      case ENUM -> {
        Integer constant = constants.get(value);
        if (constant == null) {
          text.parse(value, out);
        } else {
          Scalars.writeIndex(constant, out);
        }
      }
      default -> text.parse(value, out);
    }
  }

  private void writePresent(ByteWriter out) {
    if (nullable() && field.shape().nullBranch() == 0) {
      Scalars.writeIndex(1, out);
    }
  }

  /** Refuses 1.23457E+12, which is how a spreadsheet loses a long number's digits. */
  private long whole(String value, long min, long max) {
    try {
      long number =
          Long.parseLong(
              value.indexOf('.') < 0 ? value : NO_FRACTION.matcher(value).replaceAll(""));
      if (number >= min && number <= max) {
        return number;
      }
    } catch (NumberFormatException e) {
      // Refused below.
    }
    throw new BadLine(
        "expected a whole number in plain digits that fits %s, but found \"%.80s\""
            .formatted(held, value));
  }

  /** Writes the value's text, before any quoting, or returns false if it is null. */
  boolean print(ByteReader in, ByteWriter out) {
    Shape shape = field.shape();
    if (nullable() && Scalars.readNull(in, shape.nullBranch(), shape.branches())) {
      return false;
    }
    text.print(in, out);
    return true;
  }
}
