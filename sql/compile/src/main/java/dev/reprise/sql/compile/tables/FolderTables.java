package dev.reprise.sql.compile.tables;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import java.util.Map;
import java.util.TreeMap;

/** The connector {@code filesystem}. */
final class FolderTables implements TableConnector {
  @Override
  public Carries carries(TableOptions options) {
    return Carries.VALUES;
  }

  @Override
  public String input(Table table, TableOptions options, ScriptSettings settings) {
    options.ignore("sink.", "auto-compaction", "compaction.", "source.report-statistics");
    Map<String, String> query = new TreeMap<>(Map.of("idle", TableUrls.idle(options, settings)));
    if (options.duration("source.monitor-interval").isZero()) {
      return folder(options);
    }
    query.put("follow", "true");
    return TableUrls.withQuery(folder(options), query);
  }

  /** Files appear as epochs commit, whatever Flink's policies for rolling them say. */
  @Override
  public String output(Table table, TableOptions options, boolean updates) {
    options.ignore("source.", "scan.", "sink.rolling-policy.", "auto-compaction", "compaction.");
    return folder(options);
  }

  private static String folder(TableOptions options) {
    return options.required("path").replaceFirst("^file:(//)?", "").replaceFirst("^s3[ap]:", "s3:");
  }
}
