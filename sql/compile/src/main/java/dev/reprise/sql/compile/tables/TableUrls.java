package dev.reprise.sql.compile.tables;

import static java.util.stream.Collectors.joining;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Turns the options of the connectors {@code filesystem} and {@code kafka} into Reprise's URLs. */
final class TableUrls {
  private TableUrls() {}

  static String connector(Table table, TableOptions options) {
    if (!table.definition().partitionedBy().isEmpty()) {
      throw SqlRefused.unsupported(
          table.definition().partitionedBy().getFirst().place(), "PARTITIONED BY");
    }
    options.required("connector");
    options.ignore("scan.parallelism", "sink.parallelism");
    return options.oneOf(
        "connector", "filesystem", "kafka", "upsert-kafka", "datagen", "print", "blackhole");
  }

  static String folderInput(TableOptions options, ScriptSettings settings) {
    options.ignore("sink.", "auto-compaction", "compaction.", "source.report-statistics");
    Map<String, String> query = new TreeMap<>(Map.of("idle", idle(options, settings)));
    if (options.duration("source.monitor-interval").isZero()) {
      return folder(options);
    }
    query.put("follow", "true");
    return withQuery(folder(options), query);
  }

  /** Files appear as epochs commit, whatever Flink's policies for rolling them say. */
  static String folderOutput(TableOptions options) {
    options.ignore("source.", "scan.", "sink.rolling-policy.", "auto-compaction", "compaction.");
    return folder(options);
  }

  private static String folder(TableOptions options) {
    return options.required("path").replaceFirst("^file:(//)?", "").replaceFirst("^s3[ap]:", "s3:");
  }

  static String kafkaInput(TableOptions options, ScriptSettings settings, boolean upserts) {
    options.ignore("sink.", "scan.topic-partition-discovery.");
    Map<String, String> query = options.under("properties.");
    query
        .keySet()
        .removeAll(
            List.of(
                "bootstrap.servers",
                "group.id",
                "enable.auto.commit",
                "auto.commit.interval.ms",
                "transaction.timeout.ms"));
    query.put("idle", idle(options, settings));
    switch (upserts
        ? ""
        : options.oneOf(
            "scan.startup.mode",
            "group-offsets",
            "earliest-offset",
            "latest-offset",
            "timestamp")) {
      case "group-offsets" ->
          query.putAll(Map.of("start", "group", "group", options.required("properties.group.id")));
      case "latest-offset" -> query.put("start", "latest");
      case "timestamp" -> {
        options.required("scan.startup.timestamp-millis");
        query.put(
            "start",
            Instant.ofEpochMilli(options.number("scan.startup.timestamp-millis", 0)).toString());
      }
      default -> {}
    }
    if (!query.containsKey("group")) {
      query.remove("auto.offset.reset");
    }
    if (options.oneOf("scan.bounded.mode", "unbounded", "latest-offset").equals("latest-offset")) {
      query.put("follow", "false");
    }
    return withQuery(topics(options), query);
  }

  /**
   * Updates are always written exactly once, since a repeat could leave a reader with a wrong
   * table.
   */
  static String kafkaOutput(TableOptions options, boolean updates) {
    options.ignore(
        "scan.",
        "sink.transactional-id-prefix",
        "sink.transaction-naming-strategy",
        "sink.buffer-flush.");
    options.oneOf("sink.partitioner", "default", "round-robin");
    Map<String, String> query = options.under("properties.");
    query
        .keySet()
        .removeAll(
            List.of(
                "bootstrap.servers",
                "group.id",
                "enable.auto.commit",
                "auto.commit.interval.ms",
                "auto.offset.reset",
                "isolation.level"));
    if (!options
            .oneOf("sink.delivery-guarantee", "exactly-once", "at-least-once", "none")
            .equals("exactly-once")
        && !updates) {
      query.put("delivery", "at-least-once");
    }
    return withQuery(topics(options), query);
  }

  private static String topics(TableOptions options) {
    String topics = options.required("topic").replace(" ", "");
    if (!topics.matches("[\\w.;-]+")) {
      throw options.refusal("topic", "must be names of topics, with semicolons between them");
    }
    return "kafka://"
        + options.required("properties.bootstrap.servers").replaceAll("\\s|\\w+://", "")
        + "/"
        + topics.replace(';', ',');
  }

  /** As in Flink, no partition falls idle unless the script says so. */
  private static String idle(TableOptions options, ScriptSettings settings) {
    options.ignore("scan.watermark.emit.", "scan.watermark.alignment.");
    Duration own = options.duration("scan.watermark.idle-timeout");
    Duration timeout = own.isZero() ? settings.idleTimeout() : own;
    return timeout.isZero() ? "never" : timeout.toMillis() + "ms";
  }

  private static String withQuery(String url, Map<String, String> query) {
    return query.isEmpty()
        ? url
        : query.entrySet().stream()
            .map(it -> it.getKey() + "=" + it.getValue().replace("%", "%25").replace("&", "%26"))
            .collect(joining("&", url + (url.contains("?") ? "&" : "?"), ""));
  }
}
