package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * The rows of Parquet files. Writers disagree on which timestamps have a zone, and Flink's own say
 * nothing of it, so either kind of column reads either kind of value, as UTC.
 */
record ParquetReading(RowTableFormat rows, Translation translation) implements TableFormat {
  private static final RelDataType TIMESTAMP = SqlTypes.of(SqlTypeName.TIMESTAMP, 6);

  @Override
  public RelDataType wireType(RelDataType scalar) {
    return SqlTypeUtil.isTimestamp(scalar) ? TextValues.STRING : rows.wireType(scalar);
  }

  @Override
  public JavaValue decode(JavaValue wire, RelDataType scalar) {
    if (!SqlTypeUtil.isTimestamp(scalar)) {
      return rows.decode(wire, scalar);
    }
    var texts = new TextValues(translation, 'T', false);
    return texts.read(
        wire,
        text -> {
          var local = JavaValue.notNull("WireTimes.withoutZ(" + text + ")", TextValues.STRING);
          return JavaValue.notNull(texts.read(local, TIMESTAMP).code(), scalar);
        });
  }

  @Override
  public boolean alwaysCuts(RelDataType time) {
    return SqlTypeUtil.isTimestamp(time);
  }

  @Override
  public JavaValue encode(JavaValue scalar) {
    return rows.encode(scalar);
  }

  @Override
  public String writer(RowClass wire) {
    return rows.writer(wire);
  }

  @Override
  public String reader(RowClass wire, RelDataType declared) {
    return "Format.mended(%s, PathValues.mender(List.of(%s), List.of(%s)).ofRecords(false))"
        .formatted(
            writer(wire), named(wire, SqlTypeUtil::isBoolean), named(wire, SqlTypeUtil::isNumeric));
  }

  private static String named(RowClass wire, Predicate<RelDataType> test) {
    return JavaSource.list(
        wire.fields().stream()
            .filter(it -> test.test(it.type()))
            .map(it -> JavaSource.quote(it.name()))
            .toList());
  }

  /**
   * The fields of a kind within a column, as a folder's options {@code text} and {@code bytes} name
   * them.
   */
  static Stream<String> paths(String path, RelDataType type, Predicate<RelDataType> kind) {
    List<RelDataType> parts = SqlTypes.parts(type);
    return switch (type.getSqlTypeName()) {
      case ROW ->
          Field.of(type).stream().flatMap(it -> paths(path + "." + it.name(), it.type(), kind));
      case ARRAY -> paths(path, parts.getLast(), kind);
      case MAP ->
          Stream.concat(
              paths(path + ".key", parts.getFirst(), kind), paths(path, parts.getLast(), kind));
      default -> kind.test(type) ? Stream.of(path) : Stream.empty();
    };
  }

  @Override
  public boolean skipsFields() {
    return true;
  }
}
