package dev.reprise.sql.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.internal.Scripted;
import dev.reprise.junit.TestPipeline;
import dev.reprise.sql.compile.SqlScript;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds each operator's expiry to a model, which knows nothing of the stops between rows. Flink
 * can't be asked, since it goes by the real clock.
 */
@Tag("slow")
class StateTtlTest {
  private static final int TTL_SECONDS = 16;
  private static final String TABLES =
      """
      SET 'table.exec.state.ttl' = '16 s';
      CREATE TABLE t (k INT, n INT, p AS PROCTIME()) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'csv');
      """;
  private static final String BEST =
      """
      CREATE VIEW best AS SELECT k, n FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY n DESC) <= 2;
      """;

  private record Sent(int second, int k, int n) {}

  @Test
  void aGroupAndItsDistinctValuesStartAnewAfterAQuietSpell() {
    check(
        "SELECT k, COUNT(*), COUNT(DISTINCT MOD(n, 3)) FROM t GROUP BY k",
        rows -> {
          List<Sent> live = sinceTheLastGap(rows);
          return Stream.of(
              List.of(
                  live.getLast().k,
                  live.size(),
                  (int) live.stream().map(it -> it.n % 3).distinct().count()));
        });
  }

  @Test
  void soDoesAnUnboundedOver() {
    check(
        "SELECT n, COUNT(*) OVER (PARTITION BY k ORDER BY p) FROM t",
        rows -> Stream.of(List.of(rows.getLast().n, sinceTheLastGap(rows).size())));
  }

