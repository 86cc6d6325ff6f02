package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.junit.TestPipeline;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key's rows reach whatever depends on their order in that order, however tasks interleave. */
@Tag("slow")
class InKeyOrderTest {
  private static final int PAGES = 6;
  private static final int MINUTES = 8;
  private static final String TABLES =
      """
      CREATE TABLE views (page INT, n INT, ts TIMESTAMP(3), seen AS PROCTIME(), WATERMARK FOR ts AS ts - INTERVAL '1' HOUR)
        WITH ('connector' = 'filesystem', 'path' = 'views', 'format' = 'json');
      CREATE TABLE names (n INT, name INT) WITH ('connector' = 'filesystem', 'path' = 'names', 'format' = 'json');
      CREATE TABLE latest (page INT PRIMARY KEY NOT ENFORCED, n BIGINT) WITH ('connector' = 'print');
      CREATE VIEW cut AS SELECT * FROM TUMBLE(TABLE views, DESCRIPTOR(ts), INTERVAL '1' MINUTE);
      CREATE VIEW named AS SELECT page, name, seen FROM views v JOIN names FOR SYSTEM_TIME AS OF v.seen AS m ON m.n = v.n;
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT page, SUM(DISTINCT n) FROM cut GROUP BY page, window_start, window_end",
        "SELECT page, MAX(n) FROM CUMULATE(TABLE views, DESCRIPTOR(ts), INTERVAL '1' MINUTE,"
            + " INTERVAL '2' MINUTE) GROUP BY page, window_start, window_end",
        "SELECT page, SUM(DISTINCT n) FROM views GROUP BY page, SESSION(ts, INTERVAL '1' SECOND)",
        "SELECT page, n FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY page, window_start,"
            + " window_end ORDER BY n) AS r FROM cut) WHERE r <= 2",
        "SELECT a.page, b.n FROM cut a LEFT JOIN cut b ON a.page = b.page AND a.window_start ="
            + " b.window_start AND a.window_end = b.window_end",
        "SELECT page, name FROM named"
      })
  void aKeyedOutputGetsEachKeysRowsInOrder(String query) {
    List<String> lines = run("INSERT INTO latest " + query, "latest");
    for (int page = 0; page < PAGES; page++) {
      String start = "+I[" + page + ", ";
      assertThat(lines)
          .filteredOn(it -> it.startsWith(start))
          .containsExactlyElementsOf(
              IntStream.range(0, MINUTES).mapToObj(n -> start + n + "]").toList());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT page, name AS n, seen FROM named",
        "SELECT page, MAX(n) OVER (PARTITION BY page ORDER BY ts) AS n, seen FROM views",
        "SELECT a.page, a.n, a.seen FROM views a JOIN views b ON a.page = b.page AND a.ts BETWEEN"
            + " b.ts AND b.ts + INTERVAL '1' SECOND",
        "SELECT page, n, seen FROM cut"
      })
  void theLastRowsByProcessingTimeAreTheLastToArrive(String rows) {
    for (int place = 1; place <= 2; place++) {
      String query =
          "SELECT page, n FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY page ORDER BY seen DESC) AS r FROM (%s)) WHERE r = %d"
              .formatted(rows, place);
      String end = ", " + (MINUTES - place) + "]";
      assertThat(ScriptCasesTest.folded(run(query, "result")))
          .hasSize(PAGES)
          .allMatch(it -> it.endsWith(end));
    }
  }

  @Test
  void aLookupKeepsItsTableAndItsWaitingRowsWhenOrderBeginsToMatter() {
    String script = TABLES + "INSERT INTO latest SELECT page, name FROM named";
    try (var test = TestPipeline.of(SqlScript.of(script.replace("PRIMARY KEY NOT ENFORCED", "")))) {
      test.sendLines("names", name(0) + name(2)).sendLines("views", view(0, 0)).run();
      test.upgrade(SqlScript.of(script)).sendLines("views", view(1, 1) + view(1, 2));
      assertThat(test.finish().lines("latest")).containsExactlyInAnyOrder("+I[0, 0]", "+I[1, 2]");
    }
  }

  @ParameterizedTest
  @CsvSource({"'', result", "INSERT INTO latest, latest"})
  void aLookupWaitsOnlyForItsTable(String insert, String output) {
    SqlScript script = SqlScript.of(TABLES + insert + " SELECT page, name FROM named");
    try (var test = TestPipeline.of(script).partitions("views", 2)) {
      test.sendLines("views", view(0, 1)).sendLines("names", name(1) + name(2));
      assertThat(test.lines(output)).isEmpty();
      test.advanceWatermark("names", Long.MAX_VALUE).sendLines("views", view(0, 2));
      assertThat(test.lines(output)).containsExactly("+I[0, 1]", "+I[0, 2]");
    }
  }

  private static List<String> run(String statement, String output) {
    try (var test = TestPipeline.of(SqlScript.of(TABLES + statement)).parallelism(4).seed(1)) {
      for (int n = 0; n < MINUTES; n++) {
        for (int page = 0; page < PAGES; page++) {
          test.sendLines("views", view(page, n));
        }
        if (statement.contains("named")) {
          test.sendLines("names", name(n));
        }
      }
      return test.finish().lines(output);
    }
  }

  private static String view(int page, int n) {
    return "{\"page\":%d,\"n\":%d,\"ts\":\"1999-01-01 10:0%d:00\"}\n".formatted(page, n, n);
  }

  private static String name(int n) {
    return "{\"n\":%d,\"name\":%d}\n".formatted(n, n);
  }
}
