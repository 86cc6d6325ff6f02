package dev.reprise.sql.oracle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Draws a query on the {@link SampleTables}. Every subquery has the columns k, n, s and p, and a
 * timed one also has the event time ts, so any operator can follow any other. No answer depends on
 * a tie.
 */
final class RandomQuery {
  private static final String DECIMAL = "CAST(%s AS DECIMAL(20, 2)) AS p";

  private final Random random;

  private RandomQuery(long seed) {
    random = new Random(seed * 0xC2B2AE3D27D4EB4FL);
  }

  static Question draw(Path dir, long seed) throws IOException {
    RandomQuery drawing = new RandomQuery(seed);
    String query = drawing.any(2 + drawing.random.nextInt(2));
    // Flink's streaming top 1 fails to retract the rows that it replaces. Only its batch mode takes
    // this form.
    String forFlink = query.replace("place <= 1", "place <= 2 AND MOD(place, 2) = 1");
    return new Question(
        "seed-" + seed, SampleTables.write(dir.resolve("tables-" + seed), seed), query, forFlink);
  }

  private String any(int depth) {
    if (depth == 0) {
      return "SELECT k, n, s, p FROM " + pick("t", "u", "c", "c", "d", "d");
    } else if (random.nextInt(4) == 0) {
      return "SELECT k, n + SECOND(CAST(ts AS TIMESTAMP(3))) AS n, s, p FROM (%s)"
          .formatted(timed(depth));
    }
    String input = any(depth - 1);
    return switch (random.nextInt(10)) {
      case 0 -> "SELECT %s FROM (%s) WHERE %s".formatted(projection(), input, condition());
      case 1, 2 ->
          "SELECT k, %s FROM (%s) GROUP BY k%s"
              .formatted(aggregates(""), input, pick("", ", s", ", n", " HAVING COUNT(*) > 2"));
      case 3 ->
          pick(
                  "SELECT DISTINCT k, n, s, p FROM (%s)",
                  "SELECT MAX(k) AS k, " + aggregates("") + " FROM (%s) HAVING COUNT(*) > 0")
              .formatted(input);
      case 4, 5 ->
          top(input, pick("PARTITION BY k", "PARTITION BY s", "PARTITION BY k, s", ""), "");
      case 6, 7 ->
          "SELECT %s FROM (%s) a %s JOIN (%s) b ON %s%s"
              .formatted(
                  pair(),
                  input,
                  pick("", "LEFT", "RIGHT", "FULL"),
                  any(random.nextInt(depth)),
                  pick(
                      "a.k = b.k AND a.s = b.s",
                      "a.p = b.p",
                      "a.n = b.k AND a.s IS NOT DISTINCT FROM b.s",
                      "a.k + 1 = b.k AND a.n = b.n"),
                  residue());
      case 8 ->
          "SELECT * FROM (%s) %s SELECT * FROM (%s)"
              .formatted(input, pick("UNION ALL", "UNION"), any(random.nextInt(depth)));
      default ->
          "SELECT * FROM (%s) WHERE n %s (SELECT n FROM (%s) WHERE %s)"
              .formatted(input, pick("IN", "NOT IN"), any(random.nextInt(depth)), condition());
    };
  }

  private String timed(int depth) {
    if (depth == 0) {
      return "SELECT k, n, s, p, ts FROM " + pick("t", "u");
    }
    String input = timed(depth - 1);
    return switch (random.nextInt(10)) {
      case 0 -> "SELECT %s, ts FROM (%s) WHERE %s".formatted(projection(), input, condition());
      case 1, 2 -> windowed(window(input, cuts()));
      case 3 ->
          windowed(
              "TABLE(SESSION((%s) PARTITION BY k, DESCRIPTOR(ts), %s))"
                  .formatted(input, seconds(2 + random.nextInt(6))));
      case 4 ->
          "SELECT k, %s, ts FROM (%s) WINDOW w AS (%s ORDER BY ts RANGE BETWEEN %s PRECEDING AND CURRENT ROW)"
              .formatted(
                  aggregates(" OVER w"),
                  input,
                  pick("PARTITION BY k", "PARTITION BY s", ""),
                  pick("UNBOUNDED", seconds(1 + random.nextInt(20))));
      case 5 ->
          "SELECT %s, a.ts FROM (%s) a %s JOIN (%s) b ON a.k = b.k AND b.ts %s a.ts - %s AND b.ts %s a.ts + %s%s"
              .formatted(
                  pair(),
                  input,
                  pick("", "LEFT"),
                  timed(random.nextInt(depth)),
                  pick(">", ">="),
                  seconds(random.nextInt(5)),
                  pick("<", "<="),
                  seconds(1 + random.nextInt(8)),
                  residue());
      case 6 -> {
        String cuts = cuts();
        yield "SELECT %s, a.window_time AS ts FROM %s a %s JOIN %s b ON a.k = b.k AND a.s = b.s AND a.window_start = b.window_start AND a.window_end = b.window_end%s"
            .formatted(
                pair(),
                window(input, cuts),
                pick("", "LEFT"),
                window(timed(random.nextInt(depth)), cuts),
                residue());
      }
      case 7 ->
          top(
              "SELECT * FROM " + window(input, cuts()),
              "PARTITION BY window_start, window_end" + pick("", ", k"),
              ", window_time AS ts");
      case 8 ->
          "SELECT %s, a.ts FROM (%s) a %s JOIN r FOR SYSTEM_TIME AS OF a.ts AS b ON a.k = b.k%s"
              .formatted(pair(), input, pick("", "LEFT"), residue());
      // Flink reads only the first branch of a union that is itself a window's argument.
      default ->
          "SELECT * FROM ((%s) UNION ALL (%s))".formatted(input, timed(random.nextInt(depth)));
    };
  }

