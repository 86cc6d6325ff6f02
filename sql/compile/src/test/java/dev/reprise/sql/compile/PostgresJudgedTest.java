package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Has PostgreSQL judge the queries in subqueries.sql, and some random ones whose results are not
 * empty. -Dplans.first and -Dplans.count choose other seeds.
 */
@Tag("slow")
@EnabledIf(PostgresServer.INSTALLED)
class PostgresJudgedTest {
  /** Each row is its id, x and y, with a dash for NULL. */
  private static final Map<String, String> TABLES =
      new TreeMap<>(
          Map.of(
              "a", "111 212 32- 4-1 5-- 633 711 842 925",
              "b", "111 21- 322 4-2 523 622 751",
              "c", "112 221 333 43- 5--",
              "nothing", ""));

  private static final String DECLARATIONS =
      """
      CREATE TABLE a (id INT NOT NULL, x INT, y INT) WITH ('connector' = 'filesystem', 'path' = 'a', 'format' = 'json');
      CREATE TABLE b WITH ('path' = 'b') LIKE a;
      CREATE TABLE c WITH ('path' = 'c') LIKE a;
      CREATE TABLE nothing WITH ('path' = 'nothing') LIKE a;
      CREATE TABLE timed (ts AS TO_TIMESTAMP_LTZ(id * 1000, 3), seen AS PROCTIME(), WATERMARK FOR ts AS ts) LIKE a;
      CREATE TABLE latest (k INT PRIMARY KEY NOT ENFORCED, v BIGINT) WITH ('connector' = 'print');
      """;

  private static PostgresServer postgres;

  @BeforeAll
  static void fill() throws IOException {
    postgres = PostgresServer.start();
    for (String table : TABLES.keySet()) {
      postgres.sql(
          "CREATE TABLE %s (id int, x int, y int);".formatted(table)
              + rows(table, "INSERT INTO " + table + " VALUES ($1, $2, $3);"));
    }
  }

  @AfterAll
  static void stop() {
    postgres.close();
  }

  static Stream<RandomPlan> queries() throws IOException {
    Stream<RandomPlan> written =
        Files.readAllLines(Path.of("src/test/resources/subqueries.sql")).stream()
            .map(it -> new RandomPlan(it, it, false));
    return Stream.concat(
        written,
        LongStream.iterate(Long.getLong("plans.first", 0), seed -> seed + 1)
            .mapToObj(RandomPlan::of)
            .filter(it -> !expected(it).isEmpty())
            .limit(Long.getLong("plans.count", 15)));
  }

  @ParameterizedTest
  @MethodSource("queries")
  void leavesTheRowsThatPostgresGives(RandomPlan plan, @TempDir Path dir) throws Exception {
    CompiledScript script =
        SqlCompiler.compile(
            DECLARATIONS + (plan.keyed() ? "INSERT INTO latest " : "") + plan.query(),
            dir.resolve("query.jar"));
    try (var loader =
            new URLClassLoader(
                new URL[] {script.jar().toUri().toURL()}, getClass().getClassLoader());
        var test =
            TestPipeline.of(
                new SqlScript(
                    loader
                        .loadClass(Translator.CLASS_NAME)
                        .asSubclass(PipelineDefinition.class)))) {
      test.seed(plan.query().hashCode());
      script
          .inputs()
          .forEach((name, url) ->
              test.sendLines(name, linesIn(url.replaceAll("\\?.*", "").replaceAll(".*/", ""))));
      List<String> lines = test.finish().lines(plan.keyed() ? "latest" : "result");
      assertThat(plan.keyed() ? lastOfEachKey(lines) : ScriptCasesTest.folded(lines))
          .as(plan.query())
          .containsExactlyInAnyOrderElementsOf(expected(plan));
    }
  }

  private static List<String> expected(RandomPlan plan) {
    try {
      return postgres.sql("SELECT q FROM (" + plan.forPostgres() + ") q").stream()
          .map(it ->
              it.replace("t", "TRUE")
                  .replace("f", "FALSE")
                  .replaceAll("(?<=[(,])(?=[,)])", "null")
                  .replace(",", ", ")
                  .replace('(', '[')
                  .replace(')', ']'))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<String> lastOfEachKey(List<String> lines) {
    Map<String, String> rows = new TreeMap<>();
    lines.forEach(it -> rows.put(it.replaceFirst(",.*", ""), it.substring("+I".length())));
    return rows.values().stream();
  }

  /** In a folder of changes, each row first has other values. */
  private static String linesIn(String folder) {
    String table = folder.replace("-changes", "");
    String row = "{\"id\":$1,\"x\":$2,\"y\":$3}";
    String before = "{\"id\":$1,\"x\":$3,\"y\":$1}";
    return table.equals(folder)
        ? rows(table, row + "\n")
        : rows(table, "{\"op\":\"c\",\"after\":%s}\n".formatted(before))
            + rows(table, "{\"op\":\"u\",\"before\":%s,\"after\":%s}\n".formatted(before, row));
  }

  private static String rows(String table, String template) {
    return TABLES.getOrDefault(table, "").replaceAll("(.)(.)(.) ?", template).replace("-", "null");
  }
}
