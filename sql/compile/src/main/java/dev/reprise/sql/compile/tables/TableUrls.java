package dev.reprise.sql.compile.tables;

import static java.util.stream.Collectors.joining;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.TableOptions;
import java.time.Duration;
import java.util.Map;

/** What connectors share in making their URLs. */
final class TableUrls {
  private TableUrls() {}

  /** As in Flink, no partition falls idle unless the script says so. */
  static String idle(TableOptions options, ScriptSettings settings) {
    options.ignore("scan.watermark.emit.", "scan.watermark.alignment.");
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
}
