package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.CastCode;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** The format {@code raw}, for one column of text or bytes. */
record RawTableFormat(JavaSource source, CastCode casts) implements TableFormat {
  private static final RelDataType BYTES = SqlTypes.of(SqlTypeName.VARBINARY);

  @Override
  public void check(List<Field> columns) {
    if (columns.size() != 1 || !SqlTypeUtil.isString(columns.getFirst().type())) {
      throw new SqlRefused(
          Place.UNKNOWN, "the format raw needs one column, of type STRING or BYTES");
    }
  }

  @Override
  public RelDataType wireType(RelDataType scalar) {
    return BYTES;
  }

  @Override
  public JavaValue decode(JavaValue wire, RelDataType scalar) {
    return SqlTypeUtil.isCharacter(scalar)
        ? source.strict(
            wire,
            it ->
                JavaValue.notNull(
                    "Casts.exactText(%s, \"a raw value is not UTF-8; declare its column as BYTES\")"
                        .formatted(it),
                    TextValues.STRING))
        : wire;
  }

  @Override
  public JavaValue encode(JavaValue scalar) {
    return SqlTypeUtil.isCharacter(scalar.type())
        ? source.strict(scalar, it -> JavaValue.notNull("RawBytes.ofText(" + it + ")", BYTES))
        : casts.cast(scalar, BYTES);
  }

  @Override
  public String writer(RowClass wire) {
    return "new RawBytes<%s>(%1$s::new, %1$s::%s)"
        .formatted(wire.name(), wire.accessors().getFirst());
  }
}
