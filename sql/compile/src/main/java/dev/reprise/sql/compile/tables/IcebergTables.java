package dev.reprise.sql.compile.tables;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;

/** The connector {@code iceberg}, with the options that Iceberg's connector for Flink has. */
final class IcebergTables implements TableConnector {
  @Override
  public Carries carries(TableOptions options) {
    return Carries.ROWS;
  }

  @Override
  public boolean takesPartitions() {
    return true;
  }

  @Override
  public String input(Table table, TableOptions options, ScriptSettings settings) {
    options.ignore("sink.", "write.", "history.", "format-version");
    options.oneOf("streaming", "false");
    Map<String, String> query = new TreeMap<>();
    for (String option : List.of("snapshot-id", "tag", "branch")) {
      if (query.containsKey("snapshot") && options.get(option) != null) {
        throw options.refusal(option, "can't go with another of snapshot-id, tag and branch");
      }
      TableUrls.pass(options, option, query, "snapshot");
    }
    // The source refuses any that its table lacks, which would otherwise be null in every row.
    query.put(
        "columns",
        table.stored().stream()
            .filter(it -> it.metadataKey() == null)
            .flatMap(it -> fields(it.name().text(), it.type()))
            .map(it -> it.replace(",", "\\,"))
            .collect(joining(",")));
    return url(table, options, query);
  }

  @Override
  public String output(Table table, TableOptions options, boolean updates) {
    options.ignore("scan.", "streaming");
    options.oneOf("write.format.default", "parquet");
    if (options.flag("write.upsert.enabled") && table.primaryKey().isEmpty()) {
      throw options.refusal(
          "write.upsert.enabled",
          "needs the table's key; declare it with PRIMARY KEY (…) NOT ENFORCED");
    }
    Map<String, String> query = TableUrls.rolling(table, options);
    TableUrls.pass(options, "format-version", query, "table.format-version");
    for (String prefix : List.of("write.", "history.")) {
      options.under(prefix).forEach((key, value) -> query.put("table." + prefix + key, value));
    }
    return url(table, options, query);
  }

  /** The scalars in a column, as Iceberg names them. */
  private static Stream<String> fields(String name, RelDataType type) {
    if (type.isStruct()) {
      return type.getFieldList().stream()
          .flatMap(it -> fields(name + "." + it.getName(), it.getType()));
    }
    return switch (type.getSqlTypeName()) {
      case ARRAY -> fields(name + ".element", requireNonNull(type.getComponentType()));
      // A row of scalars may be read as a map too.
      case MAP ->
          fields(name + ".value", requireNonNull(type.getValueType()))
              .map(it -> it.equals(name + ".value") ? name : it);
      default -> Stream.of(name);
    };
  }

  /** The table's name in its catalog. */
  static String nameOf(Table table, TableOptions options) {
    return options.get("catalog-database", "default_database")
        + "."
        + options.get("catalog-table", table.name());
  }

  private static String url(Table table, TableOptions options, Map<String, String> query) {
    options.oneOf("catalog-type", "rest", "jdbc");
    options.oneOf(
        "catalog-impl",
        "org.apache.iceberg.rest.RESTCatalog",
        "org.apache.iceberg.jdbc.JdbcCatalog");
    query.put("uri", options.required("uri"));
    TableUrls.pass(options, "catalog-name", query, "catalog");
    for (String option :
        List.of(
            "warehouse",
            "io-impl",
            "prefix",
            "token",
            "credential",
            "scope",
            "oauth2-server-uri")) {
      TableUrls.pass(options, option, query, option);
    }
    for (String prefix : List.of("jdbc.", "s3.", "client.", "rest.", "header.")) {
      options.under(prefix).forEach((key, value) -> query.put(prefix + key, value));
    }
    String name = nameOf(table, options);
    if (name.contains("?")) {
      throw options.refusal("catalog-table", "must name a table that has no question mark");
    }
    return TableUrls.withQuery("iceberg://" + name, query);
  }
}
