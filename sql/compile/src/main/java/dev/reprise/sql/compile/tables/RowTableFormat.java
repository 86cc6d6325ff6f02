package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.CastCode;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaTimes;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** The typed rows of a connector that has no format. Times are those of {@code java.time}. */
record RowTableFormat(JavaSource source) implements TableFormat {
  @Override
  public RelDataType wireType(RelDataType scalar) {
    return JavaTimes.typeFor(scalar);
  }

  @Override
  public JavaValue decode(JavaValue wire, RelDataType scalar) {
    return SqlTypeUtil.isDecimal(scalar)
        ? CastCode.fitted(source, wire, scalar)
        : JavaTimes.convert(source, wire, scalar);
  }

  @Override
  public JavaValue encode(JavaValue scalar) {
    return JavaTimes.convert(source, scalar, wireType(scalar.type()));
  }

  @Override
  public String writer(RowClass wire) {
    return "Format.json()";
  }

  @Override
  public boolean skipsFields() {
    return true;
  }

  /** The calls that declare the digits of each decimal within a field. */
  static String decimals(String path, RelDataType type) {
    if (SqlTypeUtil.isDecimal(type)) {
      return ".decimal(%s, %d, %d)"
          .formatted(JavaSource.quote(path), type.getPrecision(), type.getScale());
    }
    List<RelDataType> parts = SqlTypes.parts(type);
    List<String> names =
        type.isStruct()
            ? type.getFieldNames()
            : parts.size() == 1 ? List.of("element") : List.of("key", "value");
    return IntStream.range(0, parts.size())
        .mapToObj(i -> decimals(path + "." + names.get(i), parts.get(i)))
        .collect(Collectors.joining());
  }
}
