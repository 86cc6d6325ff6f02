package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** The format {@code json}, and the rows inside {@code debezium-json}. */
final class JsonTableFormat implements TableFormat {
  private final TextValues texts;
  private final boolean inPayload;
  private final DebeziumSpellings declaredSpellings;
  private DebeziumSpellings spellings = DebeziumSpellings.NONE;
  private final boolean plain;

  /**
   * Whether the parser itself reads timestamps. It is quicker, but takes a few that Flink refuses.
   */
  private boolean parsesTimestamps;

  JsonTableFormat(TableOptions options, String prefix, Translation translation) {
    boolean sql =
        options.oneOf(prefix + "timestamp-format.standard", "SQL", "ISO-8601").equals("SQL");
    texts =
        new TextValues(translation, sql ? ' ' : 'T', options.flag(prefix + "ignore-parse-errors"));
    declaredSpellings =
        prefix.contains("debezium")
            ? DebeziumSpellings.of(options, prefix)
            : DebeziumSpellings.NONE;
    plain = !prefix.contains("debezium");
    inPayload = prefix.contains("debezium") && options.flag(prefix + "schema-include");
    options.oneOf(prefix + "fail-on-missing-field", "false");
    options.oneOf(prefix + "encode.ignore-null-fields", "false");
    options.oneOf(prefix + "map-null-key.mode", "FAIL");
    options.oneOf(prefix + "encode.decimal-as-plain-number", "true");
    options.ignore(prefix + "decode.json-parser.enabled");
  }

  boolean ignoresErrors() {
    return texts.ignoresErrors();
  }

  @Override
  public RelDataType wireType(RelDataType scalar) {
    if (spellings.cover(scalar)) {
      return DebeziumSpellings.wireType(scalar);
    }
    return isText(scalar) ? TextValues.STRING : scalar;
  }

  @Override
  public TableFormat forReading() {
    spellings = declaredSpellings;
    parsesTimestamps = plain && !ignoresErrors();
    return this;
  }

  private boolean isText(RelDataType scalar) {
    return (SqlTypes.isTimestamp(scalar) ? !parsesTimestamps : SqlTypeUtil.isDatetime(scalar))
        || SqlTypeUtil.isBinary(scalar);
  }

  @Override
  public JavaValue decode(JavaValue wire, RelDataType scalar) {
    if (spellings.cover(scalar)) {
      return spellings.decode(wire, scalar, texts);
    } else if (SqlTypeUtil.isDecimal(scalar)) {
      return texts.fitted(wire, scalar);
    }
    return isText(scalar) ? texts.read(wire, scalar) : wire;
  }

  @Override
  public JavaValue encode(JavaValue scalar) {
    return isText(scalar.type()) ? texts.write(scalar) : scalar;
  }

  @Override
  public String writer(RowClass wire) {
    if (inPayload) {
      throw SqlRefused.unsupported(Place.UNKNOWN, "writing with the option 'schema-include'");
    } else if (!declaredSpellings.canBeWritten()) {
      throw SqlRefused.unsupported(Place.UNKNOWN, "writing Debezium's own decimals and times");
    }
    return "Format.json()";
  }

  @Override
  public String reader(RowClass wire, RelDataType declared) {
    RelDataType type = WireRecord.rowOf(wire.fields());
    String mender = mender(type, declared, hasDecimal(type, declared), wire.source());
    return "Format.mended(Format.json(), %s.ofRecords(%s))"
        .formatted(plain ? mender : "DebeziumMenders.unwrapping(" + mender + ")", ignoresErrors());
  }

  private static boolean hasDecimal(RelDataType type, RelDataType declared) {
    List<RelDataType> parts = SqlTypes.parts(type);
    return SqlTypeUtil.isDecimal(declared)
        || IntStream.range(0, parts.size())
            .anyMatch(i -> hasDecimal(parts.get(i), declaredPart(type, declared, i)));
  }

  /** What one part of a wire type stands for. */
  private static RelDataType declaredPart(RelDataType type, RelDataType declared, int index) {
    return SqlTypes.parts(declared)
        .get(
            type.isStruct()
                ? declared.getFieldNames().indexOf(type.getFieldNames().get(index))
                : index);
  }

  private String mender(
      RelDataType type, RelDataType declared, boolean decimals, JavaSource source) {
    if (!plain && (SqlTypeUtil.isDecimal(declared) || SqlTypeUtil.isDatetime(declared))) {
      return spellings.mender(declared);
    }
    List<String> parts = new ArrayList<>();
    for (RelDataType part : SqlTypes.parts(type)) {
      parts.add(mender(part, declaredPart(type, declared, parts.size()), decimals, source));
    }
    return "JsonMender."
        + switch (type.getSqlTypeName()) {
          case ROW ->
              "row(%s)"
                  .formatted(
                      JavaSource.list(
                          PlanStep.concat(
                              List.of(
                                  "List.of("
                                      + JavaSource.list(
                                          type.getFieldNames().stream()
                                              .map(JavaSource::quote)
                                              .toList())
                                      + ")"),
                              parts)));
          case ARRAY -> "array(" + parts.getLast() + ")";
          case MAP -> "map(" + parts.getLast() + ")";
          case CHAR, VARCHAR ->
              SqlTypeUtil.isDatetime(declared)
                  ? "time()"
                  : isText(declared) ? "string()" : "text(" + decimals + ")";
          case TIMESTAMP -> "timestamp(\"\")";
          case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> "timestamp(\"Z\")";
          case BOOLEAN -> "truth()";
          case DECIMAL -> "scalar(BigDecimal::new)";
          case INTEGER, BIGINT -> "whole(" + source.boxedType(type) + "::valueOf)";
          default -> "scalar(" + source.boxedType(type) + "::valueOf)";
        };
  }

  @Override
  public boolean skipsFields() {
    return true;
  }
}
