package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
  private static final Map<String, RandomTable> TABLES =
      Map.of(
          "a", RandomTable.of("111", "212", "32-", "4-1", "5--", "633", "711", "842", "925"),
          "b", RandomTable.of("111", "21-", "322", "4-2", "523", "622", "751"),
          "c", RandomTable.of("112", "221", "333", "43-", "5--"),
          "nothing", RandomTable.of());

  private static final String DECLARATIONS =
      """
      CREATE TABLE a (id INT NOT NULL, x INT, y INT) WITH ('connector' = 'filesystem', 'path' = 'a', 'format' = 'json');
      CREATE TABLE b WITH ('path' = 'b') LIKE a;
      CREATE TABLE c WITH ('path' = 'c') LIKE a;
      CREATE TABLE nothing WITH ('path' = 'nothing') LIKE a;
      CREATE TABLE keyed (PRIMARY KEY (id) NOT ENFORCED) WITH ('format' = 'debezium-json') LIKE a;
      CREATE TABLE timed (ts AS TO_TIMESTAMP_LTZ(id * 1000, 3), seen AS PROCTIME(), WATERMARK FOR ts AS ts) LIKE a;
      CREATE TABLE latest (k INT PRIMARY KEY NOT ENFORCED, v BIGINT) WITH ('connector' = 'upsert-kafka',
        'topic' = 'latest', 'properties.bootstrap.servers' = 'localhost:9092', 'key.format' = 'csv', 'value.format' = 'csv');
      """;

  private static PostgresServer postgres;

  @BeforeAll
  static void start() throws IOException {
    postgres = PostgresServer.start();
  }

  @AfterAll
  static void stop() {
    postgres.close();
  }

  static Stream<RandomPlan> queries() throws IOException {
    Stream<RandomPlan> written =
        Files.readAllLines(Path.of("src/test/resources/subqueries.sql")).stream()
            .map(it -> new RandomPlan(it, it, false, TABLES));
    return Stream.concat(
        written,
        LongStream.iterate(Long.getLong("plans.first", 0), seed -> seed + 1)
            .mapToObj(RandomPlan::of)
            .filter(it -> !expected(it).isEmpty())
            .limit(Long.getLong("plans.count", 30)));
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
              test.sendLines(
                  name,
                  url.startsWith("sequence:")
                      ? "{\"row\":0}"
                      : plan.linesIn(url.replaceAll("\\?.*", "").replaceAll(".*/", ""))));
      test.finish();
      assertThat(
              plan.keyed()
                  ? lastOfEachKey(test.messages("latest"))
                  : ScriptCasesTest.folded(test.lines("result")))
          .as(plan.query())
          .containsExactlyInAnyOrderElementsOf(expected(plan));
    }
  }

  private static List<String> expected(RandomPlan plan) {
    String tables =
        plan.tables().entrySet().stream()
            .map(it -> it.getKey() + " AS MATERIALIZED (" + it.getValue().query() + ")")
            .collect(joining(", "));
    try {
      return postgres
          .sql("WITH %s SELECT z FROM (%s) z".formatted(tables, plan.forPostgres()))
          .stream()
          .map(PostgresJudgedTest::printed)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<String> lastOfEachKey(List<Message> messages) {
    Map<String, Message> rows = new TreeMap<>();
    messages.forEach(it -> rows.put(Arrays.toString(it.key()), it));
    return rows.values().stream()
        .flatMap(it -> Stream.ofNullable(it.value()))
        .map(it -> printed("(" + new String(it, UTF_8).strip() + ")"));
  }

  /** A row such as (1,,t), as a SELECT prints it. */
  private static String printed(String row) {
    return row.replace("t", "TRUE")
        .replace("f", "FALSE")
        .replaceAll("(?<=[(,])(?=[,)])", "null")
        .replace(",", ", ")
        .replace('(', '[')
        .replace(')', ']');
  }
}
