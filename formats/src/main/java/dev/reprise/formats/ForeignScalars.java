package dev.reprise.formats;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.codec.AvroCopier;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.AsText;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.Rule;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.function.Function;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Avro's primitive and logical types, as Java's scalars and enums. */
final class ForeignScalars {
  private ForeignScalars() {}

  /** {@code own} is the schema that the wanted type was generated from, if it was. */
  static AvroCopier of(Schema written, Shape wanted, @Nullable Schema own, int rules) {
    boolean oldRules = !Rule.FOREIGN_FIELDS.isIn(rules);
    Kind kind = wanted.kind();
    if (written.getType() == Schema.Type.NULL) {
      return ForeignAvro.refusal("it is null; if it may be, declare it @Nullable or Optional");
    }
    if (isSameBytes(written, kind)) {
      return AvroSkip.copier(written);
    }
    if (kind == Kind.ENUM && written.getType() == Schema.Type.ENUM) {
      return constants(
          written, wanted, own == null ? null : own.getEnumDefault(), Rule.DECODING.isIn(rules));
    }
    boolean fractions =
        kind == Kind.FLOAT
            || kind == Kind.DOUBLE
            || (kind == Kind.DECIMAL && !ForeignUnits.hasUnit(written));
    if (Rule.DECODING.isIn(rules) && isWhole(written) && fractions) {
      return (in, out, _) -> Scalars.write(kind, exactly(in.readZigzag(), kind), out);
    }
    Function<ByteReader, Object> read = reader(written, kind, oldRules);
    if (read != null) {
      return (in, out, _) -> Scalars.write(kind, read.apply(in), out);
    }
    if (written.getType() != Schema.Type.STRING) {
      return ForeignAvro.mismatch(written, wanted);
    }
    var text = new AsText(wanted, rules);
    return (in, out, _) -> text.parse((String) Scalars.read(Kind.STRING, in), out);
  }

  private static boolean isWhole(Schema written) {
    return written.getType() == Schema.Type.INT || written.getType() == Schema.Type.LONG;
  }

  private static Object exactly(long whole, Kind kind) {
    BigDecimal exact = BigDecimal.valueOf(whole);
    if (kind == Kind.DECIMAL) {
      return exact;
    }
    Number near = kind == Kind.FLOAT ? (Number) (float) whole : (Number) (double) whole;
    if (new BigDecimal(near.doubleValue()).compareTo(exact) != 0) {
      throw new BadLine(
          "a %s can't hold %s".formatted(kind == Kind.FLOAT ? "float" : "double", exact));
    }
    return near;
  }

  /** Whether a codec that takes these bytes as they are gets what it would from the copier. */
  static boolean isVerbatim(Schema written, Shape wanted) {
    return switch (wanted.kind()) {
      case BOOLEAN, INT, LONG, FLOAT, DOUBLE, STRING, BYTES ->
          written.getType().name().equals(wanted.kind().name());
      case ENUM ->
          written.getType() == Schema.Type.ENUM
              && written.getEnumSymbols().size() == wanted.memberCount()
              && written.getEnumSymbols().stream()
                  .allMatch(it -> ForeignAvro.indexOf(it, wanted) == written.getEnumOrdinal(it));
      default -> false;
    };
  }

  /** The codec checks a number's range as it reads it. */
  private static boolean isSameBytes(Schema written, Kind kind) {
    Schema.Type type = written.getType();
    return kind.name().equals(written.getProp("kind"))
        || switch (kind) {
          case BYTE, SHORT, INT, LONG -> type == Schema.Type.INT || type == Schema.Type.LONG;
          case BOOLEAN, FLOAT, DOUBLE, STRING -> type.name().equals(kind.name());
          case BYTES -> type == Schema.Type.BYTES || type == Schema.Type.STRING;
          case UUID -> type == Schema.Type.FIXED && written.getFixedSize() == 16;
          case DECIMAL -> "big-decimal".equals(written.getProp("logicalType"));
          default -> false;
        };
  }

  private static int constant(String symbol, Shape wanted, boolean keywords) {
    int index = ForeignAvro.indexOf(symbol, wanted);
    // Shape.symbol explains the dollar.
    return index < 0 && keywords ? ForeignAvro.indexOf(symbol + "$", wanted) : index;
  }

  private static AvroCopier constants(
      Schema written, Shape wanted, @Nullable String byDefault, boolean keywords) {
    int other = byDefault == null ? -1 : constant(byDefault, wanted, keywords);
    int[] indexes =
        written.getEnumSymbols().stream()
            .mapToInt(it -> constant(it, wanted, keywords))
            .map(index -> index < 0 ? other : index)
            .toArray();
    return (in, out, _) -> {
      int symbol = Scalars.readIndex(in, indexes.length);
      if (indexes[symbol] < 0) {
        throw new BadLine(wanted + " has no constant " + written.getEnumSymbols().get(symbol));
      }
      Scalars.writeIndex(indexes[symbol], out);
    };
  }

  private static @Nullable Function<ByteReader, Object> reader(
      Schema written, Kind kind, boolean oldRules) {
    Schema.Type type = written.getType();
    boolean whole = isWhole(written);
    ChronoUnit unit =
        oldRules && written.getProp("logicalType") == null ? null : ForeignUnits.ofInstant(written);
    return switch (kind) {
      case FLOAT -> whole ? in -> (float) in.readZigzag() : null;
      case DOUBLE ->
          whole
              ? in -> (double) in.readZigzag()
              : type == Schema.Type.FLOAT
                  ? in -> (double) Float.intBitsToFloat(in.readFixedInt())
                  : null;
      case STRING ->
          type == Schema.Type.ENUM
              ? in ->
                  written
                      .getEnumSymbols()
                      .get(Scalars.readIndex(in, written.getEnumSymbols().size()))
              : null;
      case BYTES -> type == Schema.Type.FIXED ? in -> bytes(written, in) : null;
      case INSTANT ->
          whole && unit != null ? in -> Instant.EPOCH.plus(in.readZigzag(), unit) : null;
      case LOCAL_DATE, LOCAL_TIME, LOCAL_DATE_TIME, OFFSET_DATE_TIME, ZONED_DATE_TIME ->
          whole ? ForeignUnits.calendar(written, kind) : null;
      case BIG_INTEGER ->
          whole
              ? in -> BigInteger.valueOf(in.readZigzag())
              : written.getLogicalType() instanceof LogicalTypes.Decimal decimal
                      && decimal.getScale() == 0
                  ? in -> decimal(bytes(written, in), 0).unscaledValue()
                  : null;
      case DECIMAL ->
          written.getLogicalType() instanceof LogicalTypes.Decimal decimal
              ? in -> decimal(bytes(written, in), decimal.getScale())
              : null;
      default -> null;
    };
  }

  static byte[] bytes(Schema written, ByteReader in) {
    int start =
        in.skip(written.getType() == Schema.Type.FIXED ? written.getFixedSize() : in.readZigzag());
    return Arrays.copyOfRange(in.array(), start, in.position());
  }

  static BigDecimal decimal(byte[] unscaled, int scale) {
    if (unscaled.length == 0) {
      throw new BadLine("a decimal has no digits");
    }
    return new BigDecimal(new BigInteger(unscaled), scale);
  }
}
