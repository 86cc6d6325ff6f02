package dev.reprise.sql.compile.tables;

import static java.util.stream.Collectors.joining;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** What connectors share in making their URLs. */
final class TableUrls {
  private TableUrls() {}

  /** As in Flink, no partition falls idle unless the script says so. */
  static String idle(TableOptions options, ScriptSettings settings) {
    Duration own = options.duration("scan.watermark.idle-timeout");
    Duration timeout = own.isZero() ? settings.idleTimeout() : own;
    return timeout.isZero() ? "never" : timeout.toMillis() + "ms";
  }

  static String withQuery(String url, Map<String, String> query) {
    return query.isEmpty()
        ? url
        : query.entrySet().stream()
            .map(it -> it.getKey() + "=" + it.getValue().replace("%", "%25").replace("&", "%26"))
            .collect(joining("&", url + (url.contains("?") ? "&" : "?"), ""));
  }

  /** Puts a table's option, if it has it, in a query under that name. */
  static void pass(TableOptions options, String option, Map<String, String> query, String name) {
    String value = options.get(option);
    if (value != null) {
      query.put(name, value);
    }
  }

  /** The query for an output whose files cover many epochs. None may wait over ten minutes. */
  static Map<String, String> rolling(Table table, TableOptions options) {
    Map<String, String> query = new TreeMap<>();
    if (!table.partitionColumns().isEmpty()) {
      query.put("partition-by", String.join(",", table.partitionColumns()));
    }
    String interval = "sink.rolling-policy.rollover-interval";
    if (options.get(interval) != null) {
      query.put("roll", Math.min(options.duration(interval).toSeconds(), 600) + "s");
    }
    pass(options, "sink.id-column", query, "id-column");
    return query;
  }
}
