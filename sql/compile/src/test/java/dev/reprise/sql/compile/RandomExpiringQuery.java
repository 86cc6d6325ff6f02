package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A seeded query whose answer does not depend on the order of its rows, or on how often one comes.
 * Each of its views has the columns k and n, with small values.
 */
final class RandomExpiringQuery {
  static final int LIFETIME_SECONDS = 16;

  /** A query, and its script with and without a lifetime. */
  record Compiled(String query, SqlScript expiring, SqlScript lasting) {}

  /** The table t only appends, u has upserts, and c has changes. */
  private static final String TABLES =
      """
      CREATE TABLE t (k INT, n INT, p AS PROCTIME()) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
      CREATE TABLE u (k INT PRIMARY KEY NOT ENFORCED, n INT) WITH ('connector' = 'upsert-kafka', 'topic' = 'u', 'properties.bootstrap.servers' = 'broker.invalid:1', 'key.format' = 'json', 'value.format' = 'json');
      CREATE TABLE c (k INT PRIMARY KEY NOT ENFORCED, n INT) WITH ('connector' = 'filesystem', 'path' = 'c', 'format' = 'debezium-json');
      """;

  private static final List<String> LEAVES =
      List.of(
          "SELECT DISTINCT k, n FROM t",
          "SELECT DISTINCT k, n FROM t WHERE n > 0",
          "SELECT DISTINCT n AS k, NULLIF(k, 1) AS n FROM t",
          "SELECT k, MAX(n) AS n FROM t GROUP BY k",
          "SELECT k, n FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY n DESC) = 1",
          "SELECT k, n FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY k, n ORDER BY p DESC) = 1",
          "SELECT k, n FROM u",
          "SELECT k, n FROM c");

  private static final List<String> STEPS =
      List.of(
          "SELECT DISTINCT k, MOD(n, 2) AS n FROM %s",
          "SELECT n AS k, MOD(k, 2) AS n FROM %s WHERE k <> n",
          "SELECT k, CAST(MOD(COUNT(*), 4) AS INT) AS n FROM %s GROUP BY k",
          "SELECT n AS k, MIN(k) AS n FROM %s GROUP BY n",
          "SELECT k, n FROM %s QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY n) = 1",
          "SELECT k, n FROM %s QUALIFY ROW_NUMBER() OVER (PARTITION BY n ORDER BY k DESC) <= 2",
          "SELECT k, CAST(r AS INT) AS n FROM (SELECT k, ROW_NUMBER() OVER (ORDER BY n, k) AS r"
              + " FROM %s) WHERE r <= 3",
          "SELECT k, m AS n FROM %s CROSS JOIN UNNEST(ARRAY[n, 1]) AS e (m)",
          "SELECT k, n FROM %s UNION ALL SELECT k, n FROM %s",
          "SELECT a.k, b.n FROM %s a JOIN %s b ON a.n = b.k",
          "SELECT a.k, b.k AS n FROM %s a JOIN %s b ON a.n = b.k AND a.k <> b.n",
          "SELECT b.k, a.n FROM %s a JOIN %s b ON a.k = b.k",
          "SELECT a.k, b.n FROM %s a LEFT JOIN %s b ON a.n = b.k AND b.n > a.k",
          "SELECT b.n AS k, a.n FROM %s a FULL JOIN %s b ON a.k = b.n",
          "SELECT k, n FROM %s WHERE n IN (SELECT k FROM %s)",
          "SELECT k, n FROM %s a WHERE EXISTS (SELECT 1 FROM %s b WHERE b.k = a.n AND b.n > a.k)",
          "SELECT k, n FROM %s a WHERE NOT EXISTS (SELECT 1 FROM %s b WHERE b.k = a.n AND b.n = 3)",
          "SELECT k, (SELECT MAX(n) FROM %s b WHERE b.k = a.n) AS n FROM %s a");

  private static final String LIFETIME =
      "SET 'table.exec.state.ttl' = '" + LIFETIME_SECONDS + " s';";

  private final Random random;
  private final List<String> views = new ArrayList<>();

  private RandomExpiringQuery(Random random) {
    this.random = random;
  }

  /** Draws until it has a query that is supported, since not every subquery is. */
  static Compiled of(long seed) {
    var random = new Random(seed * 7919);
    while (true) {
      var drawn = new RandomExpiringQuery(random);
      String last = drawn.view(2 + random.nextInt(2));
      String query = String.join("", drawn.views) + "SELECT k, n FROM " + last;
      try {
        SqlScript lasting = SqlScript.of(TABLES + query);
        return new Compiled(query, SqlScript.of(LIFETIME + TABLES + query), lasting);
      } catch (SqlRefused e) {
        assertThat(e).hasMessageContaining("this subquery is not supported");
      }
    }
  }

  /** A query in which each row takes one path, so that one task has its results in one order. */
  static String chain(long seed) {
    var random = new Random(seed * 7919);
    List<String> steps = STEPS.stream().filter(it -> it.split("%s", -1).length == 2).toList();
    String query =
        seed % 4 == 0
            ? "SELECT k, n FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY p) = 1"
            : LEAVES.get(random.nextInt(LEAVES.size() - 1));
    if (seed % 2 == 1 && !query.endsWith("FROM u")) {
      String join = random.nextBoolean() ? "JOIN" : "FULL JOIN";
      String left = random.nextBoolean() ? "t" : "(" + query + ")";
      query = "SELECT a.k, u.n FROM %s a %s u ON a.n = u.k".formatted(left, join);
    }
    for (long i = seed % 3; i > 0; i--) {
      query = steps.get(random.nextInt(steps.size())).formatted("(" + query + ")");
    }
    return query;
  }

  /** A query with a lifetime, by the rules of a plan version. */
  static SqlScript expiring(String query, int planVersion) {
    return SqlScript.of(
        "SET 'reprise.plan-version' = '" + planVersion + "';" + LIFETIME + TABLES + query);
  }

  private String view(int depth) {
    String query =
        depth == 0
            ? pick(LEAVES.subList(0, random.nextBoolean() ? 3 : LEAVES.size()))
            : pick(STEPS).replaceFirst("%s", view(depth - 1));
    if (query.contains("%s")) {
      query = query.formatted(view(random.nextInt(depth)));
    }
    views.add("CREATE VIEW v%d AS %s;\n".formatted(views.size(), query));
    return "v" + (views.size() - 1);
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
