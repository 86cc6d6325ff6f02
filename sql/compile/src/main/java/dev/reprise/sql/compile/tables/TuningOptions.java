package dev.reprise.sql.compile.tables;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Flink's options that change no row, and are passed over. docs/reference/sql.md lists them. */
public final class TuningOptions {
  private static final List<String> OF_ANY =
      List.of(
          "scan.parallelism",
          "sink.parallelism",
          "scan.watermark.emit.strategy",
          "scan.watermark.alignment.group",
          "scan.watermark.alignment.max-drift",
          "scan.watermark.alignment.update-interval");
  private static final Map<String, List<String>> BY_CONNECTOR =
      Map.of(
          "filesystem",
          List.of(
              "auto-compaction",
              "compaction.file-size",
              "compaction.parallelism",
              "source.report-statistics",
              "sink.rolling-policy.check-interval",
              "sink.rolling-policy.file-size",
              "sink.rolling-policy.inactivity-interval",
              "sink.rolling-policy.rollover-interval",
              "sink.shuffle-by-partition.enable",
              "sink.partition-commit.trigger",
              "sink.partition-commit.delay",
              "sink.partition-commit.watermark-time-zone",
              "partition.time-extractor.kind",
              "partition.time-extractor.timestamp-formatter",
              "partition.time-extractor.timestamp-pattern",
              "parquet.batch-size",
              "parquet.block.size",
              "parquet.page.size",
              "parquet.dictionary.page.size",
              "parquet.enable.dictionary"),
          "kafka",
          List.of(
              "scan.topic-partition-discovery.interval",
              "sink.transactional-id-prefix",
              "sink.transaction-naming-strategy",
              "sink.buffer-flush.interval",
              "sink.buffer-flush.max-rows"),
          "jdbc",
          List.of(
              "sink.buffer-flush.interval",
              "sink.buffer-flush.max-rows",
              "sink.max-retries",
              "connection.max-retry-timeout"),
          "postgres-cdc",
          List.of(
              "decoding.plugin.name",
              "scan.incremental.",
              "scan.snapshot.fetch.size",
              "scan.lsn-commit.checkpoints-num-delay",
              "chunk-meta.group.size",
              "chunk-key.even-distribution.factor.",
              "connect.timeout",
              "connect.max-retries",
              "connection.pool.size",
              "heartbeat.interval.ms"));

  private TuningOptions() {}

  /** One that ends with a dot stands for all that start so. */
  public static List<String> of(String connector) {
    return Stream.concat(
            OF_ANY.stream(),
            BY_CONNECTOR.getOrDefault(connector.replace("upsert-", ""), List.of()).stream())
        .toList();
  }
}
