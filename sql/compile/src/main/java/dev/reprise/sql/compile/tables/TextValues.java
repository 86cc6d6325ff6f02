package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.CastCode;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Converts between values and the text that JSON and CSV have for them. */
record TextValues(Translation translation, char beforeTime, boolean ignoresErrors) {
  static final RelDataType STRING = SqlTypes.of(SqlTypeName.VARCHAR);

  JavaValue read(JavaValue text, RelDataType type) {
    return SqlTypeUtil.isCharacter(type) ? text : read(text, it -> parse(it, type));
  }

  /** What {@code parser} makes of a text that is not NULL. */
  JavaValue read(JavaValue text, UnaryOperator<JavaValue> parser) {
    JavaSource source = translation.source();
    return source.strict(text, ignoresErrors ? given -> unlessDamaged(given, parser) : parser);
  }

  private JavaValue unlessDamaged(JavaValue text, UnaryOperator<JavaValue> parser) {
    JavaValue value = translation.source().orNull(text, parser);
    String method =
        SqlTypeUtil.isDatetime(value.type())
            ? "time"
            : SqlTypeUtil.isNumeric(value.type()) ? "number" : null;
    return method == null || !SqlTypeUtil.isCharacter(text.type())
        ? value
        : new JavaValue("OtherForms.%s(%s, %s)".formatted(method, value, text), value.type());
  }

  /** A decimal with too many digits for its column is a parse error. */
  JavaValue fitted(JavaValue decimal, RelDataType type) {
    return ignoresErrors
        ? CastCode.fitted("OverflowGuard.SILENT", decimal, type)
        : CastCode.fitted(translation.source(), decimal, type);
  }

  private JavaValue parse(JavaValue text, RelDataType type) {
    if (SqlTypeUtil.isDecimal(type)) {
      return fitted(JavaValue.notNull("new BigDecimal(" + text + ".trim())", type), type);
    }
    String template =
        switch (type.getSqlTypeName()) {
          case BOOLEAN -> "WireTruths.read(%s)";
          case DATE -> "TimeObjects.from(LocalDate.parse(%s.trim()))";
          case TIME -> "WireTimes.readTime(%s)";
          case TIMESTAMP -> timestamps("") + ".read(%s)";
          case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> timestamps("Z") + ".read(%s)";
          case BINARY, VARBINARY -> "WireBytes.read(%s)";
          default ->
              "(("
                  + translation.source().type(SqlTypes.nullable(type, false))
                  + ") "
                  + translation.source().boxedType(type)
                  + (SqlTypeUtil.isIntType(type)
                      ? ".valueOf(OtherForms.whole(%s)))"
                      : ".valueOf(%s.trim()))");
        };
    return JavaValue.notNull(template.formatted(text), type);
  }

  private String timestamps(String ending) {
    return translation
        .source()
        .member(
            "timestamps",
            "private final TimestampReader # = new TimestampReader('%s', \"%s\");"
                .formatted(beforeTime, ending));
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

  /**
   * A value as a partition's folder has it. A time with a zone is in UTC, whatever the script's.
   */
  static JavaValue inPath(JavaValue value, Translation translation) {
    return new TextValues(translation, ' ', false).write(value);
  }

  static JavaValue fromPath(JavaValue text, RelDataType type, Translation translation) {
    JavaValue value = new TextValues(translation, ' ', false).read(text, type);
    return ReadTimes.areCut(translation.source(), type)
        ? ReadTimes.cut(translation.source(), value, type)
        : value;
  }
}
