package dev.reprise.formats;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.BadLine;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The units of the times that other programs write as Avro's numbers. A time in a bare number is
 * milliseconds everywhere in Reprise, so one in another unit needs a field whose name says so.
 */
final class ForeignUnits {
  private static final String DEBEZIUM = "io.debezium.time.";
  private static final String CONNECT = "org.apache.kafka.connect.data.";
  private static final Pattern MICROS = suffix("micros|microseconds|usec|us");
  private static final Pattern NANOS = suffix("nanos|nanoseconds|nsec|ns");
  private static final Pattern DAYS = suffix("days|day");

  /** It leaves out words such as "day" and "us", which also end the names of other things. */
  private static final Pattern NOT_MILLIS =
      suffix("micros|microseconds|usec|nanos|nanoseconds|nsec|days");

  static final Set<Kind> NUMBERS = Set.of(Kind.INT, Kind.LONG, Kind.FLOAT, Kind.DOUBLE);

  private ForeignUnits() {}

  private static Pattern suffix(String words) {
    return Pattern.compile("(^|_|(?=\\p{Lu}))(?i:" + words + ")$");
  }

  /** The unit of a number that counts from 1970 in UTC, or null if it is no such number. */
  static @Nullable ChronoUnit ofInstant(Schema written) {
    return switch (typeOf(written)) {
      case "timestamp-millis", DEBEZIUM + "Timestamp" -> ChronoUnit.MILLIS;
      case "timestamp-micros", DEBEZIUM + "MicroTimestamp" -> ChronoUnit.MICROS;
      case "timestamp-nanos", DEBEZIUM + "NanoTimestamp" -> ChronoUnit.NANOS;
      default -> null;
    };
  }

  /** Reads a number as a date or a time of that kind, or is null if its schema says otherwise. */
  static @Nullable Function<ByteReader, Object> calendar(Schema written, Kind kind) {
    String type = typeOf(written);
    if (kind == Kind.LOCAL_DATE) {
      boolean days = type.equals("date") || type.equals(DEBEZIUM + "Date");
      return days ? checked(LocalDate::ofEpochDay) : null;
    }
    ChronoUnit unit =
        switch (kind) {
          case LOCAL_TIME -> ofTimeOfDay(type);
          case LOCAL_DATE_TIME -> ofLocalTimestamp(type);
          default -> ofInstant(written);
        };
    if (unit == null) {
      return null;
    }
    return checked(count ->
        switch (kind) {
          case LOCAL_TIME -> LocalTime.ofNanoOfDay(Duration.of(count, unit).toNanos());
          case LOCAL_DATE_TIME ->
              LocalDateTime.ofInstant(Instant.EPOCH.plus(count, unit), ZoneOffset.UTC);
          case OFFSET_DATE_TIME -> Instant.EPOCH.plus(count, unit).atOffset(ZoneOffset.UTC);
          default -> Instant.EPOCH.plus(count, unit).atZone(ZoneOffset.UTC);
        });
  }

  private static @Nullable ChronoUnit ofTimeOfDay(String type) {
    return switch (type) {
      case "time-millis", DEBEZIUM + "Time" -> ChronoUnit.MILLIS;
      case "time-micros", DEBEZIUM + "MicroTime" -> ChronoUnit.MICROS;
      case DEBEZIUM + "NanoTime" -> ChronoUnit.NANOS;
      default -> null;
    };
  }

  /** Debezium's timestamps stand for columns that have no zone. */
  private static @Nullable ChronoUnit ofLocalTimestamp(String type) {
    return switch (type) {
      case "local-timestamp-millis", DEBEZIUM + "Timestamp" -> ChronoUnit.MILLIS;
      case "local-timestamp-micros", DEBEZIUM + "MicroTimestamp" -> ChronoUnit.MICROS;
      case "local-timestamp-nanos", DEBEZIUM + "NanoTimestamp" -> ChronoUnit.NANOS;
      default -> null;
    };
  }

