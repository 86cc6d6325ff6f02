package dev.reprise.sql.oracle;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.junit.TestPipeline;
import dev.reprise.sql.compile.SqlScript;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What happens as the watermark moves, which Flink can't be asked, since its watermarks come by the
 * clock.
 */
class LateRowsTest {
  private static final String TABLES =
      """
      CREATE TABLE t (k INT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts - INTERVAL '1' HOUR)
        WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'csv');
      CREATE TABLE u LIKE t;
      CREATE VIEW latest AS SELECT * FROM u QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) = 1;
      CREATE TABLE versions (PRIMARY KEY (k) NOT ENFORCED) LIKE t;
      CREATE TABLE answer (a BIGINT, b BIGINT) WITH ('connector' = 'filesystem', 'path' = 'out', 'format' = 'csv');
      INSERT INTO answer
      """;
  private static final String WINDOWS =
      "SELECT SECOND(window_end), COUNT(%s ms) FROM TABLE(%s(TABLE t, DESCRIPTOR(ts), %s)) GROUP BY"
          + " window_start, window_end";
  private static final String TEN = "INTERVAL '10' SECOND";

  @ParameterizedTest
  @ValueSource(strings = {"ALL", "DISTINCT"})
  void aLateRowCountsInTheHoppingWindowsThatAreOpen(String which) {
    try (var test = start(WINDOWS.formatted(which, "HOP", TEN + ", INTERVAL '20' SECOND"))) {
      assertThat(send(test, "t", 9998, 1000)).isEmpty();
      assertThat(send(test, "t", 9999)).containsExactly("10,1");
      assertThat(send(test, "t", 19_999, 2000)).containsExactlyInAnyOrder("10,1", "20,2");
      assertThat(send(test, "t", 99_000, 3000)).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALL", "DISTINCT"})
  void aLateRowCountsInTheCumulatingWindowsThatAreOpen(String which) {
    try (var test = start(WINDOWS.formatted(which, "CUMULATE", TEN + ", INTERVAL '30' SECOND"))) {
      assertThat(send(test, "t", 9999, 25_000, 1000)).containsExactly("10,1");
      assertThat(send(test, "t", 29_999, 2000)).containsExactly("10,1", "20,2", "30,3");
      assertThat(send(test, "t", 99_000, 3000)).hasSize(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALL", "DISTINCT"})
  void aSessionWaitsForARowAtItsEndAndALateRowMayExtendIt(String which) {
    try (var test = start(WINDOWS.formatted(which, "SESSION", TEN))) {
      assertThat(send(test, "t", 29_999, 20_000)).isEmpty();
      assertThat(send(test, "t", 39_999, 30_000, 11_000, 500)).isEmpty();
      assertThat(send(test, "t", 40_000)).containsExactly("40,3");
    }
  }

  @Test
  void overDropsALateRowAndKeepsItsFrameJustAsLongAsItCanBeReached() {
    try (var test =
        start("SELECT ms, COUNT(*) OVER (ORDER BY ts RANGE " + TEN + " PRECEDING) FROM t")) {
      assertThat(send(test, "t", 10_999, 1000)).containsExactly("1000,1");
      assertThat(send(test, "t", 30_000, 5000, 11_000)).containsExactly("1000,1", "11000,2");
      assertThat(send(test, "t", 31_000, 31_000)).endsWith("31000,1");
    }
  }

  @Test
  void anOuterIntervalJoinGivesARowAloneOnceNoPartnerCanCome() {
    try (var test =
        start(
            "SELECT t.ms, u.ms FROM t LEFT JOIN u ON t.k = u.k AND u.ts BETWEEN t.ts AND t.ts + "
                + TEN)) {
      send(test, "t", 50_000, 1000, 2000);
      assertThat(send(test, "u", 10_999)).isEmpty();
      assertThat(send(test, "u", 11_999)).containsExactly("1000,");
      assertThat(send(test, "u", 50_000, 12_000)).containsExactly("1000,", "2000,12000");
      assertThat(send(test, "t", 50_000, 3000)).endsWith("3000,");
    }
  }

  @Test
  void aTemporalJoinWaitsForTheTablesWatermark() {
    try (var test =
        start(
            "SELECT t.ms, v.ms FROM t LEFT JOIN versions FOR SYSTEM_TIME AS OF t.ts AS v ON t.k ="
                + " v.k")) {
      send(test, "t", 50_000, 3000);
      // That is the table's watermark just before a version of 3000 would be late.
      assertThat(send(test, "versions", 2998, 1000, 4000)).isEmpty();
      assertThat(send(test, "versions", 9000, 3000)).containsExactly("3000,3000");
      assertThat(send(test, "t", 50_000, 3500, 5000)).endsWith("3500,", "5000,4000");
    }
  }

  @Test
  void orderByTimeGivesRowsInOrderAndDropsLateOnes() {
    try (var test = start("SELECT ms, k FROM t ORDER BY ts, k DESC")) {
      test.sendLines("t", "0,2000\n2,2000\n");
      assertThat(send(test, "t", 2000, 3000, 2000, 1000))
          .containsExactly("1000,1", "2000,2", "2000,1", "2000,0");
      assertThat(send(test, "t", 9000, 1500)).endsWith("2000,0", "3000,1");
    }
  }

  @Test
  void aViewOfLatestRowsKeepsAVersionThatANewerOneOvertook() {
    String query =
        """
        SELECT t.ms, v.ms FROM t JOIN latest FOR SYSTEM_TIME AS OF t.ts AS v ON t.k = v.k
        """;
    try (var test = start(query)) {
      send(test, "u", 9000, 2000, 1000);
      assertThat(send(test, "t", 9000, 1500)).containsExactly("1500,1000");
    }
  }

  @Test
  void currentWatermarkTellsLateRowsApart() {
    try (var test =
        start(
            "SELECT ms, SECOND(CURRENT_WATERMARK(ts)) FROM t WHERE CURRENT_WATERMARK(ts) IS NULL OR"
                + " ts > CURRENT_WATERMARK(ts)")) {
      assertThat(send(test, "t", 4999, 1000)).containsExactly("1000,");
      assertThat(send(test, "t", 4999, 5000, 5001)).containsExactly("1000,", "5000,4", "5001,4");
    }
  }

  private static TestPipeline start(String query) {
    return TestPipeline.of(SqlScript.of(TABLES + query));
  }

  /** Sends rows of one key and then a watermark, and returns all lines so far. */
  private static List<String> send(TestPipeline test, String input, long watermark, long... times) {
    test.sendLines(
        input, LongStream.of(times).mapToObj(time -> "1," + time + "\n").collect(joining()));
    return test.advanceWatermark(input, watermark).lines("answer");
  }
}
