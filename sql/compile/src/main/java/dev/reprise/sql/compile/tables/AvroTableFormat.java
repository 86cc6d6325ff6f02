package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaTimes;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.NestedCode;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * The formats {@code avro} and {@code avro-confluent}, with the schema that Flink derives from the
 * columns.
 */
final class AvroTableFormat implements TableFormat {
  private final JavaSource source;
  private final String code;

  /** Whether each value comes with its writer's schema. */
  private boolean described;

  private boolean reading;

  /** Whether TIMESTAMP is Avro's timestamp, as Flink has it by default, and not its local one. */
  private final boolean legacyTimestamps;

  AvroTableFormat(TableOptions options, String prefix, JavaSource source) {
    this.source = source;
    legacyTimestamps =
        options.oneOf(prefix + "timestamp_mapping.legacy", "true", "false").equals("true");
    options.oneOf(prefix + "encoding", "binary");

    if (!prefix.contains("confluent")) {
      code = "Format.avro()";
      return;
    }
    described = true;
    String url =
        Objects.requireNonNullElseGet(
            options.get(prefix + "schema-registry.url"), () -> options.required(prefix + "url"));
    options.oneOf(prefix + "basic-auth.credentials-source", "USER_INFO");
    String user = options.get(prefix + "basic-auth.user-info");
    String subject =
        options.get(
            prefix + "subject",
            options.get("topic") + (prefix.startsWith("key.") ? "-key" : "-value"));
    code =
        "Format.avro(%s).subject(%s)"
            .formatted(
                JavaSource.quote(user == null ? url : url.replace("://", "://" + user + "@")),
                JavaSource.quote(subject));
  }

  @Override
  public TableFormat inFiles() {
    described = true;
    return this;
  }

  @Override
  public TableFormat forReading() {
    reading = true;
    return this;
  }

  @Override
  public boolean skipsFields() {
    return reading && described;
  }

  @Override
  public RelDataType wireType(RelDataType scalar) {
    return JavaTimes.typeFor(
        legacyTimestamps && SqlTypes.isTimestamp(scalar)
            ? SqlTypes.of(SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE)
            : scalar);
  }

  @Override
  public JavaValue decode(JavaValue wire, RelDataType scalar) {
    return new RowTableFormat(source).decode(wire, scalar);
  }

  @Override
  public boolean alwaysCuts(RelDataType time) {
    return SqlTypes.isTimestamp(time);
  }

  @Override
  public JavaValue encode(JavaValue scalar) {
    return JavaTimes.convert(source, scalar, wireType(scalar.type()));
  }

  /** Avro is finished after the commit, which is too late to fail a row. */
  @Override
  public JavaValue writable(JavaValue value, Field column) {
    String complaint = column.name() + " has a NULL in a part that is declared NOT NULL";
    return !hasRequiredPart(column.type())
        ? value
        : NestedCode.convert(
            source,
            value,
            column.type(),
            (part, type) ->
                writable(
                    type.isNullable()
                        ? part
                        : new JavaValue(TableReader.notNull(part, complaint), part.type()),
                    new Field(column.name(), type)));
  }

  private static boolean hasRequiredPart(RelDataType type) {
    return SqlTypes.parts(type).stream().anyMatch(it -> !it.isNullable() || hasRequiredPart(it));
  }

  @Override
  public String writer(RowClass wire) {
    return code;
  }

  @Override
  public String annotations(List<Field> columns) {
    return "@WrittenWithSchema("
        + (skipsFields() ? "ofTable = true, value = " : "")
        + JavaSource.quote(
            record("org.apache.flink.avro.generated.record", columns).replace('\'', '"'))
        + ") ";
  }

  private String record(String name, List<Field> fields) {
    var members = new StringJoiner(",", "{'type':'record','name':'" + name + "','fields':[", "]}");
    for (Field field : fields) {
      if (!field.name().matches("[A-Za-z_]\\w*")) {
        throw new SqlRefused(Place.UNKNOWN, "Avro can't have a field called " + field.name());
      }
      members.add(
          "{'name':'%s','type':%s%s}"
              .formatted(
                  field.name(),
                  schema(name + "_" + field.name(), field.type()),
                  field.type().isNullable() ? ",'default':null" : ""));
    }
    return members.toString();
  }

  private String schema(String name, RelDataType type) {
    String schema =
        switch (type.getSqlTypeName()) {
          case TINYINT, SMALLINT, INTEGER -> "'int'";
          case BINARY, VARBINARY -> "'bytes'";
          case DECIMAL ->
              "{'type':'bytes','logicalType':'decimal','precision':%s,'scale':%s}"
                  .formatted(type.getPrecision(), type.getScale());
          case DATE -> "{'type':'int','logicalType':'date'}";
          case TIME -> "{'type':'int','logicalType':'time-millis'}";
          case TIMESTAMP, TIMESTAMP_WITH_LOCAL_TIME_ZONE ->
              "{'type':'long','logicalType':'%stimestamp-%s'}"
                  .formatted(
                      legacyTimestamps || type.getSqlTypeName() != SqlTypeName.TIMESTAMP
                          ? ""
                          : "local-",
                      type.getPrecision() <= 3 ? "millis" : "micros");
          case ROW -> record(name, Field.of(type));
          case ARRAY ->
              "{'type':'array','items':" + schema(name, SqlTypes.parts(type).getLast()) + "}";
          case MAP ->
              "{'type':'map','values':" + schema(name, SqlTypes.parts(type).getLast()) + "}";
          default -> "'" + source.boxedType(type).toLowerCase(Locale.ROOT) + "'";
        };
    return type.isNullable() ? "['null'," + schema + "]" : schema;
  }
}
