package dev.reprise.sql.compile.tables;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import dev.reprise.sql.plan.syntax.TypeParser;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one INSERT to its table. */
public final class TableWriter {
  private final Table table;
  private final String name;
  private final Translation translation;
  private final TableOptions options;
  private final TableConnector connector;

  public TableWriter(String name, Table table, Translation translation) {
    this.table = table;
    this.name = JavaSource.quote(name);
    this.translation = translation;
    this.options = table.options();
    this.connector = TableConnectors.of(table, options);
  }

  /**
   * Whether nothing keeps the rows, so that a retraction need not match the row that it retracts.
   */
  public boolean forgets() {
    return TableConnectors.nameOf(options).matches("print|blackhole");
  }

  /** Whether it is a blackhole, which as in Flink asks for no row that an update replaces. */
  public boolean discards() {
    return TableConnectors.nameOf(options).equals("blackhole");
  }

  /** Whether the table keeps only the latest row of each primary key. */
  public boolean takesUpserts() {
    return table.changes() == Table.Changes.UPSERTS
        || (connector.carries(options) == TableConnector.Carries.ROWS
            && connector.replacesRows()
            && !table.primaryKey().isEmpty());
  }

  /**
   * Returns the output's URL, or null if it needs no output. An upsert table must be given upserts.
   */
  public @Nullable String write(RowFlow given) {
    RowFlow rows = fitted(withoutNulls(given));
    String url =
        switch (TableConnectors.nameOf(options)) {
          case "blackhole" -> {
            translation.statement(rows + ".filter(new Blackhole())");
            yield null;
          }
          case "print" -> print(rows);
          default -> {
            String output = connector.output(table, options, rows.updates());
            TableConnector.Carries carries = connector.carries(options);
            if (carries == TableConnector.Carries.ROWS) {
              typed(rows);
            } else {
              formatted(rows, carries == TableConnector.Carries.MESSAGES);
            }
            yield output;
          }
        };
    options.refuseTheRest();
    return url;
  }

  private RowFlow withoutNulls(RowFlow rows) {
    List<String> tests = new ArrayList<>();
    for (int i = 0; i < table.written().size(); i++) {
      Statement.Stored column = table.written().get(i);
      JavaValue value = rows.row().get("r", i);
      if (value.isNullable() && !column.type().isNullable()) {
        String complaint =
            "%s.%s is NOT NULL, but was given NULL; SET 'table.exec.sink.not-null-enforcer' = 'DROP' leaves such rows out"
                .formatted(table.name(), column.name().text());
        String test =
            (translation.settings().dropsNulls()
                    ? value.code()
                    : TableReader.notNull(value, complaint))
                + " != null";
        if (rows.updates() && !table.primaryKey().isEmpty()) {
          // A deletion by key need have no other column, and one that lacks its key finds no row.
          test =
              table.primaryKey().contains(table.stored().indexOf(column))
                  ? "UnseenRows.is(r.weight()) ? %s != null : %s".formatted(value, test)
                  : (takesUpserts() ? "r.weight() < 0" : "UnseenRows.is(r.weight())")
                      + " || "
                      + test;
        }
        tests.add("(" + test + ")");
      }
    }
    return tests.isEmpty()
        ? rows
        : translation.flow(
            rows.row(), "%s.filter(r -> %s)".formatted(rows, String.join(" && ", tests)));
  }