  private String windowed(String window) {
    return "SELECT k, %s, window_time AS ts FROM %s GROUP BY k, window_start, window_end, window_time"
        .formatted(aggregates(""), window);
  }

  private static String window(String input, String cuts) {
    return "TABLE(" + cuts.formatted("(" + input + "), DESCRIPTOR(ts)") + ")";
  }

  private String cuts() {
    int step = 2 + random.nextInt(8);
    String both = seconds(step) + ", " + seconds(step * (2 + random.nextInt(2)));
    return pick("TUMBLE(%s, " + seconds(2 * step), "HOP(%s, " + both, "CUMULATE(%s, " + both)
        + pick("", "", ", " + seconds(1))
        + ")";
  }

  private String top(String input, String partition, String more) {
    List<String> order = new ArrayList<>(List.of("k", "n", "s", "p"));
    Collections.shuffle(order, random);
    order.replaceAll(
        column -> column + pick("", " DESC") + pick("", "", " NULLS FIRST", " NULLS LAST"));
    return "SELECT k, %s, s, p%s FROM (SELECT *, ROW_NUMBER() OVER (%s ORDER BY %s) AS place FROM (%s)) WHERE place <= %d"
        .formatted(
            pick("n", "place AS n"),
            more,
            partition,
            String.join(", ", order),
            input,
            1 + random.nextInt(5));
  }

  private String aggregates(String over) {
    Supplier<String> after =
        () -> over.isEmpty() ? pick("", "", " FILTER (WHERE " + condition() + ")") : over;
    return pick(
            "COUNT(*)",
            "COUNT(s)",
            "COUNT(DISTINCT s)",
            "COUNT(DISTINCT p)",
            "SUM(n)",
            "SUM(DISTINCT n)",
            "AVG(n)",
            "MIN(n)",
            "MAX(n)")
        + after.get()
        + " AS n, "
        + pick("MIN(s)", "MAX(s)")
        + after.get()
        + " AS s, "
        + DECIMAL.formatted(
            pick("SUM(p)", "AVG(p)", "MIN(p)", "MAX(p)", "SUM(DISTINCT p)") + after.get());
  }

  private String projection() {
    return pick("k", "k", "k / 2", "CHAR_LENGTH(s)", "NULLIF(k, 1)")
        + " AS k, "
        + pick("n", "n + k", "n * n", "COALESCE(n, k)", "CASE WHEN p > 3 THEN n ELSE -n END")
        + " AS n, "
        + pick("s", "LOWER(s)", "s || 'b'", "SUBSTRING(s FROM 2)", "CAST(k AS STRING)")
        + " AS s, "
        + DECIMAL.formatted(pick("p", "p * n", "p / 3", "ROUND(p)", "p - k"));
  }

  private String pair() {
    return "%s AS k, %s AS n, %s AS s, %s AS p"
        .formatted(
            pick("a.k", "b.k", "COALESCE(a.k, b.k)"),
            pick("a.n", "b.n", "a.n + b.n"),
            pick("a.s", "b.s"),
            pick("a.p", "b.p"));
  }

  private String residue() {
    return pick(
        "",
        "",
        " AND a.n <= b.n",
        " AND a.p <> b.p",
        " AND b.n > 1",
        " AND (a.n > 4 OR b.s IS NULL)");
  }

  private String condition() {
    String term =
        pick(
            "n > 1",
            "n < 6",
            "k <> 1",
            "s <> 'a'",
            "s IS NOT NULL",
            "p >= n",
            "k IN (0, 2, 3)",
            "p NOT BETWEEN 1 AND 3");
    return random.nextInt(3) > 0
        ? term
        : pick("(%s AND %s)", "(%s OR %s)", "(%s OR NOT %s)").formatted(term, condition());
  }

  private static String seconds(int count) {
    return "INTERVAL '" + count + "' SECOND";
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
