package dev.reprise.sql.compile.tables;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import java.time.Duration;

/** The connector {@code url}, which makes a table of any plug-in's input or output. */
final class UrlTables implements TableConnector {
  @Override
  public Carries carries(TableOptions options) {
    return options.get("format") == null ? Carries.ROWS : Carries.VALUES;
  }

  @Override
  public String input(Table table, TableOptions options, ScriptSettings settings) {
    return options.required("url");
  }

  @Override
  public String output(Table table, TableOptions options, boolean updates) {
    return options.required("url");
  }

  @Override
  public LookupTarget lookup(Table table, TableOptions options) {
    return new LookupTarget(options.required("url"), 0, Duration.ZERO, 2);
  }
}