  /** Cuts and pads text and bytes to their columns. A key stays as it is, since two might merge. */
  private RowFlow fitted(RowFlow rows) {
    List<JavaValue> values = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    for (Statement.Stored column : table.written()) {
      JavaValue value = rows.row().get("r", values.size());
      if (needsFitting(value, column)) {
        if (table.primaryKey().contains(table.stored().indexOf(column))) {
          String complaint =
              "%s.%s is given a longer value than its type holds, and is in the primary key"
                  .formatted(table.name(), column.name().text());
          value =
              new JavaValue(
                  "TableChecks.noLonger(%s, %s, %s)"
                      .formatted(value, column.type().getPrecision(), JavaSource.quote(complaint)),
                  value.type());
        } else {
          value = translation.casts().cast(value, column.type());
        }
      }
      values.add(value);
      fields.add(new Field(column.name().text(), value.type()));
    }
    if (values.equals(rows.row().values("r"))) {
      return rows;
    }
    RowClass row = translation.source().record(fields, rows.updates());
    return translation.flow(
        row,
        "%s.map(%s, r -> %s)"
            .formatted(rows, row.token(), row.create(values, rows.row().weight("r"))));
  }

  private boolean needsFitting(JavaValue value, Statement.Stored column) {
    return SqlTypeUtil.isString(column.type())
        && !translation.casts().fitsAsItIs(value.type(), column.type());
  }

  /** The types that the values are cut or padded to by which a change finds its row. */
  public String fittings(RowFlow rows) {
    var types = new StringBuilder();
    for (int i = 0; i < table.written().size(); i++) {
      Statement.Stored column = table.written().get(i);
      if (needsFitting(rows.row().get("r", i), column)
          && !takesUpserts()
          && !table.primaryKey().contains(table.stored().indexOf(column))) {
        types.append(" %d as %s".formatted(i, SqlTypes.text(column.type())));
      }
    }
    return types.toString();
  }

  private String print(RowFlow rows) {
    String identifier = options.get("print-identifier");
    String values =
        JavaSource.list(
            rows.row().values("r").stream()
                .map(it -> translation.casts().text(it, "null"))
                .toList());
    translation.statement(
        "%s.map(String.class, r -> PrintConnector.line(%s, %s, List.of(%s))).writeTo(%s, Format.text())"
            .formatted(
                rows,
                JavaSource.quote(identifier == null ? "" : identifier + "> "),
                rows.row().weight("r"),
                values,
                name));
    return "print://"
        + (options.flag("standard-error") ? "err" : "out")
        + "?delivery=at-least-once";
  }

  private List<JavaValue> values(RowFlow rows, List<Field> columns) {
    List<String> names = table.written().stream().map(it -> it.name().text()).toList();
    return columns.stream().map(it -> rows.row().get("r", names.indexOf(it.name()))).toList();
  }

  private void typed(RowFlow rows) {
    MessageLayout layout = MessageLayout.of(table, options, false);
    var _ = addressing(rows, layout, null, false); // Refuses metadata.
    JavaSource source = translation.source();
    boolean required =
        TableConnectors.nameOf(options).equals("iceberg")
            && source.follows(PlanRule.LAKE_COLUMNS_ARE_REQUIRED);
    var wire =
        new WireRecord(
            source, new RowTableFormat(source), layout.value(), NeededFields.ALL, required);
    List<JavaValue> values = new ArrayList<>(values(rows, layout.value()));
    for (int i = 0; required && i < values.size(); i++) {
      JavaValue value = values.get(i);
      // Only a deletion can lack such a value by now.
      if (value.isNullable() && !layout.value().get(i).type().isNullable()) {
        String blank =
            translation.expressions(List.of()).blank(SqlTypes.nullable(value.type(), false));
        values.set(
            i, JavaValue.notNull("(%s == null ? %s : %1$s)".formatted(value, blank), value.type()));
      }
    }
    var format =
        new StringBuilder(
            "Format.rows(%s, (%s r) -> %s)"
                .formatted(wire.row.token(), rows.row().name(), wire.write(values)));
    layout.value().forEach(it -> format.append(RowTableFormat.decimals(it.name(), it.type())));
    if (takesUpserts()) {
      List<String> key =
          table.primaryKey().stream()
              .map(it -> JavaSource.quote(table.stored().get(it).name().text()))
              .toList();
      format.append(
          ".key(%s).deletedIf(r -> %s < 0)"
              .formatted(JavaSource.list(key), rows.row().weight("r")));
    }
    translation.statement("%s.writeTo(%s, %s)".formatted(rows, name, format));
  }

