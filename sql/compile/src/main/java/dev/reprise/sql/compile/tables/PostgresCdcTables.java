package dev.reprise.sql.compile.tables;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import java.util.Map;

/** Flink CDC's connector {@code postgres-cdc}. */
final class PostgresCdcTables implements TableConnector {
  @Override
  public Carries carries(TableOptions options) {
    return Carries.ROWS;
  }

  @Override
  public String input(Table table, TableOptions options, ScriptSettings settings) {
    options.oneOf("changelog-mode", "all");
    Map<String, String> query = JdbcTables.login(options);
    query.compute("slot", (_, _) -> options.get("slot.name"));
    query.compute("publication", (_, _) -> options.get("debezium.publication.name"));
    query.compute("truncate", (_, _) -> options.get("truncate"));
    query.compute("altered", (_, _) -> options.get("altered"));
    query.putAll(options.under("debezium.database."));
    query.put("idle", TableUrls.idle(options, settings));
    if (!options.oneOf("scan.startup.mode", "initial", "latest-offset").equals("initial")) {
      query.put("snapshot", "false");
    }
    return TableUrls.withQuery(
        "postgres-cdc://%s:%s/%s/%s.%s"
            .formatted(
                JdbcTables.inPath(options, "hostname"),
                options.number("port", 5432),
                JdbcTables.inPath(options, "database-name"),
                quoted(options, "schema-name"),
                quoted(options, "table-name")),
        query);
  }

  @Override
  public boolean expectsColumns() {
    return true;
  }

  private static String quoted(TableOptions options, String key) {
    return '"' + JdbcTables.inPath(options, key).replace("\"", "\"\"") + '"';
  }
}
