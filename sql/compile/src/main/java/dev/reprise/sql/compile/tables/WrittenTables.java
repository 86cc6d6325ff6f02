package dev.reprise.sql.compile.tables;

import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What declarations say of the tables that they write. */
public final class WrittenTables {
  /** The option which says whether anything but the script writes a table. */
  public static final String SHARED = "sink.shared";

  private WrittenTables() {}

  /** The answer in {@link #SHARED}, or null if there is none. */
  public static @Nullable Boolean isShared(Table table) {
    return table.options().get(SHARED) == null ? null : table.options().flag(SHARED);
  }

  /** Whether two declarations are known to be of the same table. */
  public static boolean areOne(Table a, Table b) {
    return placeOf(a).equals(placeOf(b));
  }

  /** Whether one declaration can stand for the other. */
  public static boolean areDeclaredAlike(Table a, Table b) {
    return columnsOf(a).equals(columnsOf(b))
        && a.primaryKey().equals(b.primaryKey())
        && optionsOf(a).equals(optionsOf(b));
  }

  private static List<String> placeOf(Table table) {
    TableOptions options = table.options();
    return switch (TableConnectors.nameOf(options)) {
      case "jdbc" ->
          List.of(
              options.get("url", "").replaceFirst("\\?.*", ""),
              options.get("table-name", "").replaceFirst("^public\\.", ""));
      case "kafka", "upsert-kafka" ->
          List.of(options.get("properties.bootstrap.servers", ""), options.get("topic", ""));
      case "iceberg" ->
          List.of(
              options.get("uri", ""),
              options.get("warehouse", ""),
              IcebergTables.nameOf(table, options));
      case "filesystem" -> List.of(options.get("path", "").replaceFirst("/+$", ""));
      case "postgres-cdc" ->
          List.of(
              options.get("hostname", ""),
              options.get("port", "5432"),
              options.get("database-name", ""),
              options.get("schema-name", "public"),
              options.get("table-name", ""));
      case "url" -> List.of(options.get("url", ""));
      default -> List.of(table.name());
    };
  }

  private static List<String> columnsOf(Table table) {
    return table.stored().stream()
        .map(it -> it.name().text() + SqlTypes.text(it.type()) + it.metadataKey() + it.virtual())
        .toList();
  }

  /** Those that can change what several INSERTs write. */
  private static Map<String, String> optionsOf(Table table) {
    Map<String, String> options = new TreeMap<>(table.options().under(""));
    options.remove(SHARED);
    TuningOptions.of(TableConnectors.nameOf(table.options())).forEach(options::remove);
    return options;
  }
}
