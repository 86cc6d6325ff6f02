package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.junit.TestPipeline;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One partition has accounts' events in order. Whatever else a query divides them by, each account
 * must end with its last one. -Dseeds=N tries more schedules.
 */
class OrderAfterShufflesTest {
  private static final int SHOPS = 7;
  private static final String TABLES =
      """
      CREATE TABLE events (id INT, account INT, shop INT, ts TIMESTAMP(3), seen AS PROCTIME(), WATERMARK FOR ts AS ts - INTERVAL '1' HOUR)
        WITH ('connector' = 'filesystem', 'path' = 'events', 'format' = 'csv');
      CREATE TABLE shops (shop INT PRIMARY KEY NOT ENFORCED, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 'shops', 'format' = 'csv');
      CREATE VIEW once AS SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY seen) AS r FROM events) WHERE r = 1;
      CREATE VIEW lasts AS SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY seen DESC) AS r FROM events) WHERE r = 1;
      """;
  private static final String LAST_VALUE =
      "SELECT account, LAST_VALUE(id) FROM (%s) GROUP BY account";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT account, id FROM once",
        "SELECT account, id FROM lasts",
        "SELECT DISTINCT account, id FROM events",
        "SELECT account, MAX(id) AS id FROM events GROUP BY account, id",
        "SELECT account, id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts) AS r"
            + " FROM events) WHERE r = 1",
        "SELECT account, MAX(id) OVER (PARTITION BY shop ORDER BY seen) AS id FROM events",
        "SELECT account, MAX(id) OVER (PARTITION BY shop ORDER BY ts) AS id FROM events",
        "SELECT account, id FROM events e JOIN shops s ON e.shop = s.shop",
        "SELECT account, id FROM shops s RIGHT JOIN once e ON e.shop = s.shop",
        "SELECT account, id FROM events e JOIN shops s ON e.shop = s.shop AND e.ts BETWEEN s.ts AND"
            + " s.ts + INTERVAL '1' DAY",
        "SELECT account, id FROM events e JOIN shops FOR SYSTEM_TIME AS OF e.ts AS s ON e.shop ="
            + " s.shop",
        "SELECT account, id FROM once e JOIN shops FOR SYSTEM_TIME AS OF e.ts AS s ON e.shop ="
            + " s.shop",
        "SELECT account, MAX(id) AS id FROM events GROUP BY account, shop, TUMBLE(ts, INTERVAL '1'"
            + " SECOND)"
      })
  void theLastValueIsThatOfTheLastRow(String rows) {
    check(LAST_VALUE.formatted(rows));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "SET 'table.exec.state.ttl' = '1 h';"})
  void theLastRowIsTheLastThatWasRead(String settings) {
    check(
        settings
            + "SELECT account, id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY account ORDER BY"
            + " seen DESC) AS n FROM once) WHERE n = 1");
  }

  @Test
  void aScriptThatGetsTheOrderKeepsItsState() {
    String text = TABLES + LAST_VALUE.formatted("SELECT account, id FROM once");
    try (var test = TestPipeline.of(SqlScript.of(text, 2)).parallelism(4)) {
      test.sendLines("events", event(1, 0, 0)).run();
      test.upgrade(SqlScript.of("SET 'reprise.plan-version' = '3';" + text));
      test.sendLines("events", event(2, 0, 0) + event(1, 0, 0));
      assertThat(ScriptCasesTest.folded(test.lines("result"))).containsExactly("[0, 2]");
    }
  }

  private static void check(String query) {
    SqlScript script = SqlScript.of(TABLES + query);
    for (int seed = 0; seed < Integer.getInteger("seeds", 2); seed++) {
      var random = new Random(seed);
      Map<Integer, Integer> last = new TreeMap<>();
      try (var test = TestPipeline.of(script).parallelism(4).seed(seed)) {
        for (int shop = 0; shop < SHOPS && query.contains("shops"); shop++) {
          test.sendLines("shops", shop + ",1999-01-01 00:00:00\n");
        }
        test.run();
        for (int id = 0; id < 300; id++) {
          int account = random.nextInt(20);
          last.put(account, id);
          test.sendLines("events", event(id, account, random.nextInt(SHOPS)));
        }
        assertThat(ScriptCasesTest.folded(test.finish().lines("result")))
            .as("seed " + seed)
            .containsExactlyInAnyOrderElementsOf(
                last.keySet().stream().map(it -> List.of(it, last.get(it)).toString()).toList());
      }
    }
  }

  private static String event(int id, int account, int shop) {
    String time = DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.NOON.plusSeconds(id));
    return "%d,%d,%d,1999-01-01 %s\n".formatted(id, account, shop, time);
  }
}