  private static Function<ByteReader, Object> checked(LongFunction<Object> ofCount) {
    return in -> {
      long count = in.readZigzag();
      try {
        return ofCount.apply(count);
      } catch (DateTimeException | ArithmeticException e) {
        throw new BadLine(count + " is out of range for its date or time", e);
      }
    };
  }

  /** Why a number of this schema would be misread in this field, or null. */
  static @Nullable String misreading(Schema written, Shape wanted, String field) {
    Kind kind = wanted.kind();
    if (kind != Kind.LONG && kind != Kind.DOUBLE && kind != Kind.FLOAT) {
      return null;
    }
    String type = typeOf(written);
    String lower = type.toLowerCase(Locale.ROOT);
    boolean time = lower.contains("time");
    if (time && lower.contains("micro")) {
      return unless(MICROS, "microseconds", "Micros", written, field);
    }
    if (time && lower.contains("nano")) {
      return unless(NANOS, "nanoseconds", "Nanos", written, field);
    }
    return type.equals("date") || type.equals(DEBEZIUM + "Date")
        ? unless(DAYS, "days", "Days", written, field)
        : null;
  }

  /**
   * Why a time in milliseconds would be misread in a field whose name has another unit, or null.
   */
  static @Nullable String otherUnit(Schema written, Shape wanted, String field) {
    String type = typeOf(written);
    boolean millis = unitOf(written) == ChronoUnit.MILLIS;
    return millis && NUMBERS.contains(wanted.kind()) && NOT_MILLIS.matcher(field).find()
        ? "field %s: Avro's %s counts milliseconds, and the field's name says otherwise; declare it a type of java.time, or rename it"
            .formatted(field, type)
        : null;
  }

  private static @Nullable String unless(
      Pattern named, String unit, String suffix, Schema written, String field) {
    if (named.matcher(field).find()) {
      return null;
    }
    return ("field %s: Avro's %s counts %s, and a bare number would be taken for milliseconds;"
            + " %skeep the unit by calling it %1$s%s, with @JsonName for its name in the schema")
        .formatted(
            field,
            typeOf(written),
            unit,
            ofInstant(written) == null ? "" : "declare it an Instant, or ",
            suffix);
  }

  /** Whether a number of this schema counts time, in a unit that is known. */
  static boolean isTime(Schema number) {
    return unitOf(number) != null;
  }

  static @Nullable ChronoUnit unitOf(Schema number) {
    String type = typeOf(number);
    return type.equals("date") || type.equals(DEBEZIUM + "Date")
        ? ChronoUnit.DAYS
        : Stream.of(ofInstant(number), ofTimeOfDay(type), ofLocalTimestamp(type))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** Why a time would be misread in a field that was generated from {@code own}, or null. */
  static @Nullable String otherThanOwn(Schema written, Schema own, String field) {
    return isTime(written) && unitOf(written) != unitOf(own)
        ? "field %s: Avro's %s has another unit than the class's %s; generate the class from the input's schema"
            .formatted(field, typeOf(written), typeOf(own))
        : null;
  }

  /** Whether a number has no unit, or Kafka Connect's own name for that logical type. */
  static boolean isPlainCount(Schema written, String logicalType) {
    return switch (typeOf(written)) {
      case "" -> true;
      case CONNECT + "Date" -> logicalType.equals("date");
      case CONNECT + "Time" -> logicalType.equals("time-millis");
      case CONNECT + "Timestamp" -> logicalType.endsWith("timestamp-millis");
      default -> false;
    };
  }

  static boolean hasUnit(Schema written) {
    return !typeOf(written).isEmpty();
  }

  private static String typeOf(Schema written) {
    String logical = written.getProp("logicalType");
    return logical != null
        ? logical
        : Objects.requireNonNullElse(written.getProp("connect.name"), "");
  }
}
