package dev.reprise.plugins.lake.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.FileFormat.BadValue;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.TypeName;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;

/** Turns what one of Parquet's columns stores into a row's values. */
final class ScalarReader extends PrimitiveConverter {
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;

  private record Meaning(TypeName name, UnaryOperator<Object> ofStored) {}

  private final PrimitiveType type;
  private final UnaryOperator<Object> ofStored;
  private final Consumer<Object> into;
  private Object[] dictionary = new Object[0];

  private ScalarReader(PrimitiveType type, UnaryOperator<Object> ofStored, Consumer<Object> into) {
    this.type = type;
    this.ofStored = ofStored;
    this.into = into;
  }

  static RowAssembler.Reading of(
      PrimitiveType type, WriterCalendar calendar, Consumer<Object> into) {
    Meaning meaning = meaning(type, calendar);
    return new RowAssembler.Reading(
        new ScalarReader(type, meaning.ofStored, into), RowSchema.Type.of(meaning.name));
  }

  private static Meaning meaning(PrimitiveType type, WriterCalendar calendar) {
    return switch (type.getLogicalTypeAnnotation()) {
      case StringLogicalTypeAnnotation _, EnumLogicalTypeAnnotation _ ->
          new Meaning(TypeName.STRING, it -> text((Binary) it, type));
      case JsonLogicalTypeAnnotation _ -> new Meaning(TypeName.JSON, it -> text((Binary) it, type));
      case DecimalLogicalTypeAnnotation digits ->
          new Meaning(
              TypeName.DECIMAL,
              it ->
                  it instanceof Binary bytes
                      ? new BigDecimal(new BigInteger(bytes.getBytes()), digits.getScale())
                      : BigDecimal.valueOf(((Number) it).longValue(), digits.getScale()));
      case DateLogicalTypeAnnotation _ -> new Meaning(TypeName.DATE, it -> calendar.date((int) it));
      case TimeLogicalTypeAnnotation time ->
          new Meaning(
              TypeName.TIME,
              it ->
                  LocalTime.ofNanoOfDay(
                      ((Number) it).longValue() * ScalarWriters.nanosIn(time.getUnit())));
      case TimestampLogicalTypeAnnotation time when time.isAdjustedToUTC() ->
          new Meaning(
              TypeName.INSTANT,
              it -> calendar.checked(instant((long) it, time), false, type.getName()));
      case TimestampLogicalTypeAnnotation time ->
          new Meaning(
              TypeName.TIMESTAMP,
              it -> LocalDateTime.ofInstant(instant((long) it, time), ZoneOffset.UTC));
      case UUIDLogicalTypeAnnotation _ ->
          new Meaning(TypeName.UUID, it -> uuid(((Binary) it).toByteBuffer()));
      case Float16LogicalTypeAnnotation _ ->
          new Meaning(
              TypeName.FLOAT, it -> Float.float16ToFloat(((Binary) it).get2BytesLittleEndian()));
      case IntLogicalTypeAnnotation bits when !bits.isSigned() ->
          bits.getBitWidth() == Long.SIZE
              ? new Meaning(
                  TypeName.DECIMAL, it -> new BigDecimal(Long.toUnsignedString((long) it)))
              : new Meaning(TypeName.LONG, it -> Integer.toUnsignedLong((int) it));
      case null, default ->
          switch (type.getPrimitiveTypeName()) {
            case BOOLEAN -> new Meaning(TypeName.BOOLEAN, it -> it);
            case INT32 -> new Meaning(TypeName.INT, it -> it);
            case INT64 -> new Meaning(TypeName.LONG, it -> it);
            case FLOAT -> new Meaning(TypeName.FLOAT, it -> it);
            case DOUBLE -> new Meaning(TypeName.DOUBLE, it -> it);
            case INT96 ->
                new Meaning(
                    TypeName.INSTANT,
                    it ->
                        calendar.checked(
                            julian(((Binary) it).toByteBuffer()), true, type.getName()));
            case BINARY, FIXED_LEN_BYTE_ARRAY ->
                new Meaning(TypeName.BYTES, it -> ((Binary) it).getBytes());
          };
    };
  }

  /** Different bytes that are not UTF-8 would become the same text. */
  private static Object text(Binary bytes, PrimitiveType column) {
    String text = bytes.toStringUsingUTF8();
    if (text.indexOf('\uFFFD') >= 0 && !Arrays.equals(text.getBytes(UTF_8), bytes.getBytes())) {
      return new BadValue(
          "'%s' has text that is not UTF-8; write the file again with its text converted, or as bytes"
              .formatted(column.getName()),
          bytes.getBytes());
    }
    return text;
  }

  private static Instant instant(long ticks, TimestampLogicalTypeAnnotation type) {
    long nanos = ScalarWriters.nanosIn(type.getUnit());
    long inASecond = 1_000_000_000 / nanos;
    return Instant.ofEpochSecond(ticks / inASecond, ticks % inASecond * nanos);
  }

  private static UUID uuid(ByteBuffer bytes) {
    bytes.order(ByteOrder.BIG_ENDIAN);
    return new UUID(bytes.getLong(), bytes.getLong());
  }

  /**
   * The timestamps of Hive, Spark and Flink: the nanoseconds of a day, and then its Julian number.
   */
  private static Instant julian(ByteBuffer bytes) {
    long nanos = bytes.order(ByteOrder.LITTLE_ENDIAN).getLong();
    return Instant.ofEpochSecond((bytes.getInt() - JULIAN_DAY_OF_1970) * 86_400, nanos);
  }

  @Override
  public boolean hasDictionarySupport() {
    return true;
  }

  @Override
  public void setDictionary(Dictionary stored) {
    dictionary = new Object[stored.getMaxId() + 1];
    for (int id = 0; id < dictionary.length; id++) {
      Object value =
          switch (type.getPrimitiveTypeName()) {
            case BOOLEAN -> stored.decodeToBoolean(id);
            case INT32 -> stored.decodeToInt(id);
            case INT64 -> stored.decodeToLong(id);
            case FLOAT -> stored.decodeToFloat(id);
            case DOUBLE -> stored.decodeToDouble(id);
            case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> stored.decodeToBinary(id);
          };
      dictionary[id] = ofStored.apply(value);
    }
  }

  @Override
  public void addValueFromDictionary(int id) {
    into.accept(dictionary[id]);
  }

  @Override
  public void addBinary(Binary value) {
    into.accept(ofStored.apply(value));
  }

  @Override
  public void addBoolean(boolean value) {
    into.accept(value);
  }

  @Override
  public void addDouble(double value) {
    into.accept(value);
  }

  @Override
  public void addFloat(float value) {
    into.accept(value);
  }

  @Override
  public void addInt(int value) {
    into.accept(ofStored.apply(value));
  }

  @Override
  public void addLong(long value) {
    into.accept(ofStored.apply(value));
  }
}
