package dev.reprise.sql.compile;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.PostgresServer;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Has PostgreSQL judge the queries in subqueries.sql, and some random ones. -Dsubqueries.first and
 * -Dsubqueries.count choose other seeds.
 */
@Tag("slow")
@EnabledIf(PostgresServer.INSTALLED)
class SubqueriesTest {
  /** Each row is its id, x and y, with a dash for NULL. */
  private static final Map<String, String> TABLES =
      new TreeMap<>(
          Map.of(
              "a", "111 212 32- 4-1 5-- 633 711 842 925",
              "b", "111 21- 322 4-2 523 622 751",
              "c", "112 221 333 43- 5--",
              "nothing", ""));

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

  static Stream<String> queries() throws IOException {
    long first = Long.getLong("subqueries.first", 0);
    return Stream.concat(
        Files.readAllLines(Path.of("src/test/resources/subqueries.sql")).stream(),
        LongStream.range(first, first + Long.getLong("subqueries.count", 15))
            .mapToObj(RandomSubquery::of));
  }

  @ParameterizedTest
  @MethodSource("queries")
  void leavesTheRowsThatPostgresGives(String query) throws IOException {
    List<String> expected =
        postgres.sql("SELECT q FROM (" + query + ") q").stream()
            .map(it ->
                it.replace("t", "TRUE")
                    .replace("f", "FALSE")
                    .replaceAll("(?<=[(,])(?=[,)])", "null")
                    .replace(",", ", ")
                    .replace('(', '[')
                    .replace(')', ']'))
            .toList();
    String tables =
        TABLES.keySet().stream()
            .map(it ->
                "CREATE TABLE %s (id INT NOT NULL, x INT, y INT) WITH ('connector' = 'filesystem', 'path' = '%1$s', 'format' = 'json');"
                    .formatted(it))
            .collect(joining());
    try (var test = TestPipeline.of(SqlScript.of(tables + query))) {
      for (String table : TABLES.keySet()) {
        if (query.matches(".*(FROM|JOIN) " + table + "\\b.*")) {
          test.sendLines(table, rows(table, "{\"id\":$1,\"x\":$2,\"y\":$3}\n"));
        }
      }
      assertThat(ScriptCasesTest.folded(test.finish().lines("result")))
          .as(query)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static String rows(String table, String template) {
    return TABLES.getOrDefault(table, "").replaceAll("(.)(.)(.) ?", template).replace("-", "null");
  }
}