  private void formatted(RowFlow rows, boolean kafka) {
    MessageLayout layout =
        MessageLayout.of(table, options, kafka).without(table.partitionColumns());
    if (kafka && table.changes() == Table.Changes.RETRACTIONS) {
      layout = layout.keyedByDefault(table);
    }
    var wire =
        new WireRecord(
            translation.source(),
            TableFormats.ofValues(connector, options, translation),
            layout.value(),
            NeededFields.ALL);
    RowClass type = wire.row;
    String value = wire.write(values(rows, layout.value()));
    if (table.changes() == Table.Changes.RETRACTIONS) {
      var envelope = DebeziumEnvelope.toWrite(wire);
      type = envelope.row;
      value = envelope.write(value, rows.row().weight("r"));
    }
    WireRecord keys = layout.keyRecord(wire.format, false, options, translation);
    List<String> addressing = addressing(rows, layout, keys, kafka);
    if (kafka && wire.format instanceof RawTableFormat) {
      JavaValue only = values(rows, layout.value()).getFirst();
      if (only.isNullable()) {
        addressing.add("if (" + only + " == null) e.tombstone();");
      }
    }
    translation.statement(
        addressing.isEmpty()
            ? "%s.map(%s, r -> %s).writeTo(%s, %s)"
                .formatted(rows, type.token(), value, name, wire.format.writer(type))
            : "%s.writeTo(%s, Format.<%s>envelope(Format.converted(%s, (%3$s r) -> %s, %s), (r, e) -> { %s }))"
                .formatted(
                    rows,
                    name,
                    rows.row().name(),
                    type.token(),
                    value,
                    wire.format.writer(type),
                    String.join(" ", addressing)));
  }

  /** The statements that put a row's key and metadata on its envelope, {@code e}. */
  private List<String> addressing(
      RowFlow rows, MessageLayout layout, @Nullable WireRecord keys, boolean kafka) {
    List<String> statements = new ArrayList<>();
    if (keys != null) {
      String codec =
          translation.local(
              "pipeline.codec(%s, %s)".formatted(keys.row.token(), keys.format.writer(keys.row)));
      List<JavaValue> key = values(rows, layout.key());
      boolean optional = keys.format instanceof RawTableFormat && key.getFirst().isNullable();
      statements.add(
          "%sKafkaMessages.setKey(e, %s, %s);"
              .formatted(
                  optional ? "if (" + key.getFirst() + " != null) " : "", keys.write(key), codec));
    }
    for (int i = 0; i < table.written().size(); i++) {
      Statement.Stored column = table.written().get(i);
      JavaValue value = rows.row().get("r", i);
      if (table.partitionColumns().contains(column.name().text())) {
        statements.add(
            "e.header(%s, %s);"
                .formatted(
                    JavaSource.quote(column.name().text()), TextValues.inPath(value, translation)));
      }
      String key = column.metadataKey();
      if (key != null) {
        statements.add(
            switch (kafka ? key : "") {
              case "timestamp" ->
                  "KafkaMessages.setTimestamp(e, %s);"
                      .formatted(
                          translation.casts().cast(value, TypeParser.parse("TIMESTAMP_LTZ(3)")));
              case "headers" ->
                  "KafkaMessages.setHeaders(e, %s);"
                      .formatted(
                          translation.casts().cast(value, TypeParser.parse("MAP<STRING, BYTES>")));
              default ->
                  throw SqlRefused.unsupported(
                      column.name().place(), "writing the metadata '" + key + "' of this table");
            });
      }
    }
    if (table.changes() == Table.Changes.UPSERTS && rows.updates()) {
      statements.add("if (r.weight() < 0) e.tombstone();");
    }
    return statements;
  }
}
