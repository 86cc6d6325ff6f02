package dev.reprise.sql.compile;

import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Pattern;

/**
 * A seeded query, and one that asks PostgreSQL the same. It has subqueries, or else gives a keyed
 * output a row for each window or lookup. Some of its tables are read through hints.
 *
 * @param keyed whether only the last row counts of those with one value in the first column
 */
record RandomPlan(
    String query, String forPostgres, boolean keyed, Map<String, RandomTable> tables) {
  static RandomPlan of(long seed) {
    var random = new SplittableRandom(seed).split();
    if (seed % 10 == 0) {
      return random.nextInt(3) == 0 ? lookup(random) : windows(random);
    }
    boolean keyed = seed % 10 < 4;
    String query = keyed ? RandomSubquery.keyed(seed) : RandomSubquery.of(seed);
    String hinted =
        Pattern.compile("(?<=FROM |JOIN )[abc]\\b")
            .matcher(query)
            .replaceAll(table ->
                switch (random.nextInt(5)) {
                  case 2 -> "keyed /*+ OPTIONS('path' = '%s-keyed') */".formatted(table.group());
                  case 0 -> hinted(table.group());
                  case 1 ->
                      "a /*+ OPTIONS('path' = '%s-changes', 'format' = 'debezium-json') */"
                          .formatted(table.group());
                  default -> table.group();
                });
    return new RandomPlan(hinted, query, keyed, tables(random));
  }

  private static Map<String, RandomTable> tables(SplittableRandom random) {
    return Map.of(
        "a", RandomTable.of(random, 24),
        "b", RandomTable.of(random, 16),
        "c", RandomTable.of(random, 8),
        "nothing", RandomTable.of());
  }

  /** The text of a folder, which is named for a table and the form that it has there. */
  String linesIn(String folder) {
    RandomTable table = Objects.requireNonNull(tables.get(folder.replaceFirst("-.*", "")));
    return folder.endsWith("-changes")
        ? table.changes()
        : folder.endsWith("-keyed") ? table.changesByKey() : table.json();
  }

  @Override
  public String toString() {
    return query;
  }

  private static String hinted(String table) {
    return "a /*+ OPTIONS('path' = '" + table + "') */";
  }

  /** A row's time is its id, in seconds. */
  private static RandomPlan windows(SplittableRandom random) {
    int size = random.nextInt(1, 4);
    String total = pick(random, "COUNT(*)", "COUNT(DISTINCT y)", "SUM(DISTINCT y)", "MAX(y)");
    String where = " WHERE " + pick(random, "TRUE", "y < 3", "y IS DISTINCT FROM 2");
    String other = pick(random, "b", "c", "nothing");
    String window =
        pick(
            random,
            "TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '%d' SECOND)",
            "CUMULATE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%d' SECOND)",
            "HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '6' SECOND)");
    String timed = "SELECT * FROM timed /*+ OPTIONS('path' = '" + other + "') */";
    return new RandomPlan(
        "WITH t AS (SELECT * FROM timed UNION ALL %s) SELECT COALESCE(x, 0), %s FROM %s%s GROUP BY COALESCE(x, 0), window_start, window_end"
            .formatted(timed, total, window.formatted(size), where),
        "SELECT DISTINCT ON (x) COALESCE(x, 0), %s FROM (TABLE a UNION ALL TABLE %s) t%s GROUP BY x, id / %d ORDER BY x, id / %4$d DESC"
            .formatted(total, other, where, size),
        true,
        tables(random));
  }

  private static RandomPlan lookup(SplittableRandom random) {
    String join =
        "COALESCE(o.x, 0), t.%s FROM timed o %s JOIN %s"
            .formatted(
                pick(random, "x", "y", "id"),
                pick(random, "INNER", "LEFT"),
                pick(random, "a", "b", "c"));
    String on =
        " t ON t.id = "
            + pick(random, "o.y", "o.id", "o.id - o.y")
            + pick(random, "", " AND t.x > 1");
    return new RandomPlan(
        "SELECT " + join + " FOR SYSTEM_TIME AS OF o.seen AS" + on,
        "SELECT DISTINCT ON (o.x) " + join.replace("timed", "a") + on + " ORDER BY o.x, o.id DESC",
        true,
        tables(random));
  }

  private static String pick(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
