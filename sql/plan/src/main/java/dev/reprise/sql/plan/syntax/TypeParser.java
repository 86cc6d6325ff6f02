package dev.reprise.sql.plan.syntax;

import dev.reprise.sql.plan.types.SqlTypes;
import java.util.Locale;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.StructKind;
import org.apache.calcite.sql.type.SqlTypeName;

/** Parses Flink's names of types. */
public final class TypeParser {
  private final TokenCursor in;

  TypeParser(TokenCursor in) {
    this.in = in;
  }

  public static RelDataType parse(String text) {
    return new TypeParser(TokenCursor.of(text)).type();
  }

  RelDataType type() {
    RelDataType type = withNullability(bareType());
    while (in.accept("ARRAY")) {
      type = withNullability(SqlTypes.FACTORY.createArrayType(type, -1));
    }
    return type;
  }

  private RelDataType withNullability(RelDataType type) {
    return SqlTypes.nullable(type, in.accept("NULL") || !in.accept("NOT", "NULL"));
  }

  private RelDataType bareType() {
    Place place = in.place();
    if (in.atEnd() || !Character.isLetter(in.peek().image.charAt(0))) {
      throw in.expected("a type");
    }
    String word = in.take().image.toUpperCase(Locale.ROOT);
    return switch (word) {
      case "BOOLEAN", "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "DATE" ->
          SqlTypes.of(SqlTypeName.valueOf(word));
      case "INT" -> SqlTypes.of(SqlTypeName.INTEGER);
      case "FLOAT" -> SqlTypes.of(SqlTypeName.REAL); // Calcite's FLOAT has 64 bits.
      case "DOUBLE" -> {
        in.accept("PRECISION");
        yield SqlTypes.of(SqlTypeName.DOUBLE);
      }
      case "STRING" -> SqlTypes.of(SqlTypeName.VARCHAR);
      case "BYTES" -> SqlTypes.of(SqlTypeName.VARBINARY);
      case "VARCHAR", "VARBINARY" ->
          SqlTypes.of(SqlTypeName.valueOf(word), size(1, Integer.MAX_VALUE, Integer.MAX_VALUE));
      case "CHAR", "BINARY" ->
          SqlTypes.of(SqlTypeName.valueOf(word), size(1, Integer.MAX_VALUE, 1));
      case "DECIMAL", "DEC", "NUMERIC" -> decimal();
      case "TIME" -> {
        int precision = size(0, 3, 0);
        in.accept("WITHOUT", "TIME", "ZONE");
        yield SqlTypes.of(SqlTypeName.TIME, precision);
      }
      case "TIMESTAMP", "TIMESTAMP_LTZ" -> timestamp(word, place);
      case "ARRAY" -> {
        in.expect("<");
        RelDataType element = type();
        in.expect(">");
        yield SqlTypes.FACTORY.createArrayType(element, -1);
      }
      case "MAP" -> {
        in.expect("<");
        RelDataType key = type();
        in.expect(",");
        RelDataType value = type();
        in.expect(">");
        yield SqlTypes.FACTORY.createMapType(key, value);
      }
      case "ROW" -> row();
      default -> throw SqlRefused.unsupported(place, "the type " + word);
    };
  }

  private int size(int least, int most, int fallback) {
    if (!in.accept("(")) {
      return fallback;
    }
    int size = in.number(least, most);
    in.expect(")");
    return size;
  }

  private RelDataType decimal() {
    if (!in.accept("(")) {
      return SqlTypes.decimal(10, 0);
    }
    int precision = in.number(1, 38);
    int scale = in.accept(",") ? in.number(0, precision) : 0;
    in.expect(")");
    return SqlTypes.decimal(precision, scale);
  }

  private RelDataType timestamp(String word, Place place) {
    int precision = size(0, 9, 6);
    if (precision > SqlTypes.MAX_TIMESTAMP_PRECISION) {
      throw SqlRefused.unsupported(
          place, word + "(" + precision + "), which is finer than a microsecond,");
    } else if (in.sees("WITH", "TIME", "ZONE")) {
      throw SqlRefused.unsupported(place, "TIMESTAMP WITH TIME ZONE");
    }
    boolean instant =
        word.equals("TIMESTAMP_LTZ")
            || (!in.accept("WITHOUT", "TIME", "ZONE")
                && in.accept("WITH", "LOCAL", "TIME", "ZONE"));
    return SqlTypes.of(
        instant ? SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE : SqlTypeName.TIMESTAMP, precision);
  }

  private RelDataType row() {
    String end = in.sees("(") ? ")" : ">";
    in.expect(end.equals(")") ? "(" : "<");
    var row = SqlTypes.FACTORY.builder().kind(StructKind.PEEK_FIELDS_NO_EXPAND);
    do {
      Place place = in.place();
      String name = in.name();
      if (row.nameExists(name)) {
        throw new SqlRefused(place, "two fields are called " + name);
      }
      row.add(name, type());
      if (in.seesString()) {
        in.take();
      }
    } while (in.accept(","));
    in.expect(end);
    return row.build();
  }
}
