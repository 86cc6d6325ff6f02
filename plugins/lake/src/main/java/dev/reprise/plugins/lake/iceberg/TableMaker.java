package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.RowSchema;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Creates a table for an output, and adds the columns that later versions of the pipeline write.
 */
final class TableMaker {
  /** A table's property. It is true of those that Reprise creates. */
  static final String ADDS_COLUMNS = "reprise.add-columns";

  private static final Pattern BETWEEN_FIELDS = Pattern.compile(",(?![^(]*\\))");
  private static final Pattern TRANSFORM =
      Pattern.compile("(\\w+)\\((?:([1-9][0-9]{0,8}), *)?(.+)\\)");

  private TableMaker() {}

  static void create(CatalogTable table, RowSchema rows) throws IOException {
    Schema schema = IcebergSchemas.of(rows);
    PartitionSpec spec = spec(schema, table.option("partition-by", ""));
    UpsertChecks.checkPartitions(rows.key(), spec);
    Map<String, String> properties = new HashMap<>();
    properties.put(ADDS_COLUMNS, "true");
    properties.put(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "true");
    properties.putAll(table.newProperties());
    TableFiles.check(properties, schema);
    UpsertChecks.checkAppends(properties, rows);
    var namespaces = (SupportsNamespaces) table.catalog();
    unlessThere(() -> {
      if (!namespaces.namespaceExists(table.name.namespace())) {
        namespaces.createNamespace(table.name.namespace());
      }
    });
    unlessThere(() -> table.catalog().createTable(table.name, schema, spec, properties));
  }

  private static void unlessThere(Runnable creation) {
    try {
      creation.run();
    } catch (AlreadyExistsException _) {
      // Another submission came first.
    }
  }

  private static PartitionSpec spec(Schema schema, String fields) {
    PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
    for (String field : fields.isEmpty() ? new String[0] : BETWEEN_FIELDS.split(fields, -1)) {
      Matcher call = TRANSFORM.matcher(field.strip());
      if (!call.matches()) {
        spec.identity(field.strip());
        continue;
      }
      String column = call.group(3);
      switch (call.group(1) + (call.group(2) == null ? "" : " N")) {
        case "year", "years" -> spec.year(column);
        case "month", "months" -> spec.month(column);
        case "day", "days" -> spec.day(column);
        case "hour", "hours" -> spec.hour(column);
        case "bucket N" -> spec.bucket(column, Integer.parseInt(call.group(2)));
        case "truncate N" -> spec.truncate(column, Integer.parseInt(call.group(2)));
        default ->
            throw new IllegalArgumentException(
                "can't partition by %s; give COLUMN, year, month, day or hour(COLUMN), bucket(N,COLUMN) or truncate(N,COLUMN)"
                    .formatted(field));
      }
    }
    return spec.build();
  }

  /** Those of the rows' columns that the table is to get. */
  static List<RowSchema.Field> newColumns(BaseTable table, ColumnIds ids) {
    return Boolean.parseBoolean(table.properties().get(ADDS_COLUMNS))
        ? ids.rows.columns().stream().filter(it -> ids.isNew(List.of(it.name()))).toList()
        : List.of();
  }

  /** The change that would give the table these rows' new columns, if it takes new ones. */
  static UpdateSchema widening(BaseTable table, ColumnIds ids) {
    UpdateSchema update = table.updateSchema();
    for (RowSchema.Field column : newColumns(table, ids)) {
      refuseIfRenamed(table, ids, column.name());
      update.addColumn(null, column.name(), IcebergSchemas.typeOf(column.type()));
    }
    return update;
  }

  private static void refuseIfRenamed(BaseTable table, ColumnIds ids, String name) {
    for (Schema earlier : table.schemas().values()) {
      NestedField then = earlier.asStruct().field(name);
      NestedField now = then == null ? null : table.schema().findField(then.fieldId());
      if (now != null && !ids.isWritten(now)) {
        throw new IllegalArgumentException(
            "the table's column '%s' is now called '%s'; call it that in the rows too, or give the table another '%1$s'"
                .formatted(name, now.name()));
      }
    }
  }

  /** Several nodes may do this at once. */
  static void widen(BaseTable table, Supplier<ColumnIds> ids) {
    try {
      if (!newColumns(table, ids.get()).isEmpty()) {
        widening(table, ids.get()).commit();
      }
    } catch (CommitFailedException e) {
      table.refresh();
      if (!newColumns(table, ids.get()).isEmpty()) {
        throw e;
      }
    }
  }
}
