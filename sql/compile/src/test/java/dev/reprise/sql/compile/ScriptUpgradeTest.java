package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.internal.Scripted;
import dev.reprise.junit.TestPipeline;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ScriptUpgradeTest {
  private static final String BIDS =
      """
      CREATE TABLE bid (item INT, bidder INT, price INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 'bid', 'format' = 'json');
      CREATE TABLE changes (item INT, n BIGINT) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'debezium-json');
      """;
  private static final String BID =
      "{\"item\":1,\"bidder\":2,\"price\":30,\"ts\":\"1999-01-01 00:00:00\"}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT item, COUNT(*) FROM bid GROUP BY item | (*) | (*), COUNT(price) | result-group
          SELECT item, MAX(price) AS top FROM bid GROUP BY item | price | bidder | result-group
          SELECT SUM(price), SUM(bidder) FROM bid | price), SUM(bidder | bidder), SUM(price | result-group
          SELECT COUNT(*) FROM bid GROUP BY item | item | bidder | result-group
          SELECT SUM(x) FROM (SELECT price * 2 AS x FROM bid) | 2 | 3 | result-group
          SELECT COUNT(*) FILTER (WHERE price > 5) FROM bid | 5 | 6 | result-group
          SELECT COUNT(*) FROM bid GROUP BY TUMBLE(ts, INTERVAL '1' HOUR) | (*) | (price) | result-window
          SELECT a.price FROM bid a LEFT JOIN bid b ON a.item = b.item AND a.price < b.price | a.price < b.price | b.price < a.price | result-join
          SELECT SUM(x) FROM (SELECT item, -price AS x FROM bid UNION ALL SELECT bidder, price FROM bid) GROUP BY item | -price AS x FROM bid UNION ALL SELECT bidder, price | price AS x FROM bid UNION ALL SELECT bidder, -price | result-group
          SELECT SUM(CAST(JSON_VALUE(CAST(price AS STRING), '$' RETURNING INT) AS DOUBLE) + 1) FROM bid | G INT | G BIGINT | result-group
          SELECT a.price FROM bid a JOIN bid b ON a.item = b.item AND JSON_VALUE(CAST(b.price AS STRING), '$' RETURNING INT) < 30.1 | G INT | G DOUBLE | result-join
          SELECT price FROM bid ORDER BY price LIMIT 2 | 2 | 3 | can't carry on
          SELECT COUNT(*) FROM (SELECT SUM(price) AS s FROM bid GROUP BY item) WHERE s > 5 | 5 | 50 | result-group-2
          SELECT s FROM (SELECT SUM(price) AS s FROM bid GROUP BY item) | SELECT s | SELECT MAX(s) | result-group would retract
          INSERT INTO changes SELECT item, COUNT(*) FROM bid GROUP BY item | (*) | (*) + 1 | changes-group would retract
          """)
  void anEditThatWouldMisreadStateIsRefused(String query, String old, String edited, String named) {
    try (var test = running(query)) {
      SqlScript next = SqlScript.of(BIDS + query.replace(old, edited));
      assertThatThrownBy(() -> test.upgrade(next))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining(named);
    }
  }

  @Test
  void anOperatorThatHasNoStateYetMustNotBeSentOtherRetractions() {
    String query =
        "SELECT SUM(s) FROM (SELECT SUM(price) AS s FROM bid GROUP BY item) WHERE s > 50 GROUP BY"
            + " s";
    try (var test = running(query)) {
      assertThatThrownBy(() -> test.upgrade(SqlScript.of(BIDS + query.replace("50", "5"))))
          .hasMessageContaining("result-group would retract");
    }
  }

  @Test
  void aUnionsBranchesMayChangePlacesAndFilters() {
    String query =
        "CREATE TABLE ask LIKE bid; SELECT item, SUM(x) FROM (%s UNION ALL %s) GROUP BY item";
    String sold = "SELECT item, price AS x FROM bid";
    String bought = "SELECT bidder AS item, -price AS x FROM ask";
    try (var test = running(query.formatted(sold, bought))) {
      test.upgrade(SqlScript.of(BIDS + query.formatted(bought + " WHERE price > 1", sold)));
      assertThat(test.sendLines("bid", BID).lines("result")).last().isEqualTo("+I[1, 60]");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT COUNT(*) FROM trip GROUP BY src",
        "SELECT a.id FROM trip a JOIN trip b ON a.id = b.id AND b.src = 'york'"
      })
  void aColumnOfCsvMeansItsPlace(String query) {
    String script =
        "CREATE TABLE trip (id INT, %s) WITH ('connector' = 'filesystem', 'path' = 'trip',"
            + " 'format' = 'csv'); "
            + query;
    try (var test = TestPipeline.of(SqlScript.of(script.formatted("src STRING, dst STRING")))) {
      test.sendLines("trip", "1,york,hull").run();
      SqlScript swapped = SqlScript.of(script.formatted("dst STRING, src STRING"));
      assertThatThrownBy(() -> test.upgrade(swapped)).hasMessageContaining("can't carry on");
      test.upgrade(SqlScript.of(script.formatted("src STRING, dst STRING, km INT")));
    }
  }

  @Test
  void totalsOutliveAColumnsNotNull() {
    String script = BIDS + "SELECT SUM(price), AVG(price) FROM bid";
    try (var test =
        TestPipeline.of(SqlScript.of(script.replace("price INT", "price INT NOT NULL")))) {
      test.sendLines("bid", BID).upgrade(SqlScript.of(script));
      assertThat(test.sendLines("bid", BID).lines("result")).last().isEqualTo("+I[60, 30]");
    }
  }

  @Test
  void stateOutlivesNewNamesFiltersAndResults() {
    try (var test =
        running(
            "SELECT item, SUM(price) AS total, COUNT(DISTINCT bidder) FROM bid GROUP BY item")) {
      test.upgrade(
          SqlScript.of(
              BIDS
                  + "\n"
                  + "SELECT item AS lot, SUM(price) + 1 AS more, COUNT(DISTINCT bidder) AS n FROM"
                  + " bid WHERE price > 1 GROUP BY item"));
      assertThat(test.sendLines("bid", BID).lines("result")).last().isEqualTo("+I[1, 61, 1]");
    }
  }

  @Test
  void totalsKeepTheirValuesWhenTheirNamesAreSwapped() {
    try (var test =
        running("SELECT item, MAX(price) AS a, MAX(bidder) AS b FROM bid GROUP BY item")) {
      test.upgrade(
          SqlScript.of(
              BIDS + "SELECT item, MAX(price) AS b, MAX(bidder) AS a FROM bid GROUP BY item"));
      assertThat(test.sendLines("bid", BID.replace("30", "31")).lines("result"))
          .last()
          .isEqualTo("+I[1, 31, 2]");
    }
  }

  @Test
  void storedRowsAreNotMatchedByNamesThatWereSwapped() {
    String query =
        "SELECT * FROM (SELECT item, -bidder AS %s, -price AS %s FROM bid) ORDER BY item LIMIT 1";
    try (var test = running(query.formatted("a", "b"))) {
      assertThatThrownBy(() -> test.upgrade(SqlScript.of(BIDS + query.formatted("b", "a"))))
          .hasMessageContaining("can't carry on");
    }
  }

  @Test
  void aFilterOnAppendedRowsMayChangeBeneathUpdatingOnes() {
    String query =
        "INSERT INTO changes SELECT item, COUNT(*) FROM bid WHERE price > 10 GROUP BY item";
    try (var test = running(query)) {
      test.upgrade(SqlScript.of(BIDS + query.replace("10", "20")));
      assertThat(test.sendLines("bid", BID).lines("changes").getLast()).contains("\"n\":2");
    }
  }

  @Test
  void aNewOutputGetsNoRetractionsFromAnOldOperator() {
    String query = "INSERT INTO changes SELECT item, COUNT(*) FROM bid GROUP BY item;";
    try (var test = running(query)) {
      SqlScript next =
          SqlScript.of(
              BIDS + query + "CREATE TABLE more LIKE changes;" + query.replace("changes", "more"));
      assertThatThrownBy(() -> test.upgrade(next))
          .hasMessageContaining("changes-group would retract rows that more never had");
    }
  }

  @Test
  void aNewLookupNeedsATableThatHasNotBeenRead() {
    String tables =
        "CREATE TABLE lot (id INT) WITH ('connector' = 'filesystem', 'path' = 'lot', 'format' ="
            + " 'json');CREATE TABLE again LIKE lot; CREATE VIEW seen AS SELECT *, PROCTIME() AS pt"
            + " FROM bid;";
    String query = "SELECT l.id FROM seen JOIN %s FOR SYSTEM_TIME AS OF seen.pt AS l ON l.id = %s;";
    String old = tables + query.formatted("lot", "item");
    try (var test = running(old)) {
      SqlScript next = SqlScript.of(BIDS + old + query.formatted("lot", "bidder"));
      assertThatThrownBy(() -> test.upgrade(next))
          .hasMessageContaining("rows that lot has already given");
      test.upgrade(SqlScript.of(BIDS + old + query.formatted("again", "bidder")));
      assertThat(
              test.sendLines("again", "{\"id\":2}")
                  .sendLines("bid", BID)
                  .finish()
                  .lines("result-2"))
          .containsExactly("+I[2]");
    }
  }

  @Test
  void aNewJoinNeedsConstantsThatHaveNotBeenRead() {
    String query = "SELECT id FROM bid JOIN (VALUES %s) AS v (id) ON id = %s;";
    String old = query.formatted("(1), (2)", "item");
    try (var test = running(old)) {
      SqlScript next = SqlScript.of(BIDS + old + query.formatted("(1), (2)", "bidder"));
      assertThatThrownBy(() -> test.upgrade(next))
          .hasMessageContaining("rows that result-values has already given");
      test.upgrade(SqlScript.of(BIDS + old + query.formatted("(2), (1)", "bidder")));
    }
  }

  @Test
  void aHintKeepsAnOperatorsNumberWhenAnEarlierOneGoes() {
    String query = "SELECT %s COUNT(*) FROM bid WHERE price = %d;";
    try (var test = running(query.formatted("", 30) + query.formatted("", 31))) {
      test.sendLines("bid", (BID.replace("30", "31") + "\n").repeat(5)).run();
      SqlScript next = SqlScript.of(BIDS + query.formatted("", 31));
      assertThatThrownBy(() -> test.upgrade(next, "result-group-2"))
          .hasMessageContaining("NAME('result-group-2')");
      test.upgrade(
          SqlScript.of(BIDS + query.formatted("/*+ NAME('result-group-2') */", 31)),
          "result-group");
      assertThat(test.sendLines("bid", BID.replace("30", "31")).lines("result"))
          .last()
          .isEqualTo("+I[6]");
    }
  }

  @Test
  void timesInStateMustKeepTheirDelay() {
    String query =
        "SELECT COUNT(*) OVER (ORDER BY ts) FROM (SELECT /*+ NAME('within%d') */ a.ts FROM bid a"
            + " JOIN bid b ON b.ts BETWEEN a.ts AND a.ts + INTERVAL '%1$d' HOUR)";
    try (var test = running(query.formatted(2))) {
      SqlScript next = SqlScript.of(BIDS + query.formatted(1));
      assertThatThrownBy(() -> test.upgrade(next, "within2-join"))
          .hasMessageContaining("result-over can't carry on");
    }
  }

  @Test
  void aSubqueryNeedsConstantsThatHaveNotBeenRead() {
    String query =
        "SELECT item FROM bid WHERE item IN (SELECT id FROM (VALUES (1), (2)) AS v (id) WHERE id >"
            + " %d)";
    try (var test = running(query.formatted(1))) {
      assertThatThrownBy(() -> test.upgrade(SqlScript.of(BIDS + query.formatted(0))))
          .hasMessageContaining("has already given");
    }
  }

  @Test
  void aRetractionIsPaddedAsItsRowWas() {
    String query =
        "CREATE TABLE o (k %s, n BIGINT) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' ="
            + " 'debezium-json');INSERT INTO o SELECT CAST(item AS STRING), COUNT(*) FROM bid GROUP"
            + " BY item";
    try (var test = running(query.formatted("STRING"))) {
      SqlScript next = SqlScript.of(BIDS + query.formatted("CHAR(5)"));
      assertThatThrownBy(() -> test.upgrade(next)).hasMessageContaining("o-group would retract");
    }
  }

  @Test
  void aKeyWithAZonesNameMeantSomethingElseInTheFirstRelease() {
    var script =
        (Scripted)
            SqlScript.of(BIDS + "SELECT COUNT(*) FROM bid GROUP BY FROM_UNIXTIME(price, 'HH z')")
                .get();
    assertThat(script.parts().getFirst().meaning())
        .isNotEqualTo("9e8143af167226818d348cf020ffe75c");
  }

  @Test
  void aCountOfWhatIsNeverNullIsStoredAsOneOfRows() {
    String script = BIDS.replace("price INT", "price INT NOT NULL") + "SELECT COUNT(*) FROM bid";
    try (var test = TestPipeline.of(SqlScript.of(script))) {
      test.sendLines("bid", BID).upgrade(SqlScript.of(script.replace("(*)", "(ABS(price))")));
      assertThat(test.sendLines("bid", BID).lines("result")).last().isEqualTo("+I[2]");
    }
  }

  record Sum(long sum) {}

  record CountedSum(long count, long sum) {}

  /** Stands for one script, as two releases may compile it. */
  record Stored<S>(Class<S> type, S value) implements PipelineDefinition, Scripted {
    @Override
    public void define(Pipeline pipeline) {
      pipeline
          .read("in", String.class)
          .untimed()
          .keyBy(it -> it)
          .process("total", type, String.class, (_, state, _) -> state.set(value));
    }

    @Override
    public List<Part> parts() {
      return List.of(new Part("total", false, "SUM", "the same", List.of(), ""));
    }
  }

  @Test
  void oneMeaningThatIsStoredInAnotherWayIsRefused() {
    try (var test = TestPipeline.of(() -> new Stored<>(Sum.class, new Sum(1)))) {
      test.send("in", "a");
      assertThatThrownBy(
              () -> test.upgrade(() -> new Stored<>(CountedSum.class, new CountedSum(1, 1))))
          .hasMessageContaining("another meaning");
    }
  }

  @Test
  void aHintStartsAnOperatorAfresh() {
    try (var test = running("SELECT item, SUM(price) FROM bid GROUP BY item")) {
      test.upgrade(
          SqlScript.of(
              BIDS + "SELECT /*+ NAME('second') */ item, SUM(bidder) FROM bid GROUP BY item"),
          "result-group");
      assertThat(test.sendLines("bid", BID).lines("result")).last().isEqualTo("+I[1, 2]");
    }
  }

  @Test
  void theUserMayVouchForState() {
    try (var test = running("SELECT item, SUM(price) FROM bid GROUP BY item")) {
      test.keepState("result-group")
          .upgrade(SqlScript.of(BIDS + "SELECT item, SUM(price + 1) FROM bid GROUP BY item"));
      assertThat(test.sendLines("bid", BID).lines("result")).last().isEqualTo("+I[1, 61]");
    }
  }

  /** If this fails, no script that is running could be upgraded by the next release. */
  @Test
  void meaningsAreAsTheyWereStored() {
    var script =
        (Scripted)
            SqlScript.of(BIDS + "SELECT item, SUM(COALESCE(price, 0)) FROM bid GROUP BY item")
                .get();
    assertThat(script.parts())
        .extracting(Scripted.Part::meaning)
        .containsExactly("9d566775cd5890787c3d32f6731c9dcb");
  }

  private static TestPipeline running(String query) {
    return TestPipeline.of(SqlScript.of(BIDS + query)).sendLines("bid", BID).run();
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXCEPT", "INTERSECT"})
  void aNewComparisonOfSetsNeedsRowsThatHaveNotBeenRead(String operation) {
    String old = "SELECT id FROM bid JOIN (VALUES (1), (2)) AS v (id) ON id = item;";
    String query = "SELECT bidder FROM bid " + operation + " SELECT * FROM (VALUES %s) AS v (id);";
    try (var test = running(old)) {
      SqlScript next = SqlScript.of(BIDS + old + query.formatted("(1), (2)"));
      assertThatThrownBy(() -> test.upgrade(next)).hasMessageContaining("has already given");
      String anew = BIDS + old + query.formatted("(2), (1)");
      test.upgrade(SqlScript.of(anew)).sendLines("bid", BID).run().upgrade(SqlScript.of(anew));
    }
  }
}