  @ParameterizedTest
  @CsvSource({"p, 1", "n, 1", "n, 2"})
  void rowsThatMissTheTopDoNotRenewIt(String order, int limit) {
    check(
        "SELECT n FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY %s) <= %d"
            .formatted(order, limit),
        rows -> {
          List<Sent> top = new ArrayList<>();
          for (Sent row : rows) {
            if (!top.isEmpty() && row.second - top.getLast().second >= TTL_SECONDS) {
              top.clear();
            }
            if (top.size() < limit) {
              top.add(row);
            }
          }
          return Stream.of(rows.getLast())
              .filter(_ -> top.contains(rows.getLast()))
              .map(it -> List.of(it.n));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"INNER", "FULL"})
  void eachRowOfAJoinExpiresByItself(String kind) {
    check(
        "SELECT a.n, b.n FROM (SELECT k, n FROM t WHERE MOD(n, 2) = 0) a %s JOIN (SELECT k, n FROM t WHERE MOD(n, 2) = 1) b ON a.k = b.k"
            .formatted(kind),
        rows -> {
          Sent last = rows.getLast();
          return rows.stream()
              .filter(it -> it.n % 2 != last.n % 2 && last.second - it.second < TTL_SECONDS)
              .map(it -> it.n % 2 == 0 ? List.of(it.n, last.n) : List.of(last.n, it.n));
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, MAX(n) AS n FROM t WHERE n = 0 GROUP BY k",
        "SELECT DISTINCT k, n FROM t WHERE n = 0",
        "SELECT k, n FROM t WHERE n = 0 QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY p DESC)"
            + " = 1"
      })
  void aResultThatStaysTheSameStaysInAJoin(String side) {
    assertStillJoined("SELECT a.n, b.n FROM t a JOIN (" + side + ") b ON a.k = b.k WHERE a.n > 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.n, b.n FROM t a JOIN (SELECT DISTINCT k, n FROM t WHERE n = 0 UNION ALL SELECT k,"
            + " n FROM t WHERE n < 0) b ON a.k = b.k WHERE a.n > 0",
        "SELECT a.n, 0 FROM (SELECT DISTINCT k, n FROM t WHERE n = 0) b JOIN t a ON a.k = b.k WHERE"
            + " a.n > 0",
        "SELECT n, 0 FROM t WHERE n > 0 AND k IN (SELECT k FROM t WHERE n = 0)",
        "SELECT n, 0 FROM t a WHERE n > 0 AND EXISTS (SELECT 1 FROM t WHERE n = 0 AND k = a.k)",
        "SELECT a.n, b.n FROM (SELECT DISTINCT k, n FROM t WHERE n = 0) b LEFT JOIN t a ON a.k ="
            + " b.k WHERE COALESCE(a.n, 0) > 0"
      })
  void soDoesADistinctRow(String query) {
    assertStillJoined(query);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT COUNT(*) FROM seen GROUP BY k | 3",
        "SELECT COUNT(*) FROM (SELECT DISTINCT n + k FROM seen WHERE n > 0) | 3",
        "SELECT SUM(c) FROM (SELECT COUNT(*) AS c FROM seen GROUP BY n) | 3",
        "SELECT COUNT(*) FROM (SELECT n FROM seen UNION ALL SELECT MAX(n) FROM t WHERE n = 3 GROUP"
            + " BY k) | 4",
        "SELECT n FROM seen QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY n) = 1 | 1",
        "SELECT SUM(n) FROM (SELECT n FROM seen QUALIFY ROW_NUMBER() OVER (PARTITION BY n ORDER BY"
            + " k) = 1) | 6",
        "SELECT SUM(n) FROM (SELECT n FROM seen QUALIFY ROW_NUMBER() OVER (ORDER BY n DESC) <= 2) |"
            + " 5"
      })
  void aDistinctRowThatKeepsComingStaysInTotalsAndTops(String query, int last) {
    String seen = "CREATE VIEW seen AS SELECT DISTINCT k, n FROM t;";
    try (var test = TestPipeline.of(SqlScript.of(TABLES + seen + query))) {
      sendSlowly(test, 1, 2, 1, 2, 1, 2, 1, 2, 3);
      assertThat(test.lines("result")).last().isEqualTo("+I[" + last + "]");
    }
  }

  /** A second operator would have none of a running script's state. */
  @Test
  void aDistinctThatIsReadTwiceIsStillOneOperator() {
    String query =
        "CREATE VIEW d AS SELECT DISTINCT k, n FROM t; SELECT a.k FROM d a JOIN d b ON a.n = b.k";
    assertThat(((Scripted) SqlScript.of(TABLES + query).get()).parts())
        .map(Scripted.Part::name)
        .containsExactlyInAnyOrder("d-group", "result-join");
  }

  @Test
  void aRowThatStaysInATopStaysInLaterTotals() {
    String query =
        "SELECT SUM(n) FROM (SELECT n FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY n"
            + " DESC) <= 2) GROUP BY n >= 100";
    try (var test = TestPipeline.of(SqlScript.of(TABLES + query))) {
      sendSlowly(test, 100, 1, 2, 3, 4, 5, 200);
      assertThat(test.lines("result")).contains("+I[300]");
    }
  }

  @Test
  void aRenewedTopKeepsTheOrderOfItsRows() {
    String query =
        "SELECT LAST_VALUE(n) FROM (SELECT n FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER"
            + " BY n DESC) <= 2)";
    try (var test = TestPipeline.of(SqlScript.of(TABLES + query))) {
      test.sendLines("t", "1,1\n").advanceClock(Duration.ofSeconds(5));
      assertThat(test.sendLines("t", "1,2\n").lines("result")).last().isEqualTo("+I[2]");
    }
  }

  /** The row of 100 stays in the top for longer than state lasts, and then leaves it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "best",
        "(SELECT DISTINCT n FROM best)",
        "(SELECT MAX(n) AS n FROM best GROUP BY n + 1)",
        "(SELECT n FROM best UNION ALL SELECT n FROM t WHERE n < 0)",
        "(SELECT m AS n FROM best CROSS JOIN UNNEST(ARRAY[n]) AS u (m))",
        "(SELECT n FROM best QUALIFY ROW_NUMBER() OVER (PARTITION BY n ORDER BY k) = 1)",
        "(SELECT a.n FROM best a JOIN best b ON a.n = b.n)",
        "(SELECT a.n FROM best a FULL JOIN best b ON a.n = b.n)",
        "(SELECT a.n FROM best a LEFT JOIN t b ON a.n = -b.n)"
      })
  void aRowThatStaysInATopStaysInTotalsThatGoByOrder(String rows) {
    String query = "SELECT LAST_VALUE(n) FROM " + rows + " GROUP BY -n";
    try (var test = TestPipeline.of(SqlScript.of(TABLES + BEST + query))) {
      sendSlowly(test, 100, 1, 2, 3, 4, 5, 200, 300);
      List<String> left = new ArrayList<>();
      for (String change : test.lines("result")) {
        String row = change.substring(2);
        assertThat(change.startsWith("+") ? left.add(row) : left.remove(row)).as(change).isTrue();
      }
      assertThat(left).containsExactlyInAnyOrder("[200]", "[300]");
    }
  }

  @Test
  void andInTotalsForATableWhoseKeyIsAnExpression() {
    String script =
        """
        CREATE TABLE o (k INT PRIMARY KEY NOT ENFORCED, n INT) WITH ('connector' = 'url', 'url' = 'own://o');
        INSERT INTO o SELECT n / 100 + 1, SUM(n) FROM best GROUP BY n / 100
        """;
    try (var test = TestPipeline.of(SqlScript.of(TABLES + BEST + script))) {
      sendSlowly(test, 100, 1, 2, 3, 4, 5, 150);
      assertThat(test.messages("o"))
          .filteredOn(it -> it.value() != null)
          .map(it -> new String(requireNonNull(it.value()), UTF_8))
          .contains("{\"k\":2,\"n\":250}");
    }
  }

  private static void sendSlowly(TestPipeline test, int... values) {
    for (int n : values) {
      test.sendLines("t", "1," + n + "\n").advanceClock(Duration.ofSeconds(5));
    }
  }

  @Test
  void aDeletionReachesATableWhoseRowsHaveExpired() {
    String script =
        """
        CREATE TABLE c (k INT, n INT) WITH ('connector' = 'filesystem', 'path' = 'c', 'format' = 'debezium-json');
        CREATE TABLE o (k INT PRIMARY KEY NOT ENFORCED, n INT) WITH ('connector' = 'url', 'url' = 'own://o');
        INSERT INTO o SELECT * FROM c
        """;
    try (var test = TestPipeline.of(SqlScript.of(TABLES + script))) {
      test.sendLines("c", "{\"op\":\"c\",\"after\":{\"k\":1}}").advanceClock(Duration.ofMinutes(1));
      assertThat(test.sendLines("c", "{\"op\":\"d\",\"before\":{\"k\":1}}").messages("o"))
          .hasSize(2);
    }
  }

  private static void assertStillJoined(String query) {
    try (var test = TestPipeline.of(SqlScript.of(TABLES + query))) {
      for (int i = 0; i < 12; i++) {
        test.sendLines("t", "1,0\n").advanceClock(Duration.ofSeconds(5));
      }
      assertThat(test.sendLines("t", "1,7\n").lines("result")).containsExactly("+I[7, 0]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"INNER", "FULL"})
  void aShorterTimeHoldsForTheRowsThatFollow(String kind) {
    String script =
        TABLES
            + "SELECT a.n, b.n FROM (SELECT k, n FROM t WHERE n > 0) a %s JOIN (SELECT k, n FROM t WHERE n = 0) b ON a.k = b.k"
                .formatted(kind);
    try (var test = TestPipeline.of(SqlScript.of(script.replace("16 s", "1 h")))) {
      test.sendLines("t", "1,1\n").run().upgrade(SqlScript.of(script));
      for (int n = 2; n <= 5; n++) {
        test.sendLines("t", "1," + n + "\n").advanceClock(Duration.ofSeconds(10));
      }
      assertThat(test.sendLines("t", "1,0\n").lines("result"))
          .filteredOn(it -> !it.contains("null"))
          .containsExactlyInAnyOrder("+I[1, 0]", "+I[5, 0]");
    }
  }

  private static List<Sent> sinceTheLastGap(List<Sent> rows) {
    int first = rows.size() - 1;
    while (first > 0 && rows.get(first).second - rows.get(first - 1).second < TTL_SECONDS) {
      first--;
    }
    return rows.subList(first, rows.size());
  }

  /** The model is given a key's rows so far, and says what the last inserts that has no NULL. */
  private static void check(String query, Function<List<Sent>, Stream<List<Integer>>> model) {
    var random = new Random(1);
    List<Sent> sent = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    try (var test = TestPipeline.of(SqlScript.of(TABLES + query))) {
      for (int n = 0, second = 0; n < 150; n++) {
        int wait = random.nextInt(8);
        second += wait;
        var row = new Sent(second, random.nextInt(3), n);
        sent.add(row);
        test.stopFor(Duration.ofSeconds(n % 10 == 0 ? n : 0));
        test.advanceClock(Duration.ofSeconds(wait)).sendLines("t", row.k + "," + n + "\n");
        model
            .apply(sent.stream().filter(it -> it.k == row.k).toList())
            .forEach(it -> expected.add("+I" + it));
      }
      assertThat(test.finish().lines("result"))
          .filteredOn(it -> it.startsWith("+I") && !it.contains("null"))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }
}
