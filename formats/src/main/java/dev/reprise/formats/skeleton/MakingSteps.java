package dev.reprise.formats.skeleton;

import static dev.reprise.data.bytes.Unchecked.getLong;

import dev.reprise.data.bytes.Ascii;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.Unusual;
import dev.reprise.data.codec.DecodedList;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.JsonValues;
import dev.reprise.data.json.MemberNames;
import dev.reprise.data.json.WrapperCheck;
import dev.reprise.types.MapInKeyOrder;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes Java's values of what has just been matched. Generated code calls these by name. One that
 * throws sends the line to the general parser, which says what is wrong.
 */
final class MakingSteps {
  private static final double[] POWERS = DoubleStream.iterate(1, x -> x * 10).limit(19).toArray();

  /** No line of this length leaves out too many fields, since a record has at most 255. */
  private static final int MOST_BYTES = JsonLines.MOST_ABSENT / 255 * "{}".length();

  private MakingSteps() {}

  static long ofLong(LineCursor cursor) {
    return cursor.number;
  }

  static int ofInt(LineCursor cursor) {
    return Math.toIntExact(cursor.number);
  }

  static boolean ofBoolean(LineCursor cursor) {
    return cursor.number != 0;
  }

  /** A quotient of two doubles that are exact is rounded as the decimal would be. */
  static double ofDouble(LineCursor cursor, byte[] line, int at, JsonValues.OfType type) {
    if (cursor.number >= 1L << 53) {
      return (Double) Objects.requireNonNull(cursor.general.read(line, at, type));
    }
    double size = cursor.number / POWERS[cursor.head >>> 1];
    return (cursor.head & 1) == 0 ? size : -size;
  }

  static Object ofDecimal(LineCursor cursor) {
    long digits = (cursor.head & 1) == 0 ? cursor.number : -cursor.number;
    return BigDecimal.valueOf(digits, cursor.head >>> 1);
  }

  static Object ofInstant(LineCursor cursor) {
    int zone = cursor.head & PackedLines.ZONE;
    if (zone == 0) {
      throw new BadLine("the time has no zone");
    }
    long east = 60L * (zone == PackedLines.WEST ? -cursor.offsetMinutes : cursor.offsetMinutes);
    long nanos =
        cursor.more * MatchingSteps.POWERS[9 - (cursor.head & PackedLines.FRACTION_DIGITS)];
    return Instant.ofEpochSecond(cursor.number - east, nanos);
  }

  static long ofMicros(LineCursor cursor, int zone) {
    if ((cursor.head & PackedLines.ZONE) != zone) {
      throw new BadLine("the time has another zone");
    }
    long nanos =
        cursor.more * MatchingSteps.POWERS[9 - (cursor.head & PackedLines.FRACTION_DIGITS)];
    return cursor.number * 1_000_000 + nanos / 1000;
  }

  static Object ofUuid(LineCursor cursor) {
    return new UUID(Digits.reverseNibbles(cursor.number), Digits.reverseNibbles(cursor.more));
  }

  static Object ofConstant(LineCursor cursor, Object[] constants) {
    return constants[(int) cursor.number];
  }

  /**
   * A string of plain ASCII, from the place of its opening quote and that after its closing one.
   */
  static String ofPlain(byte[] line, int from, int to) {
    int length = to - from - 2;
    if (length < 8) {
      return Ascii.ofWord(getLong(line, from + 1L), length);
    }
    return Ascii.isMedium(length)
        ? Ascii.ofMedium(line, from + 1, length)
        : Ascii.string(line, from + 1, length);
  }

  static @Nullable Object ofAny(LineCursor cursor, byte[] line, int at, JsonValues.OfType type) {
    try {
      return cursor.general.read(line, at, type);
    } catch (Unusual _) {
      cursor.needsDefault = true;
      return null;
    }
  }

  static void noteDefaults(LineCursor cursor, long seen, long defaulted) {
    cursor.needsDefault |= (defaulted & ~seen) != 0;
  }

  static Object optional(@Nullable Object value) {
    return Optional.ofNullable(value);
  }

  static DecodedList newList() {
    return DecodedList.expecting(4);
  }

  static MapInKeyOrder newMap() {
    return new MapInKeyOrder();
  }

  /** The key is copied, as the general parser gives no two records the same string. */
  @SuppressWarnings("StringCopyConstructor")
  static void put(@Nullable Object value, MapInKeyOrder map, String key) {
    int size = map.size();
    map.put(new String(key), value);
    if (map.size() == size) {
      throw new BadLine("a key appears twice");
    }
  }

  /** Its keys are in the order of their code points, since none has a surrogate. */
  static Object ofMap(MapInKeyOrder sorted, LineCursor cursor) {
    return cursor.mapsAreHidden ? sorted : Collections.unmodifiableMap(new LinkedHashMap<>(sorted));
  }

  static long once(long seen, long field) {
    if ((seen & field) != 0) {
      throw new BadLine("a field appears twice");
    }
    return seen | field;
  }

  /** For a form that has an unknown field in which an envelope would have its contents. */
  static void refuseEnvelope(
      LineCursor cursor,
      byte[] line,
      int from,
      long seen,
      long all,
      MemberNames fields,
      boolean hasCarrier) {
    if (hasCarrier ? (all & ~seen) != 0 : WrapperCheck.hasFew(Long.bitCount(all & seen), fields)) {
      cursor.general.refuseEnvelope(line, from, cursor.end, fields);
    }
  }

  /** The lowest 63 bits stand for fields, and the highest for the name of a case. */
  static void require(
      LineCursor cursor, byte[] line, int from, long seen, long required, MemberNames fields) {
    if ((required & ~seen) != 0) {
      throw BadLine.missing();
    }
    if (cursor.end - cursor.start > MOST_BYTES) {
      throw new BadLine("only the general parser counts the fields that a line leaves out");
    }
    if (seen << 1 == 0) {
      cursor.general.refuseWrapper(line, from, cursor.end, fields);
    }
  }
}
