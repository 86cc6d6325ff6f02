package dev.reprise.sql.compile.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** The connector {@code filesystem}. */
final class FolderTables implements TableConnector {
  private static final long LONGEST_INTERVAL_SECONDS = 999_999;
  private static final Pattern SIZE = Pattern.compile("([0-9]{1,9}) *([kmg]?)i?b?");

  @Override
  public Carries carries(TableOptions options) {
    return isParquet(options) ? Carries.ROWS : Carries.VALUES;
  }

  private static boolean isParquet(TableOptions options) {
    return options.get("format", "").equalsIgnoreCase("parquet");
  }

  @Override
  public boolean takesPartitions() {
    return true;
  }

  @Override
  public boolean expectsColumns() {
    return true;
  }

  @Override
  public boolean expectsFields(TableOptions options) {
    return isParquet(options);
  }

  @Override
  public boolean replacesRows() {
    return false;
  }

  @Override
  public TableFormat inputFormat(TableOptions options, Translation translation) {
    return isParquet(options)
        ? new ParquetReading(new RowTableFormat(translation.source()), translation)
        : TableConnector.super.inputFormat(options, translation).inFiles();
  }

  @Override
  public String input(Table table, TableOptions options, ScriptSettings settings) {
    options.ignore("sink.", "avro.codec");
    Map<String, String> query = new TreeMap<>(Map.of("idle", TableUrls.idle(options, settings)));
    Duration every = options.duration("source.monitor-interval");
    if (every.isZero()) {
      if (options.get("source.monitor-interval") != null
          && settings.follows(PlanRule.MONITOR_INTERVAL)) {
        throw options.refusal(
            "source.monitor-interval", "must be above zero. Leave it out to read the folder once");
      }
      query.clear();
    } else if (isParquet(options) || !table.partitionColumns().isEmpty()) {
      throw options.refusal(
          "source.monitor-interval", "is not supported for Parquet or with PARTITIONED BY");
    } else {
      query.put("follow", "true");
      if (every.toSeconds() > 1 && settings.follows(PlanRule.MONITOR_INTERVAL)) {
        query.put("every", Math.min(every.toSeconds(), LONGEST_INTERVAL_SECONDS) + "s");
      }
    }
    if (table.changes() == Table.Changes.RETRACTIONS) {
      query.put("serial", "true");
    }
    if (options.flag("source.ordered")) {
      query.put("ordered", "true");
    }
    String fields = "";
    if (isParquet(options)) {
      options.oneOf("parquet.utc-timezone", "true");
      options.ignore(
          "parquet.compression", "parquet.write.int64.timestamp", "parquet.timestamp.time.unit");
      query.put("format", "parquet");
      fields = fields("text", table, SqlTypeUtil::isCharacter);
      if (settings.follows(PlanRule.PARQUET_BYTES)) {
        fields += fields("bytes", table, SqlTypeUtil::isBinary);
      }
    } else if (!table.partitionColumns().isEmpty()) {
      query.put("partitions", "headers");
    }
    return TableUrls.withQuery(folder(options), query) + fields;
  }

  /** The option that names a table's fields of a kind, after an ampersand, or nothing. */
  private static String fields(String option, Table table, Predicate<RelDataType> kind) {
    String paths =
        table.stored().stream()
            .flatMap(it -> ParquetReading.paths(it.name().text(), it.type(), kind))
            .map(it -> URLEncoder.encode(it, UTF_8).replace("+", "%20"))
            .collect(joining(","));
    return paths.isEmpty() ? "" : "&" + option + "=" + paths;
  }

  /** Only Parquet's and partitioned files roll. Others appear as each epoch commits. */
  @Override
  public String output(Table table, TableOptions options, boolean updates) {
    options.ignore("source.", "scan.");
    options.oneOf("avro.codec", "null");
    if (!isParquet(options) && table.partitionColumns().isEmpty()) {
      return folder(options);
    }
    Map<String, String> query = TableUrls.rolling(table, options);
    query.put("file-size", megabytes(options, "sink.rolling-policy.file-size") + "m");
    if (isParquet(options)) {
      query.put("format", "parquet");
      TableUrls.pass(options, "parquet.compression", query, "compression");
      options.oneOf("parquet.utc-timezone", "true");
      options.oneOf("parquet.write.int64.timestamp", "true");
      options.oneOf("parquet.timestamp.time.unit", "micros");
    }
    return TableUrls.withQuery(folder(options), query);
  }

  private static long megabytes(TableOptions options, String option) {
    Matcher size = SIZE.matcher(options.get(option, "128mb").toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw options.refusal(option, "must be a size such as '128MB'");
    }
    int shift = 10 * List.of("", "k", "m", "g").indexOf(size.group(2));
    return Math.clamp((Long.parseLong(size.group(1)) << shift) >> 20, 1, 999);
  }

  private static String folder(TableOptions options) {
    return options.required("path").replaceFirst("^file:(//)?", "").replaceFirst("^s3[ap]:", "s3:");
  }
}
