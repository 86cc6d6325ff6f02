package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.reprise.api.Message;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A keyed output is loaded with the first part of a table's random history, and a script gets the
 * rest, perhaps with pauses in which its state expires. The output must end as the query over the
 * table's last rows does. -Dseeds=N tries more histories.
 */
class EarlierRowsTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String TOPIC =
      "'topic' = 't', 'properties.bootstrap.servers' = 'broker.invalid:1', ";
  private static final String UPSERTS =
      TOPIC + "'connector' = 'upsert-kafka', 'key.format' = 'json', 'value.format' = 'json'";
  private static final String CHANGES =
      TOPIC
          + "'connector' = 'kafka', 'scan.startup.mode' = 'earliest-offset', 'format' ="
          + " 'debezium-json'";
  private static final String FILES =
      "'connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json'";
  private static final String LIFETIME = "SET 'table.exec.state.ttl' = '1 min';";
  private static final String TWO_FILTERS =
      "INSERT INTO o SELECT * FROM t WHERE n = 1; INSERT INTO o SELECT * FROM t WHERE n = 2";
  private static final String REPEATS = "SET 'table.exec.source.cdc-events-duplicate' = '%s';";

  /** {@code terse} is whether some old rows have only their key. */
  enum Input {
    EXACT(REPEATS.formatted(false), CHANGES, false),
    TOPIC("", CHANGES, false),
    TERSE_TOPIC("", CHANGES, true),
    EXPIRING_TOPIC(LIFETIME + REPEATS.formatted(true), CHANGES, false),
    FOLDER("", FILES, false),
    TERSE_FOLDER(LIFETIME, FILES, true),
    EXPIRING_UPSERTS(LIFETIME, UPSERTS, true);

    final String settings;
    final String options;
    final boolean terse;

    Input(String settings, String options, boolean terse) {
      this.settings = settings;
      this.options = options;
      this.terse = terse;
    }
  }

  record Row(int k, int v) {}

  enum Query {
    COPY("SELECT id, n FROM t", Row::new),
    COMPUTED("SELECT id, 60 / COALESCE(n + 1, 0) FROM t", (id, n) -> new Row(id, 60 / (n + 1))),
    FILTERED(
        "SELECT id, 12 / n FROM t WHERE n <> 0", (id, n) -> n == 0 ? null : new Row(id, 12 / n)),
    OTHER_KEY(
        "SELECT 10 * id + n, 12 / n FROM t WHERE n <> 0",
        (id, n) -> n == 0 ? null : new Row(10 * id + n, 12 / n));

    final String text;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    final BiFunction<Integer, Integer, @Nullable Row> model;

    Query(String text, BiFunction<Integer, Integer, @Nullable Row> model) {
      this.text = text;
      this.model = model;
    }
  }

  /** Where a change lacks its old row, only an output with the table's key can place it. */
  static Stream<Arguments> scripts() {
    List<Arguments> all = new ArrayList<>();
    for (Input input : Input.values()) {
      for (Query query : Query.values()) {
        if (!input.terse || query != Query.OTHER_KEY) {
          all.add(Arguments.of(input, query, false));
        }
        if (!input.terse || query == Query.COPY || query == Query.COMPUTED) {
          all.add(Arguments.of(input, query, true));
        }
      }
    }
    return all.stream();
  }

  @ParameterizedTest
  @MethodSource("scripts")
  void theOutputEndsAsTheTableDoes(Input input, Query query, boolean writesChanges)
      throws IOException {
    SqlScript script = script(input, writesChanges, "INSERT INTO o " + shared(false) + query.text);
    for (int seed = 0; seed < Integer.getInteger("seeds", 2); seed++) {
      var random = new Random(seed);
      Map<Integer, Integer> table = new TreeMap<>();
      for (int i = 0; i < 60; i++) {
        var _ = change(random, input, table, i);
      }
      Map<Integer, Integer> output = answer(query, table);
      try (var test = TestPipeline.of(script).seed(seed).parallelism(3)) {
        for (int i = 60; i < 120; i++) {
          test.send("t", change(random, input, table, i));
          if (random.nextInt(15) == 0) {
            test.run().advanceClock(Duration.ofSeconds(random.nextInt(100)));
          }
        }
        apply(test.finish().messages("o"), output);
      }
      assertThat(output).as("seed " + seed).isEqualTo(answer(query, table));
    }
  }

  @Test
  void aTotalOverTheSameRowsLosesNothingThatItNeverHad() {
    SqlScript script =
        script(Input.TOPIC, true, "INSERT INTO o SELECT * FROM t; SELECT SUM(n + id) FROM t");
    try (var test = TestPipeline.of(script)) {
      test.send("t", debezium("c", 1, null, 5, 0), debezium("d", 2, 3, null, 1));
      assertThat(test.messages("o")).hasSize(2);
      assertThat(test.lines("result")).containsExactly("+I[6]");
    }
  }

  @Test
  void aRepeatedDeletionSparesAnEqualRowOfAnotherKey() throws IOException {
    try (var test =
        TestPipeline.of(script(Input.TOPIC, false, "INSERT INTO o SELECT n, n FROM t"))) {
      Message deletion = debezium("d", 1, 5, null, 1);
      test.send("t", debezium("c", 1, null, 5, 0), deletion).run();
      test.send("t", debezium("c", 2, null, 5, 2)).run().send("t", deletion);
      assertThat(apply(test.messages("o"), new TreeMap<>())).isEqualTo(Map.of(5, 5));
    }
  }

  @Test
  void aFilterKnowsAKeyThatHasFailedItThoughOldRowsWereSaidToBeWhole() {
    try (var test =
        TestPipeline.of(script(Input.EXACT, false, "INSERT INTO o " + Query.FILTERED.text))) {
      test.send("t", debezium("c", 1, null, 0, 0), debezium("u", 1, null, 0, 1));
      assertThat(test.messages("o")).isEmpty();
    }
  }

  @Test
  void aRowThatNeverPassedIsNotDeleted() {
    try (var test =
        TestPipeline.of(script(Input.TOPIC, false, "INSERT INTO o " + Query.FILTERED.text))) {
      test.send("t", debezium("c", 1, null, 0, 0), debezium("u", 2, 0, 0, 1));
      assertThat(test.send("t", debezium("d", 2, 0, null, 2)).messages("o")).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TERSE_TOPIC", "TERSE_FOLDER"})
  void twoFiltersPassOnADeletionThatHasOnlyItsKey(Input input) throws IOException {
    try (var test = TestPipeline.of(script(input, false, TWO_FILTERS))) {
      test.send("t", debezium("d", 7, null, null, 0));
      assertThat(apply(test.messages("o"), new TreeMap<>(Map.of(7, 1)))).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE p LIKE o; INSERT INTO p SELECT * FROM u",
        "CREATE TABLE p WITH ('topic' = 'p', 'sink.shared' = 'false') LIKE o; INSERT INTO p SELECT"
            + " * FROM t WHERE n = 1; INSERT INTO o SELECT * FROM u"
      })
  void aFilterInDoubtAsksBeforeItDeletesWhatMayBeAnotherInsertsRow(String others) {
    SqlScript script =
        script(
            Input.TOPIC,
            false,
            "CREATE TABLE u LIKE t; " + others + "; INSERT INTO o SELECT * FROM t WHERE n = 1");
    try (var test = TestPipeline.of(script)) {
      assertThatThrownBy(() -> test.send("t", debezium("u", 7, null, 2, 0)).finish())
          .hasMessageContaining("give o the option 'sink.shared'");
    }
  }

  @Test
  void aFilterInDoubtAsksWhetherAnotherPipelineWritesItsTable() throws IOException {
    String insert = "INSERT INTO o %s SELECT * FROM t WHERE n = 1";
    Message update = debezium("u", 7, null, 2, 0);
    try (var test = TestPipeline.of(script(Input.TOPIC, false, insert.formatted("")))) {
      assertThatThrownBy(() -> test.send("t", update).run()).hasStackTraceContaining("sink.shared");
    }
    assertThatThrownBy(() -> script(Input.EXPIRING_UPSERTS, false, insert.formatted("")).get())
        .hasMessageContaining("sink.shared");
    for (boolean shared : List.of(true, false)) {
      try (var test =
          TestPipeline.of(script(Input.TOPIC, false, insert.formatted(shared(shared))))) {
        assertThat(apply(test.send("t", update).messages("o"), new TreeMap<>(Map.of(7, 1))))
            .hasSize(shared ? 1 : 0);
      }
    }
  }

  @Test
  void twoLakeTablesThatGoByTheirOwnNamesAreNoRivals() {
    String lake = "'connector' = 'iceberg', 'uri' = 'http://catalog.invalid'";
    String inserts = "CREATE TABLE p LIKE o; " + TWO_FILTERS.replaceFirst("INTO o", "INTO p");
    assertThatThrownBy(() -> SqlScript.of(LIFETIME + tables(UPSERTS, lake) + inserts).get())
        .hasMessageContaining("give p the option 'sink.shared'");
  }

  @ParameterizedTest
  @EnumSource(names = {"FOLDER", "TERSE_FOLDER"})
  void aFolderThatFiltersDivideIsKeptOnceForAllItsOutputs(Input input) throws IOException {
    SqlScript script =
        script(
            input,
            false,
            "CREATE TABLE p WITH ('topic' = 'p', 'sink.shared' = 'false') LIKE o;"
                + " CREATE TABLE q WITH ('topic' = 'q') LIKE o; INSERT INTO q SELECT * FROM t;"
                + " INSERT INTO p SELECT * FROM t WHERE n = 1; "
                + TWO_FILTERS.replace("= 2", "= 7").replace("INTO o ", "INTO o " + shared(false)));
    assertThat(Dataflow.of(script.get(), Map.of()).plan(1, Map.of()).operators())
        .filteredOn(it -> it.name().startsWith("t-latest"))
        .hasSize(1);
    var random = new Random(1);
    Map<Integer, Integer> table = new TreeMap<>();
    for (int i = 0; i < 60; i++) {
      var _ = change(random, input, table, i);
    }
    Map<Integer, Integer> before = new TreeMap<>(table);
    try (var test = TestPipeline.of(script).parallelism(3)) {
      for (int i = 60; i < 160; i++) {
        test.send("t", change(random, input, table, i));
      }
      assertThat(apply(test.finish().messages("q"), new TreeMap<>(before))).isEqualTo(table);
      before.values().removeIf(it -> it != 1);
      table.values().removeIf(it -> it != 1);
      for (String output : List.of("p", "o")) {
        assertThat(apply(test.messages(output), new TreeMap<>(before))).as(output).isEqualTo(table);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowLeavesAFilterThatAThirdInsertSharesAfterTheMoveToVersion3(boolean terse)
      throws IOException {
    String text =
        tables(FILES, UPSERTS)
            + "CREATE TABLE p WITH ('topic' = 'p') LIKE o; "
            + TWO_FILTERS
            + "; INSERT INTO p SELECT * FROM t WHERE n = 1";
    try (var test = TestPipeline.of(SqlScript.of(text, 2))) {
      test.send("t", debezium("c", 7, null, 1, 0), debezium("c", 8, null, 2, 1));
      test.upgrade(SqlScript.of("SET 'reprise.plan-version' = '3';" + text));
      test.send("t", debezium("u", 7, terse ? null : 1, 3, 2));
      test.send("t", debezium("u", 8, terse ? null : 2, 3, 3));
      assertThat(test.messages("p")).hasSize(2);
      assertThat(apply(test.messages("p"), new TreeMap<>())).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'sink.buffer-flush.max-rows' = '10'", "'sink.shared' = 'true'"})
  void declarationsOfADividedTableMayDifferInOptionsThatChangeNoRow(String option)
      throws IOException {
    String inserts =
        "CREATE TABLE p WITH (%s) LIKE o; ".formatted(option)
            + TWO_FILTERS.replace("; INSERT INTO o", "; INSERT INTO p");
    try (var test = TestPipeline.of(script(Input.EXACT, false, inserts))) {
      test.send("t", debezium("c", 7, null, 1, 0), debezium("c", 8, null, 2, 1));
      assertThat(apply(test.messages("o"), new TreeMap<>())).isEqualTo(Map.of(7, 1, 8, 2));
    }
  }

  @Test
  void anEarlierPlanVersionLeavesARowInDoubtAsItAlwaysHas() {
    String insert = "INSERT INTO o SELECT * FROM t WHERE n = 1";
    try (var test =
        TestPipeline.of(SqlScript.of(LIFETIME + tables(UPSERTS, UPSERTS) + insert, 2))) {
      assertThat(test.send("t", message(7, row(7, 2))).messages("o")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {TWO_FILTERS, "INSERT INTO o SELECT * FROM t WHERE n = 1"})
  void eachTableThatSharesAFilterSettlesItsOwnDoubts(String others) {
    String own =
        "CREATE TABLE p WITH ('topic' = 'p', 'sink.shared' = 'false') LIKE o;"
            + " INSERT INTO p SELECT * FROM t WHERE n = 1; CREATE TABLE u LIKE t;"
            + " INSERT INTO o SELECT * FROM u; ";
    String inserts = (own + others).replace("INTO o ", "INTO o " + shared(true));
    try (var test = TestPipeline.of(script(Input.TOPIC, false, inserts))) {
      test.send("t", debezium("u", 7, null, 3, 0));
      assertThat(test.messages("p")).extracting(Message::value).containsExactly((byte[]) null);
      assertThat(test.messages("o")).isEmpty();
    }
  }

  @Test
  void aTableThatIsDeclaredTwiceIsOneOutputForTheFiltersThatDivideIt() throws IOException {
    String inserts =
        " LIKE o; INSERT INTO o SELECT * FROM t WHERE n = 1;"
            + " INSERT INTO p SELECT * FROM t WHERE n >= 2";
    try (var test = TestPipeline.of(script(Input.EXACT, false, "CREATE TABLE p" + inserts))) {
      test.send("t", debezium("c", 7, null, 2, 0), debezium("u", 7, 2, 1, 1));
      test.send("t", debezium("c", 8, null, 1, 2), debezium("u", 8, 1, 2, 3));
      assertThat(apply(test.messages("o"), new TreeMap<>())).isEqualTo(Map.of(7, 1, 8, 2));
    }
    assertThatThrownBy(() ->
            script(
                    Input.EXACT,
                    false,
                    "CREATE TABLE p WITH ('value.fields-include' = 'EXCEPT_KEY')" + inserts)
                .get())
        .hasMessageContaining("declare the table once");
  }

  /** The order's copy in the join expires, while the other side keeps the output's state alive. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "t LEFT JOIN u ON u.id = t.id",
        "t LEFT JOIN u ON u.id = t.id / 7 + 1",
        "t LEFT JOIN u ON u.id = t.id LEFT JOIN u w ON w.id = u.n"
      })
  void aDeletedRowDoesNotReturnInAnOldForm(String join) throws IOException {
    for (String output : List.of(UPSERTS, CHANGES)) {
      SqlScript script =
          SqlScript.of(
              LIFETIME
                  + REPEATS.formatted(false)
                  + tables(CHANGES, output)
                  + "CREATE TABLE u LIKE t; INSERT INTO o SELECT t.id, t.n + COALESCE(u.n, 0) FROM "
                  + join);
      try (var test = TestPipeline.of(script)) {
        test.send("t", debezium("c", 1, null, 1, 0)).run().advanceClock(Duration.ofSeconds(45));
        test.send("u", debezium("c", 1, null, 50, 1)).run().advanceClock(Duration.ofSeconds(45));
        test.send("t", debezium("u", 1, 1, 2, 2));
        assertThat(apply(test.messages("o"), new TreeMap<>())).isEqualTo(Map.of(1, 52));
        test.advanceClock(Duration.ofSeconds(2)).send("t", debezium("d", 1, 2, null, 3));
        assertThat(apply(test.messages("o"), new TreeMap<>())).isEmpty();
      }
    }
  }

  private static SqlScript script(Input input, boolean writesChanges, String statements) {
    return SqlScript.of(
        input.settings + tables(input.options, writesChanges ? CHANGES : UPSERTS) + statements);
  }

  private static String shared(boolean shared) {
    return "/*+ OPTIONS('sink.shared' = '%s') */ ".formatted(shared);
  }

  private static String tables(String input, String output) {
    return """
    CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, n INT NOT NULL) WITH (%s);
    CREATE TABLE o (k INT PRIMARY KEY NOT ENFORCED, v INT NOT NULL) WITH (%s);
    """
        .formatted(input, output);
  }

  private static Map<Integer, Integer> answer(Query query, Map<Integer, Integer> table) {
    Map<Integer, Integer> rows = new TreeMap<>();
    table.forEach((id, n) -> {
      Row row = query.model.apply(id, n);
      if (row != null) {
        rows.put(row.k, row.v);
      }
    });
    return rows;
  }

  private static Map<Integer, Integer> apply(List<Message> messages, Map<Integer, Integer> rows)
      throws IOException {
    for (Message message : messages) {
      JsonNode value = message.value() == null ? JSON.nullNode() : JSON.readTree(message.value());
      JsonNode v = (value.has("op") ? value.path("after") : value).path("v");
      rows.compute(
          JSON.readTree(message.key()).path("k").asInt(), (_, _) -> v.isInt() ? v.asInt() : null);
    }
    return rows;
  }

  private static Message change(Random random, Input input, Map<Integer, Integer> table, int time) {
    int id = random.nextInt(30);
    Integer before = table.get(id);
    Integer after = before != null && random.nextInt(3) == 0 ? null : random.nextInt(3);
    table.compute(id, (_, _) -> after);
    if (input.options.equals(UPSERTS)) {
      return message(id, after == null ? null : row(id, after));
    }
    String op = before == null ? "c" : after == null ? "d" : "u";
    return debezium(op, id, input.terse && random.nextBoolean() ? null : before, after, time);
  }

  private static Message debezium(
      String op, int id, @Nullable Integer before, @Nullable Integer after, int time) {
    String old = before == null && !op.equals("c") ? "{\"id\":" + id + "}" : row(id, before);
    return message(
        id,
        "{\"op\":\"%s\",\"before\":%s,\"after\":%s,\"ts_ms\":%d}"
            .formatted(op, old, row(id, after), time + 1));
  }

  private static String row(int id, @Nullable Integer n) {
    return n == null ? "null" : "{\"id\":%d,\"n\":%d}".formatted(id, n);
  }

  private static Message message(int id, @Nullable String value) {
    return new Message(
        ("{\"id\":" + id + "}").getBytes(UTF_8),
        value == null ? null : value.getBytes(UTF_8),
        List.of(),
        0);
  }
}
