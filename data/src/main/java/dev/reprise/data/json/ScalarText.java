package dev.reprise.data.json;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_TIME;

import dev.reprise.data.codec.CalendarScalars;
import dev.reprise.data.codec.Kind;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Times, numbers and booleans as text, in every format. Each is written one way, and read in any
 * spelling that can mean only one value.
 */
public final class ScalarText {
  private static final ScopedValue<Boolean> EXPONENTS = ScopedValue.newInstance();

  /** With more, the plain digits could be too long to read back. */
  private static final int MOST_PLAIN_PLACES = 100;

  private static final Pattern LOOSE_NUMBER =
      Pattern.compile("[+-]?(\\d{1,99}\\.?\\d{0,99}|\\.\\d{1,99})");

  private static final DateTimeFormatter WITH_OFFSET =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(ISO_LOCAL_DATE)
          .appendLiteral('T')
          .append(ISO_LOCAL_TIME)
          .appendPattern("[ ]")
          .parseLenient()
          .appendOffset("+HH", "Z")
          .parseStrict()
          .parseCaseSensitive()
          .appendPattern("['['VV']']")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final DateTimeFormatter STRICT_MAIL =
      DateTimeFormatter.RFC_1123_DATE_TIME.withResolverStyle(ResolverStyle.STRICT);

  private ScalarText() {}

  /** Has decimals print as release 0.2.0 printed them, so that its captures replay. */
  public static <T> LineWriter<T> withOldRules(LineWriter<T> writer) {
    return (value, out) -> ScopedValue.where(EXPONENTS, true).run(() -> writer.write(value, out));
  }

  /** The same for whatever {@code printing} prints. */
  public static String printWithOldRules(Supplier<String> printing) {
    return ScopedValue.where(EXPONENTS, true).call(printing::get);
  }

  static String print(Object value) {
    return switch (value) {
      case BigDecimal number when number.scale() > 6 && number.scale() <= MOST_PLAIN_PLACES ->
          EXPONENTS.isBound() ? number.toString() : number.toPlainString();
      // Their own text leaves out seconds that are zero, which most other parsers need.
      case LocalTime time -> ISO_LOCAL_TIME.format(time);
      case LocalDateTime time -> ISO_LOCAL_DATE_TIME.format(time);
      case OffsetTime time -> DateTimeFormatter.ISO_OFFSET_TIME.format(time);
      case OffsetDateTime time -> DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time);
      case ZonedDateTime time -> DateTimeFormatter.ISO_ZONED_DATE_TIME.format(time);
      default -> value.toString();
    };
  }

  static Instant parseInstant(String text, int rules) {
    LocalDateTime usual = text.endsWith("Z") ? UsualTimes.parse(text, text.length() - 1) : null;
    if (usual != null) {
      return usual.toInstant(ZoneOffset.UTC);
    }
    if (text.length() >= 20
        && text.endsWith("Z")
        && text.charAt(16) == ':'
        && text.indexOf(' ') < 0
        && text.indexOf(',') < 0) {
      return Instant.parse(text);
    }
    try {
      return parseWithOffset(text, rules).toInstant();
    } catch (DateTimeException _) {
      return Instant.parse(text.replace(' ', 'T')); // It takes leap seconds, and years of any size.
    }
  }

  private static OffsetDateTime parseWithOffset(String text, int rules) {
    if (!text.isEmpty() && Character.isLetter(text.charAt(0))) {
      // The JDK's own takes a year of any length as it stands, and rounds a day down to its month.
      boolean strict = JsonRule.DECODING.isIn(rules);
      OffsetDateTime time =
          OffsetDateTime.parse(text, strict ? STRICT_MAIL : DateTimeFormatter.RFC_1123_DATE_TIME);
      if (strict && time.getYear() < 1000) {
        throw new DateTimeException("its century is unknown");
      }
      return time;
    }
    String iso = iso(text);
    boolean named = iso.endsWith("UTC") || iso.endsWith("GMT");
    return OffsetDateTime.parse(
        named ? iso.substring(0, iso.length() - 3) + "Z" : iso, WITH_OFFSET);
  }

  /** Takes a space for the T, and a comma for the point. */
  private static String iso(String text) {
    boolean spaced = text.length() > 10 && text.charAt(10) == ' ';
    return (spaced ? text.substring(0, 10) + 'T' + text.substring(11) : text).replace(',', '.');
  }

  static Object parseCalendar(Kind kind, String text, int rules) {
    return switch (kind) {
      case OFFSET_DATE_TIME -> parseWithOffset(text, rules);
      case ZONED_DATE_TIME ->
          text.endsWith("]")
              ? ZonedDateTime.parse(iso(text))
              : parseWithOffset(text, rules).toZonedDateTime();
      case LOCAL_DATE, LOCAL_DATE_TIME -> {
        String iso = iso(text);
        Object usual =
            kind == Kind.LOCAL_DATE
                ? UsualTimes.parseDate(iso)
                : UsualTimes.parse(iso, iso.length());
        yield usual != null ? usual : CalendarScalars.parse(kind, iso);
      }
      default -> CalendarScalars.parse(kind, iso(text));
    };
  }

  static String example(Kind kind) {
    return switch (kind) {
      case LOCAL_DATE -> "a date such as \"2027-01-31\"";
      case LOCAL_TIME -> "a time of day such as \"03:00:00\"";
      case LOCAL_DATE_TIME -> "a time with no offset, such as \"2027-01-31T03:00:00\"";
      case OFFSET_DATE_TIME, ZONED_DATE_TIME ->
          "a time with an offset, such as \"2027-01-31T03:00:00+01:00\"";
      default -> "the ISO text of a " + kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    };
  }

  static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default -> throw new IllegalArgumentException();
    };
  }

  /** Respells numbers such as {@code +1.5}, {@code .5} and {@code inf} as JSON has them. */
  static String asJsonNumber(String text) {
    int first = text.startsWith("-") ? 1 : 0;
    if (text.length() == first
        || (text.charAt(first) >= '1' && text.charAt(first) <= '9' && !text.endsWith("."))) {
      return text;
    }
    if (LOOSE_NUMBER.matcher(text).matches()) {
      return (first == 1 ? "-" : "") + new BigDecimal(text).abs().toPlainString();
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> "NaN";
      case "inf", "+inf", "infinity", "+infinity" -> "Infinity";
      case "-inf", "-infinity" -> "-Infinity";
      default -> text;
    };
  }
}
