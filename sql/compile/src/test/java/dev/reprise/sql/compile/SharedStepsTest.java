package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.junit.TestPipeline;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Steps that differ are never taken for one, and one that varies is never run twice. */
@Tag("slow")
class SharedStepsTest {
  private static final String TABLE =
      """
      CREATE TABLE t (id INT, k INT, luck AS RAND())
        WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
      """;

  @Test
  void aHintedReadHasItsOwnRows() {
    String query = "SELECT id FROM t UNION ALL SELECT id FROM t /*+ OPTIONS('path' = 'other') */";
    try (var test = TestPipeline.of(SqlScript.of(TABLE + query))) {
      test.sendLines("t", "{\"id\":1}").sendLines("t-2", "{\"id\":2}").finish();
      assertThat(test.lines("result")).containsExactlyInAnyOrder("+I[1]", "+I[2]");
    }
  }

  @Test
  void eachZoneHasItsOwnEventTimes() {
    String query =
        "SELECT TUMBLE_START(ts, INTERVAL '1' DAY) FROM t GROUP BY TUMBLE(ts, INTERVAL '1' DAY);";
    String script =
        "CREATE TABLE t (s BIGINT, ts AS TO_TIMESTAMP(FROM_UNIXTIME(s)), WATERMARK FOR ts AS ts)"
            + " WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');"
            + query
            + "SET 'table.local-time-zone' = 'Asia/Tokyo';"
            + query;
    assertThatThrownBy(() -> SqlScript.of(script))
        .hasMessageContaining("CREATE TABLE again LIKE t");
    String advised =
        script.replace(
            "Tokyo';" + query,
            "Tokyo'; CREATE TABLE again LIKE t;" + query.replace("FROM t", "FROM again"));
    try (var test = TestPipeline.of(SqlScript.of(advised))) {
      test.sendLines("t", "{\"s\":80000}").sendLines("again", "{\"s\":80000}").finish();
      assertThat(test.lines("result")).containsExactly("+I[1970-01-01 00:00:00.000]");
      assertThat(test.lines("result-2")).containsExactly("+I[1970-01-02 00:00:00.000]");
    }
    try (var test =
        TestPipeline.of(
            SqlScript.of(
                script.replace("TO_TIMESTAMP(FROM_UNIXTIME(s))", "TO_TIMESTAMP_LTZ(s, 0)")))) {
      assertThat(test.sendLines("t", "{\"s\":80000}").finish().lines("result-2"))
          .containsExactly("+I[1970-01-02 00:00:00.000]");
    }
  }

  @Test
  void eachSetOfARollupCountsTheSameSample() {
    List<String> rows =
        overManyRows("SELECT id, COUNT(*) FROM t WHERE RAND() < 0.5 GROUP BY id, ROLLUP(k)");
    assertThat(rows).isNotEmpty().hasSize(2 * (int) rows.stream().distinct().count());
  }

  @Test
  void aSubquerySeesTheRandomValueOfItsOuterRow() {
    assertThat(
            overManyRows(
                """
                SELECT id FROM t o
                WHERE NOT EXISTS (SELECT 1 FROM t i WHERE i.k = o.k AND i.id > o.luck)
                """))
        .containsExactly("[0]");
  }

  private static List<String> overManyRows(String query) {
    try (var test = TestPipeline.of(SqlScript.of(TABLE + query))) {
      for (int id = 0; id < 200; id++) {
        test.sendLines("t", "{\"id\":%d,\"k\":%d}\n".formatted(id, id));
      }
      return ScriptCasesTest.folded(test.finish().lines("result")).toList();
    }
  }
}
