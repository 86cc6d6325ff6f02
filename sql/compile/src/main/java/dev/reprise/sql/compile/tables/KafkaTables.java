package dev.reprise.sql.compile.tables;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The connectors {@code kafka} and {@code upsert-kafka}. */
final class KafkaTables implements TableConnector {
  @Override
  public Carries carries(TableOptions options) {
    return Carries.MESSAGES;
  }

  @Override
  public String input(Table table, TableOptions options, ScriptSettings settings) {
    options.ignore("sink.");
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
    query.put("idle", TableUrls.idle(options, settings));
    switch (table.changes() == Table.Changes.UPSERTS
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
      query.remove("auto.offset.reset", "latest"); // The startup mode says where to begin.
    }
    if (options.oneOf("scan.bounded.mode", "unbounded", "latest-offset").equals("latest-offset")) {
      query.put("follow", "false");
    }
    return TableUrls.withQuery(topics(options), query);
  }

  /**
   * Updates are always written exactly once, since a repeat could leave a reader with a wrong
   * table.
   */
  @Override
  public String output(Table table, TableOptions options, boolean updates) {
    options.ignore("scan.");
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
    return TableUrls.withQuery(topics(options), query);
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
}
