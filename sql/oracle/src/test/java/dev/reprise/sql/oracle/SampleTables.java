package dev.reprise.sql.oracle;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Writes seeded tables with NULLs, repeats and tied times. Rows are out of order but never late, so
 * that no answer depends on when a watermark comes.
 *
 * <p>All have the same columns. {@code t} and {@code u} append and have watermarks. {@code c} and
 * {@code d} have updates and deletions. {@code e} is {@code c} with a watermark, {@code g} is
 * {@code c} with a key, {@code f} is {@code u} with none, and {@code clocked} is {@code t} with
 * processing time. {@code r} has versions by {@code k}, and {@code z} has instants around two
 * changes of Europe's clocks.
 */
final class SampleTables {
  static final int ROWS = 150;

  private static final String COLUMNS =
      "id BIGINT, k INT, n BIGINT, s STRING, p DECIMAL(10, 2), ts TIMESTAMP(3)";
  private static final String WATERMARK = ", WATERMARK FOR ts AS ts - INTERVAL '5' SECOND";
  static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT);
  private static final LocalDateTime START = LocalDateTime.of(2021, 3, 26, 23, 59);

  private final Path dir;
  private final Random random;

  private SampleTables(Path dir, long seed) {
    this.dir = dir;
    this.random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  /** Writes the files, and returns the statements that create their tables. */
  static List<String> write(Path dir, long seed) throws IOException {
    SampleTables tables = new SampleTables(dir, seed);
    tables.appending("t", id -> tables.row(id, tables.key(), tables.time(id)));
    tables.appending("u", id -> tables.row(id, tables.key(), tables.time(id)));
    tables.appending("r", id -> tables.row(id, tables.random.nextInt(4), tables.time(id + 9)));
    tables.appending(
        "z",
        id ->
            tables.row(
                id,
                tables.key(),
                TIME.format(START.plusMinutes(37L * id).plusDays(id < ROWS / 2 ? 0 : 215)) + "Z"));
    tables.changing("c");
    tables.changing("d");
    return List.of(
        tables.create("t", COLUMNS + WATERMARK, "t"),
        tables.create("u", COLUMNS + WATERMARK, "u"),
        tables.create("c", COLUMNS, "c-changes"),
        tables.create("d", COLUMNS, "d-changes"),
        tables.create("e", COLUMNS + WATERMARK.replace("SECOND", "HOUR"), "c-changes"),
        tables.create("f", COLUMNS, "u"),
        tables.create("g", COLUMNS + ", PRIMARY KEY (id) NOT ENFORCED", "c-changes"),
        tables.create("clocked", COLUMNS + ", pt AS PROCTIME()", "t"),
        tables.create("r", COLUMNS + WATERMARK + ", PRIMARY KEY (k) NOT ENFORCED", "r"),
        tables.create("z", COLUMNS.replace("TIMESTAMP", "TIMESTAMP_LTZ") + WATERMARK, "z"));
  }

  /** Flink's batch mode takes no changes, so it is given the rows that they leave. */
  static String forBatch(String statement) {
    return statement.replace("-changes', 'format' = 'debezium-json'", "', 'format' = 'json'");
  }

  static String options(Path folder) {
    return "WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = '%s')"
        .formatted(folder, folder.toString().endsWith("-changes") ? "debezium-json" : "json");
  }

  static Path folderOf(Path folder, Iterable<String> lines) throws IOException {
    Files.write(Files.createDirectories(folder).resolve("rows.json"), lines);
    return folder;
  }

  private String create(String name, String columns, String folder) {
    return "CREATE TABLE %s (%s) %s".formatted(name, columns, options(dir.resolve(folder)));
  }

  private void appending(String name, IntFunction<String> row) throws IOException {
    folderOf(dir.resolve(name), IntStream.range(0, ROWS).mapToObj(row).toList());
  }

  private void changing(String name) throws IOException {
    List<String> live = new ArrayList<>();
    List<String> changes = new ArrayList<>();
    for (int id = 0; id < ROWS; id++) {
      char op = live.isEmpty() ? 'c' : "cccuud".charAt(random.nextInt(6));
      String before = op == 'c' ? null : live.remove(random.nextInt(live.size()));
      String after = op == 'd' ? null : row(id, key(), time(id));
      if (after != null) {
        live.add(after);
      }
      changes.add("{\"before\":%s,\"after\":%s,\"op\":\"%s\"}".formatted(before, after, op));
    }
    folderOf(dir.resolve(name + "-changes"), changes);
    folderOf(dir.resolve(name), live);
  }

  private String row(int id, Object key, String time) {
    return "{\"id\":%d,\"k\":%s,\"n\":%s,\"s\":%s,\"p\":%s,\"ts\":\"%s\"}"
        .formatted(
            id,
            key,
            orNull(random.nextInt(12) - 2),
            orNull('"' + List.of("a", "ab", "B", "", "é").get(random.nextInt(5)) + '"'),
            orNull(BigDecimal.valueOf(25L * (random.nextInt(60) - 12), 2)),
            time);
  }

  private Object key() {
    return orNull(random.nextInt(1 + random.nextInt(7)));
  }

  /** Whole seconds, or a millisecond either side, so that many rows lie on the edges of windows. */
  private String time(int id) {
    long millis = 1000L * (id - random.nextInt(4)) + List.of(-1, 0, 0, 0, 1).get(random.nextInt(5));
    return TIME.format(START.plus(Duration.ofMillis(millis)));
  }

  private Object orNull(Object value) {
    return random.nextInt(8) == 0 ? null : value;
  }
}
