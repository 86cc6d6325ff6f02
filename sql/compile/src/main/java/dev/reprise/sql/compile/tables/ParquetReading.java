package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.types.SqlTypes;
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
  public JavaValue encode(JavaValue scalar) {
    return rows.encode(scalar);
  }

  @Override
  public String writer(RowClass wire) {
    return rows.writer(wire);
  }

  @Override
  public boolean skipsFields() {
    return true;
  }
}
