package dev.reprise.sql.compile;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.junit.TestPipeline;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares scripts with exact arithmetic: each gives the true number, or stops if its type can't
 * hold that. -Dreprise.seeds=N tries more.
 */
@Tag("slow")
class OverflowsTest {
  private static final String STOPS = "stops";

  /** A type of number, whose values are whole multiples of its last digit. */
  record Type(String name, BigInteger least, BigInteger most, int scale) {
    static Type whole(String name, int bits) {
      BigInteger end = BigInteger.TWO.pow(bits - 1);
      return new Type(name, end.negate(), end.subtract(BigInteger.ONE), 0);
    }

    static Type decimal(int precision, int scale) {
      BigInteger most = BigInteger.TEN.pow(precision).subtract(BigInteger.ONE);
      return new Type("DECIMAL(%d, %d)".formatted(precision, scale), most.negate(), most, scale);
    }

    boolean isWhole() {
      return !name.startsWith("DECIMAL");
    }

    /** Mostly near a limit, half of one, or zero. */
    BigDecimal draw(Random random) {
      BigInteger near =
          List.of(
                  least,
                  most,
                  most.shiftRight(1),
                  least.shiftRight(1),
                  most.sqrt(),
                  BigInteger.ZERO)
              .get(random.nextInt(6));
      return new BigDecimal(
          near.add(BigInteger.valueOf(random.nextInt(-1, 2))).max(least).min(most), scale);
    }

    String show(BigDecimal exact) {
      BigDecimal held = exact.setScale(scale, isWhole() ? RoundingMode.DOWN : RoundingMode.HALF_UP);
      BigInteger digits = held.unscaledValue();
      return digits.compareTo(least) < 0 || digits.compareTo(most) > 0
          ? STOPS
          : held.toPlainString();
    }
  }

  private static final List<Type> TYPES =
      List.of(
          Type.whole("TINYINT", 8),
          Type.whole("SMALLINT", 16),
          Type.whole("INT", 32),
          Type.whole("BIGINT", 64),
          Type.decimal(38, 0));

  record Sum(String sql, Type type, BinaryOperator<BigDecimal> exact) {}

