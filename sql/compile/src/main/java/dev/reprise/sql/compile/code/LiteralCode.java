package dev.reprise.sql.compile.code;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import dev.reprise.sql.runtime.functions.Micros;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.util.HexFormat;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.util.TimestampString;

/** Writes literals. */
final class LiteralCode {
  private LiteralCode() {}

  static JavaValue of(RexLiteral literal, JavaSource source) {
    RelDataType type = SqlTypes.nullable(literal.getType(), false);
    if (literal.isNull()) {
      return source.nullOf(type);
    }
    return new JavaValue(
        switch (type.getSqlTypeName()) {
          case BOOLEAN -> String.valueOf(literal.isAlwaysTrue());
          case CHAR, VARCHAR -> JavaSource.quote(value(literal, String.class));
          case BINARY, VARBINARY ->
              source.member(
                  "bytes",
                  "private final byte[] # = HexFormat.of().parseHex(%s);"
                      .formatted(
                          JavaSource.quote(
                              HexFormat.of().formatHex(value(literal, byte[].class)))));
          case DECIMAL ->
              source.constant(
                  "BigDecimal",
                  "new BigDecimal(\"%s\")"
                      .formatted(
                          value(literal, BigDecimal.class)
                              .setScale(type.getScale(), RoundingMode.HALF_UP)));
          case REAL, FLOAT, DOUBLE ->
              "((%s) %s)".formatted(source.type(type), value(literal, Double.class));
          case DATE, TIME -> "(" + value(literal, Integer.class) + ")";
          case TIMESTAMP -> {
            if (type.getPrecision() > SqlTypes.MAX_TIMESTAMP_PRECISION) {
              throw SqlRefused.unsupported(
                  Place.UNKNOWN,
                  "the timestamp "
                      + value(literal, TimestampString.class)
                      + ", which is finer than a microsecond,");
            }
            yield "("
                + Micros.of(
                    LocalDateTime.parse(
                        value(literal, TimestampString.class).toString().replace(' ', 'T')))
                + "L)";
          }
          case TIMESTAMP_WITH_LOCAL_TIME_ZONE ->
              throw SqlRefused.unsupported(Place.UNKNOWN, "a literal WITH LOCAL TIME ZONE");
          default -> "((%s) %sL)".formatted(source.type(type), value(literal, Long.class));
        },
        type);
  }

  private static <T> T value(RexLiteral literal, Class<T> type) {
    return requireNonNull(literal.getValueAs(type));
  }
}
