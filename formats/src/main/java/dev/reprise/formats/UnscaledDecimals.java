package dev.reprise.formats;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.codec.AvroCopier;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import java.math.BigDecimal;
import java.util.function.Function;
import org.apache.avro.AvroTypeException;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Decimals that a generated class holds as bytes, as Avro's compiler has it by default. The bytes
 * are only the digits, and the class's schema says where the point goes.
 */
final class UnscaledDecimals {
  private UnscaledDecimals() {}

  /**
   * Gives a written decimal the digits that mean the same in {@code own}, or fails if none do. It
   * returns null if either is no decimal, or if the bytes can stay as they are.
   */
  static @Nullable AvroCopier rescaling(Schema written, Schema own, String field) {
    Function<ByteReader, BigDecimal> read = reader(written);
    if (read == null
        || written.equals(own)
        || !(own.getLogicalType() instanceof LogicalTypes.Decimal type)) {
      return null;
    }
    var conversion = new Conversions.DecimalConversion();
    return (in, out, _) -> {
      BigDecimal value = read.apply(in);
      try {
        byte[] digits =
            own.getType() == Schema.Type.FIXED
                ? conversion.toFixed(tamed(value, type), own, type).bytes()
                : conversion.toBytes(tamed(value, type), own, type).array();
        Scalars.write(Kind.BYTES, digits, out);
      } catch (AvroTypeException e) {
        // The record is good, so it must not become a dead letter.
        throw new IllegalArgumentException(
            "field %s: the class's decimal(%d, %d) can't hold %s; generate the class from the input's schema, or with enableDecimalLogicalType"
                .formatted(field, type.getPrecision(), type.getScale(), value),
            e);
      }
    };
  }

  /** Refuses what can't fit before it is rescaled, which for a huge exponent would take hours. */
  private static BigDecimal tamed(BigDecimal value, LogicalTypes.Decimal type) {
    BigDecimal shortest = value.stripTrailingZeros();
    if (shortest.scale() > type.getScale() || shortest.scale() < -type.getPrecision()) {
      throw new AvroTypeException("its exponent is out of range");
    }
    return shortest;
  }

  private static @Nullable Function<ByteReader, BigDecimal> reader(Schema written) {
    if (written.getLogicalType() instanceof LogicalTypes.Decimal type) {
      return in -> ForeignScalars.decimal(ForeignScalars.bytes(written, in), type.getScale());
    }
    return "big-decimal".equals(written.getProp("logicalType"))
        ? in -> (BigDecimal) Scalars.read(Kind.DECIMAL, in)
        : null;
  }
}
