package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.types.SqlTypes;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Converts between values and the text that JSON and CSV have for them. */
record TextValues(Translation translation, char beforeTime, boolean ignoresErrors) {
  static final RelDataType STRING = SqlTypes.of(SqlTypeName.VARCHAR);

  JavaValue read(JavaValue text, RelDataType type) {
    if (SqlTypeUtil.isCharacter(type)) {
      return text;
    }
    JavaSource source = translation.source();
    return source.strict(
        text,
        given -> ignoresErrors ? source.orNull(given, it -> parse(it, type)) : parse(given, type));
  }

  private JavaValue parse(JavaValue text, RelDataType type) {
    if (SqlTypeUtil.isDecimal(type)) {
      return translation.casts().cast(text, type);
    }
    String template =
        switch (type.getSqlTypeName()) {
          case DATE -> "TimeObjects.from(LocalDate.parse(%s))";
          case TIME -> "TimeObjects.from(LocalTime.parse(%s))";
          case TIMESTAMP -> timestamps() + ".timestamp(%s)";
          case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> timestamps() + ".instant(%s)";
          case BINARY, VARBINARY -> "Base64.getDecoder().decode(%s)";
          default ->
              "(("
                  + translation.source().type(SqlTypes.nullable(type, false))
                  + ") "
                  + translation.source().boxedType(type)
                  + ".valueOf(%s))";
        };
    return JavaValue.notNull(template.formatted(text + ".trim()"), type);
  }

  private String timestamps() {
    return translation
        .source()
        .member("timestamps", "private final TimestampReader # = new TimestampReader();");
  }

  JavaValue write(JavaValue value) {
    String template =
        switch (value.type().getSqlTypeName()) {
          case DATE -> "TimeObjects.toLocalDate(%s).toString()";
          case TIME -> "WireTimes.writeTime(%s)";
          case TIMESTAMP -> "WireTimes.writeTimestamp(%s, '" + beforeTime + "')";
          case TIMESTAMP_WITH_LOCAL_TIME_ZONE ->
              "WireTimes.writeTimestamp(%s, '" + beforeTime + "') + 'Z'";
          case BINARY, VARBINARY -> "Base64.getEncoder().encodeToString(%s)";
          case DECIMAL -> "%s.toPlainString()";
          default -> "String.valueOf(%s)";
        };
    return translation
        .source()
        .strict(value, it -> JavaValue.notNull(template.formatted(it), STRING));
  }
}