  static List<Long> seeds() {
    return LongStream.range(0, Long.getLong("reprise.seeds", TYPES.size())).boxed().toList();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anExpressionIsExactOrStops(long seed) {
    var random = new Random(seed);
    Type type = TYPES.get((int) (seed % TYPES.size()));
    List<Sum> sums =
        new ArrayList<>(
            List.of(
                new Sum("a + b", type, BigDecimal::add),
                new Sum("a - b", type, BigDecimal::subtract),
                new Sum("a * b", type, BigDecimal::multiply),
                new Sum(
                    "a / b",
                    type.isWhole() ? type : Type.decimal(38, 6),
                    (a, b) -> a.divide(b, 60, RoundingMode.DOWN)),
                new Sum("MOD(a, b)", type, BigDecimal::remainder),
                new Sum("-a", type, (a, _) -> a.negate()),
                new Sum("ABS(a)", type, (a, _) -> a.abs()),
                new Sum("ROUND(a, -1)", type, (a, _) -> a.setScale(-1, RoundingMode.HALF_UP))));
    for (Type to : List.of(TYPES.get(0), TYPES.get(2), TYPES.get(3), Type.decimal(7, 2))) {
      sums.add(new Sum("CAST(a AS %s)".formatted(to.name), to, (a, _) -> a));
      sums.add(new Sum("TRY_CAST(a AS %s)".formatted(to.name), to, (a, _) -> a));
      sums.add(new Sum("CAST(CAST(a AS STRING) AS %s)".formatted(to.name), to, (a, _) -> a));
      sums.add(
          new Sum(
              "CAST(CAST(a AS DOUBLE) AS %s)".formatted(to.name),
              to,
              (a, _) -> new BigDecimal(a.doubleValue())));
    }
    SqlScript script =
        SqlScript.of(
            "CREATE TABLE t (n INT, a %s, b %1$s) %s; SELECT CASE n %s END FROM t"
                .formatted(
                    type.name,
                    in("csv"),
                    IntStream.range(0, sums.size())
                        .mapToObj(
                            i -> "WHEN %d THEN CAST(%s AS STRING)".formatted(i, sums.get(i).sql))
                        .collect(joining("\n"))));
    for (int i = 0; i < 10 * sums.size(); i++) {
      Sum sum = sums.get(i % sums.size());
      BigDecimal a = type.draw(random);
      BigDecimal b = type.draw(random);
      if (b.signum() != 0) {
        String expected = sum.type.show(sum.exact.apply(a, b));
        assertThat(run(script, "%d,%s,%s".formatted(i % sums.size(), a, b)))
            .as("%s of %s and %s", sum.sql, a, b)
            .containsExactly(
                expected.equals(STOPS) && sum.sql.startsWith("TRY") ? "null" : expected);
      }
    }
  }

  /** A window's parts may be out of range, and so may the sum beneath an average. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aTotalIsExactOrStops(long seed) {
    var random = new Random(seed);
    Type type = TYPES.get((int) (seed % TYPES.size()));
    String table =
        "CREATE TABLE t (v %s, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) %s; "
            .formatted(type.name, in("csv"));
    for (boolean average : List.of(false, true)) {
      String total = average ? "AVG(v)" : "SUM(v)";
      Type result = average && !type.isWhole() ? Type.decimal(38, 6) : type;
      Function<List<BigDecimal>, String> exact =
          values ->
              result.show(
                  sum(values)
                      .divide(new BigDecimal(average ? values.size() : 1), 60, RoundingMode.DOWN));
      SqlScript hopping =
          SqlScript.of(
              table
                  + "SELECT %s FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '4' SECOND)) GROUP BY window_start, window_end"
                      .formatted(total));
      SqlScript framed =
          SqlScript.of(
              table
                  + "SELECT %s OVER (ORDER BY ts ROWS BETWEEN 2 PRECEDING AND CURRENT ROW) FROM t"
                      .formatted(total));
      for (int i = 0; i < 25; i++) {
        List<BigDecimal> values = IntStream.range(0, 4).mapToObj(_ -> type.draw(random)).toList();
        String lines =
            IntStream.range(0, 4)
                .mapToObj(n -> values.get(n) + ",2027-01-01 00:00:0" + n)
                .collect(joining("\n"));
        assertThat(run(hopping, lines))
            .as("%s in windows of %s", total, values)
            .isEqualTo(
                unlessOneStops(List.of(values.subList(0, 2), values, values.subList(2, 4)), exact));
        assertThat(run(framed, lines))
            .as("%s in frames of %s", total, values)
            .isEqualTo(
                unlessOneStops(
                    IntStream.rangeClosed(1, 4)
                        .mapToObj(n -> values.subList(Math.max(0, n - 3), n))
                        .toList(),
                    exact));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSumMayBeOutOfRangeWithinAnUpdate(long seed) {
    var random = new Random(seed);
    Type type = TYPES.get((int) (seed % TYPES.size()));
    SqlScript script =
        SqlScript.of(
            "CREATE TABLE t (id INT, v %s) %s; SELECT SUM(v) FROM (SELECT id, LAST_VALUE(v) AS v FROM t GROUP BY id)"
                .formatted(type.name, in("csv")));
    for (int i = 0; i < 25; i++) {
      BigDecimal most = new BigDecimal(type.most);
      List<BigDecimal> rows = new ArrayList<>(List.of(most, most.negate(), most));
      List<String> lines = new ArrayList<>(List.of("0," + most, "1,-" + most, "2," + most));
      for (int n = 0; n < 3 && !type.show(sum(rows)).equals(STOPS); n++) {
        int id = random.nextInt(3);
        rows.set(id, type.draw(random));
        lines.add(id + "," + rows.get(id));
      }
      assertThat(run(script, String.join("\n", lines)))
          .as("%s", lines)
          .containsExactly(type.show(sum(rows)));
    }
  }

  @Test
  void soMayOneThatIsFittedToItsColumn() {
    SqlScript script =
        SqlScript.of(
            "CREATE TABLE t (id INT, v DECIMAL(3, 1)) %s; SELECT CAST(SUM(v) AS DECIMAL(3, 1)) FROM (SELECT id, LAST_VALUE(v) AS v FROM t GROUP BY id)"
                .formatted(in("csv")));
    assertThat(run(script, "1,90\n2,-90\n3,90\n2,-85.5")).containsExactly("94.5");
    assertThat(run(script, "1,90\n2,-90\n3,90\n2,-80")).containsExactly(STOPS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SUM(v * v) FILTER (WHERE v < 100) FROM t | 25
          MAX(CAST(n AS TINYINT)) FILTER (WHERE n < 100), AVG(CAST(v AS DECIMAL(2, 1))) FILTER (WHERE v < 4) FROM t | 4, 3.000000
          COUNT(DISTINCT n * n) FILTER (WHERE n < 4), COUNT(DISTINCT n * n) FILTER (WHERE n < 100) FROM t | 1, 2
          SUM(12 / (n - 3)) FILTER (WHERE n <> 3) FROM t | 12
          SUM(v * v) FILTER (WHERE v < 100) FROM t GROUP BY TUMBLE(ts, INTERVAL '1' HOUR) | 25
          SUM(v * v) FILTER (WHERE v < 100) FROM (SELECT ts, MAX(v) AS v FROM t GROUP BY ts) | 16
          SUM(v * v) FILTER (WHERE v < 100), MAX(v * v) FROM t | stops
          * FROM (SELECT SUM(v / 2) FILTER (WHERE v < 4) FROM t), (SELECT MAX(v / 2) FILTER (WHERE v < 4), SUM(v / 2) FROM t) | 1, 1, 50003
          """)
  void aRowThatAFilterLeavesOutStopsNothing(String query, String result) {
    SqlScript script =
        SqlScript.of(
            "CREATE TABLE t (v INT, n INT NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) %s; SELECT %s"
                .formatted(in("csv"), query));
    assertThat(
            run(
                script,
                """
                3,3,2027-01-01 00:00:00
                4,4,2027-01-01 00:00:00
                100000,100000,2027-01-01 00:00:01
                """))
        .containsExactly(result);
  }

  @Test
  void aSumThatHasOverflowedCanBeWidenedWithItsState() {
    String text = "CREATE TABLE t (v INT) %s; SELECT SUM(v) FROM t".formatted(in("csv"));
    try (var test = TestPipeline.of(SqlScript.of(text)).sendLines("t", "2000000000").run()) {
      test.keepState("result-group")
          .upgrade(SqlScript.of(text.replace("(v)", "(CAST(v AS BIGINT))")));
      assertThat(test.sendLines("t", "2000000000").lines("result"))
          .last()
          .isEqualTo("+I[4000000000]");
    }
  }

  @Test
  void theFirstPlanVersionStopsTooAndItsStateCarriesOn() {
    String text =
        "CREATE TABLE t (id INT, v BIGINT) %s; SELECT SUM(v) FROM (SELECT id, LAST_VALUE(v) AS v FROM t GROUP BY id)"
            .formatted(in("csv"));
    assertThat(run(SqlScript.of(text, 1), "1,1\n2," + Long.MAX_VALUE)).containsExactly(STOPS);
    assertThat(run(SqlScript.of(text.replace("SUM(v)", "v * 2"), 1), "1," + Long.MAX_VALUE))
        .containsExactly(STOPS);
    try (var test = TestPipeline.of(SqlScript.of(text, 1))) {
      test.sendLines("t", "1,5")
          .run()
          .upgrade(SqlScript.of("SET 'reprise.plan-version' = '2';" + text))
          .sendLines("t", "2,6");
      assertThat(ScriptCasesTest.folded(test.finish().lines("result"))).containsExactly("[11]");
    }
  }

  private static BigDecimal sum(List<BigDecimal> values) {
    return values.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static List<String> unlessOneStops(
      List<List<BigDecimal>> groups, Function<List<BigDecimal>, String> total) {
    List<String> totals = groups.stream().map(total).sorted().toList();
    return totals.contains(STOPS) ? List.of(STOPS) : totals;
  }

  private static String in(String format) {
    return "WITH ('connector' = 'filesystem', 'path' = 't', 'format' = '%s')".formatted(format);
  }

  private static List<String> run(SqlScript script, String lines) {
    try (var test = TestPipeline.of(script)) {
      return ScriptCasesTest.folded(test.sendLines("t", lines).finish().lines("result"))
          .map(it -> it.substring(1, it.length() - 1))
          .sorted()
          .toList();
    } catch (AssertionError e) {
      assertThat(e).cause().hasMessageMatching(".*(does not fit.*line|can't cast).*");
      return List.of(STOPS);
    }
  }
}
