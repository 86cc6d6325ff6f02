package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Adds, removes, moves and edits the INSERTs of running scripts, by seed. -Dedits.count chooses how
 * many.
 */
@Tag("slow")
class RandomEditsTest {
  private static final String TABLES =
      """
      CREATE TABLE logs (k INT, kind INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' HOUR)
        WITH ('connector' = 'filesystem', 'path' = 'logs', 'format' = 'json');
      CREATE TABLE a (label INT, k INT, n BIGINT) WITH ('connector' = 'print');
      CREATE TABLE b LIKE a;
      """;
  private static final List<String> QUERIES =
      List.of(
          "SELECT %d, k, kind FROM %s WHERE kind = %d",
          "SELECT %d, k, COUNT(*) FROM %s WHERE kind = %d GROUP BY k",
          "SELECT %d, k, COUNT(*) FROM %s WHERE kind = %d GROUP BY k, TUMBLE(ts, INTERVAL '1'"
              + " HOUR)",
          "SELECT %d, 0, MAX(n) FROM (SELECT COUNT(*) AS n FROM %s WHERE kind = %d GROUP BY k)");
  private static final String ROWS =
      IntStream.of(0, 1, 1, 2, 2, 2)
          .mapToObj(kind -> "{\"k\":1,\"kind\":" + kind + ",\"ts\":\"1999-01-01 10:00:00\"}\n")
          .collect(Collectors.joining());

  /** Its label is the first column of each of its results. */
  private record Insert(int label, String output, String query, boolean hinted, int kind) {
    String sql() {
      String table = hinted ? "logs /*+ OPTIONS('json.ignore-parse-errors' = 'true') */" : "logs";
      return "INSERT INTO " + output + " " + query.formatted(label, table, kind) + ";\n";
    }

    List<String> results(TestPipeline test) {
      return ScriptCasesTest.folded(test.lines(output))
          .filter(it -> it.contains("[" + label + ","))
          .toList();
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("edits.count", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anEditIsRefusedOrLeavesTheOtherInsertsAsTheyWere(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    String usual = QUERIES.get(random.nextInt(QUERIES.size()));
    IntFunction<Insert> draw =
        label ->
            new Insert(
                label,
                random.nextInt(4) == 0 ? "b" : "a",
                random.nextInt(4) == 0 ? QUERIES.get(random.nextInt(QUERIES.size())) : usual,
                random.nextInt(4) == 0,
                random.nextInt(3));
    List<Insert> before = IntStream.range(0, random.nextInt(2, 4)).mapToObj(draw).toList();
    List<Insert> after = new ArrayList<>(before);
    for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
      int at = random.nextInt(after.size());
      Insert it = after.get(at);
      switch (random.nextInt(after.size() > 1 ? 5 : 4)) {
        case 0 -> after.add(draw.apply(10 + edits));
        case 1 -> after.add(at, draw.apply(10 + edits));
        case 2 ->
            after.set(at, new Insert(it.label, it.output, it.query, it.hinted, (it.kind + 1) % 3));
        case 3 -> Collections.rotate(after, 1);
        default -> after.remove(at);
      }
    }
    SqlScript old = script(before);
    SqlScript edited = script(after);
    try (var untouched = TestPipeline.of(old);
        var upgraded = TestPipeline.of(old)) {
      List<String> inputs = names(old, "input");
      for (String input : inputs) {
        untouched.sendLines(input, ROWS + ROWS);
        upgraded.sendLines(input, ROWS).run();
      }
      try {
        upgraded.upgrade(edited, names(old, "input|operator").toArray(String[]::new));
      } catch (IllegalArgumentException refusal) {
        assertThat(Collections.indexOfSubList(after, before))
            .as("INSERTs at the end: %s", refusal)
            .isNotZero();
        return;
      }
      for (String input : names(edited, "input")) {
        upgraded.sendLines(input, inputs.contains(input) ? ROWS : ROWS + ROWS);
      }
      untouched.finish();
      upgraded.finish();
      for (Insert insert : before.stream().filter(after::contains).toList()) {
        assertThat(insert.results(upgraded))
            .as("%s%nto %s", before, after)
            .isNotEmpty()
            .isEqualTo(insert.results(untouched));
      }
    }
  }

  private static final List<String> JOINS =
      List.of(
          "SELECT o.id, d.k, d.kind FROM orders o JOIN logs d ON d.k = o.k AND d.kind = %d",
          "SELECT o.id, d.k, d.kind FROM orders o LEFT JOIN logs d ON d.k = o.k AND d.kind = %d",
          "SELECT id, k, 0 FROM orders WHERE k IN (SELECT kind FROM logs WHERE kind = %d)",
          "SELECT o.id, d.kind, d.n FROM orders o JOIN (SELECT k, kind, COUNT(*) AS n FROM logs"
              + " GROUP BY k, kind) d ON d.k = o.k AND d.kind = %d",
          "SELECT 7, k, 0 FROM (SELECT k FROM orders EXCEPT SELECT kind FROM logs WHERE kind ="
              + " %d)");

  /** The other side's rows were all stored before the upgrade. */
  @ParameterizedTest
  @MethodSource("seeds")
  void anEditOfAJoinIsRefusedOrGivesLaterRowsTheNewCondition(long seed) {
    String orders =
        "CREATE TABLE orders (id INT, k INT) WITH ('connector' = 'filesystem', 'path'"
            + " = 'orders', 'format' = 'json');";
    String join = TABLES + orders + "INSERT INTO a " + JOINS.get((int) (seed % JOINS.size())) + ";";
    int kind = new SplittableRandom(seed).nextInt(2);
    boolean edited = seed < 2L * JOINS.size() || seed % 2 == 0;
    SqlScript next =
        SqlScript.of(
            join.formatted(edited ? 1 - kind : kind)
                + "INSERT INTO b SELECT 9, k, COUNT(ts) FROM logs GROUP BY k;");
    String order = "{\"id\":7,\"k\":1}";
    try (var upgraded = TestPipeline.of(SqlScript.of(join.formatted(kind)));
        var fresh = TestPipeline.of(next)) {
      upgraded.sendLines("logs", ROWS).run();
      try {
        upgraded.upgrade(next);
      } catch (IllegalArgumentException refusal) {
        assertThat(edited).as("only an INSERT was added: %s", refusal).isTrue();
        return;
      }
      upgraded.sendLines("orders", order).finish();
      fresh.sendLines("logs", ROWS).run().sendLines("orders", order).finish();
      assertThat(ScriptCasesTest.folded(upgraded.lines("a")).toList())
          .isEqualTo(ScriptCasesTest.folded(fresh.lines("a")).toList());
    }
  }

  private static SqlScript script(List<Insert> inserts) {
    return SqlScript.of(TABLES + inserts.stream().map(Insert::sql).collect(Collectors.joining()));
  }

  private static List<String> names(SqlScript script, String kinds) throws IOException {
    try (InputStream plan = script.type().getResourceAsStream("plan.txt")) {
      return Pattern.compile("(?m)^(?:" + kinds + ") (\\S+)")
          .matcher(new String(plan.readAllBytes(), UTF_8))
          .results()
          .map(it -> it.group(1))
          .toList();
    }
  }
}
