package dev.reprise.sql.compile;

import dev.reprise.sql.plan.steps.PlanStep;
import java.util.List;
import java.util.SplittableRandom;

/** A seeded query with subqueries, over tables that have a unique id and the nullable x and y. */
final class RandomSubquery {
  private final SplittableRandom random;
  private int aliases;

  private RandomSubquery(long seed) {
    random = new SplittableRandom(seed);
  }

  static String of(long seed) {
    return new RandomSubquery(seed).query();
  }

  /** It has two columns, of which the first is unique and never NULL. */
  static String keyed(long seed) {
    return new RandomSubquery(seed).keyed();
  }

  private String keyed() {
    List<String> outer = List.of("o");
    String rows =
        random.nextBoolean()
            ? "SELECT o.id, o.x, %s AS v FROM %s o".formatted(scalar(outer, 0), table("a"))
            : "SELECT o.id, o.x, o.y AS v FROM %s o WHERE %s"
                .formatted(table("a"), test(outer, depth()));
    return pick(
            "SELECT id, v FROM (%s) q",
            "SELECT 100 - id, v FROM (%s) q",
            "SELECT COALESCE(x, -1), SUM(v) FROM (%s) q GROUP BY x",
            "SELECT CAST(COALESCE(v, -1) AS INT), COUNT(*) FROM (%s) q GROUP BY COALESCE(v, -1)",
            "SELECT MIN(id), COUNT(DISTINCT v) FROM (%s) q GROUP BY x",
            "SELECT CAST(n AS INT), v FROM (SELECT v, ROW_NUMBER() OVER (ORDER BY v DESC NULLS"
                + " LAST, id) AS n FROM (%s) q) r WHERE n <= 3")
        .formatted(rows);
  }

  private String query() {
    boolean joins = random.nextInt(4) == 0;
    List<String> outer = joins ? List.of("o", "p") : List.of("o");
    String from = table("a") + " o";
    if (joins) {
      from +=
          " %s JOIN %s p ON o.x = p.x"
              .formatted(pick("INNER", "LEFT", "RIGHT", "FULL"), table("b"));
    }
    int depth = depth();
    return switch (random.nextInt(14)) {
      case 0 -> "SELECT o.id, %s FROM %s".formatted(scalar(outer, depth), from);
      case 1 -> "SELECT o.id, %s FROM %s".formatted(test(outer, depth), from);
      case 2 ->
          "SELECT o.id, %s FROM %s WHERE %s".formatted(scalar(outer, 0), from, test(outer, 0));
      case 3 ->
          "SELECT o.id FROM %s WHERE %s %s %s"
              .formatted(from, test(outer, depth), pick("AND", "OR"), test(outer, 0));
      case 4 ->
          "SELECT o.id, l.v FROM %s %s JOIN LATERAL %s l ON TRUE"
              .formatted(from, pick("INNER", "LEFT"), values(outer, depth));
      case 5 ->
          "SELECT o.id, CASE WHEN %s THEN %s ELSE o.y END FROM %s"
              .formatted(test(outer, 0), scalar(outer, 0), from);
      case 6 ->
          "SELECT o.x, COUNT(*), MIN(o.y) FROM %s WHERE %s GROUP BY %s"
              .formatted(
                  from, test(outer, depth), pick("o.x", "o.x", "ROLLUP (o.x) HAVING COUNT(*) > 0"));
      case 7 -> grouped(from, depth);
      case 8 -> "SELECT o.x, SUM(%s) FROM %s GROUP BY o.x".formatted(scalar(outer, depth), from);
      case 9 ->
          "SELECT DISTINCT o.y FROM %s WHERE (%s) IS %s"
              .formatted(from, test(outer, depth), pick("NOT TRUE", "NOT FALSE", "NULL"));
      default -> "SELECT o.id FROM %s WHERE %s".formatted(from, test(outer, depth));
    };
  }

  private String grouped(String from, int depth) {
    String keys = pick("o.x, o.y", "o.y, o.x");
    String test = test(List.of("o"), depth).replace("o.id", "o.x");
    return random.nextBoolean()
        ? "SELECT o.x, o.y, COUNT(*) FROM %s GROUP BY %s HAVING %s".formatted(from, keys, test)
        : "SELECT o.x, COUNT(*), %s FROM %s GROUP BY %s".formatted(test, from, keys);
  }

  private int depth() {
    return random.nextInt(4) == 0 ? 1 : 0;
  }

  /** The table, or a query over it that has the same columns and a unique id. */
  private String table(String name) {
    return random.nextInt(4) > 0
        ? name
        : pick(
                "(SELECT COALESCE(x, 0) AS id, CAST(COUNT(y) AS INT) AS x, MAX(y) AS y FROM %s t"
                    + " GROUP BY COALESCE(x, 0))",
                "(SELECT id, x, y FROM (SELECT t.*, ROW_NUMBER() OVER (PARTITION BY x ORDER BY y"
                    + " NULLS FIRST, id) AS n FROM %s t) r WHERE n <= 2)",
                "(SELECT t.id, u.x, t.y FROM %s t LEFT JOIN c u ON u.id = t.x)",
                "(SELECT 2 * id AS id, x, y FROM %s t UNION ALL SELECT 2 * id + 1, y, x FROM c u)",
                "(SELECT id, COALESCE(x, 2) AS x, NULLIF(y, 1) AS y FROM %s t WHERE id <> 3)",
                "(SELECT * FROM %s t ORDER BY id DESC LIMIT 5)")
            .formatted(name);
  }

  private String test(List<String> outer, int depth) {
    String not = pick("", "NOT ");
    return switch (random.nextInt(8)) {
      case 0, 1 -> not + "EXISTS " + values(outer, depth);
      case 2, 3 -> column(outer) + " " + not + "IN " + values(outer, depth);
      case 4 ->
          "(%s, %s) %sIN %s"
              .formatted(column(outer), column(outer), not, select("#.x, #.y", "", outer, depth));
      case 5 ->
          "%s %s %s %s"
              .formatted(
                  column(outer),
                  pick("<", ">=", "=", "<>"),
                  pick("SOME", "ALL"),
                  values(outer, depth));
      default -> column(outer) + pick(" < ", " = ", " >= ") + scalar(outer, depth);
    };
  }

  private String scalar(List<String> outer, int depth) {
    return switch (random.nextInt(7)) {
      case 0 -> select("#.y AS v", " ORDER BY #.id DESC LIMIT 1", outer, depth);
      case 1 ->
          "(SELECT #.y AS v FROM %s # WHERE #.id = %s)"
              .formatted(table(pick("b", "c")), pick("2", column(outer), column(outer)))
              .replace("#", "s" + aliases++);
      default ->
          select(
              pick(
                      "COUNT(*)",
                      "COUNT(#.y) + 1",
                      "COUNT(DISTINCT #.x)",
                      "MAX(#.y)",
                      "SUM(#.x)",
                      "COALESCE(MIN(#.y), 2)")
                  + " AS v",
              "",
              outer,
              depth);
    };
  }

  private String values(List<String> outer, int depth) {
    return switch (random.nextInt(12)) {
      case 0, 1 -> scalar(outer, depth);
      case 2 -> select("MAX(#.y) AS v", " GROUP BY #.x", outer, depth);
      case 3 -> select("#.y AS v", " GROUP BY #.y HAVING COUNT(*) > 1", outer, depth);
      case 4 ->
          "(%s %s %s)"
              .formatted(
                  select("#.x AS v", "", outer, 0),
                  pick("UNION", "UNION ALL", "EXCEPT", "INTERSECT"),
                  select("#.y AS v", "", outer, 0));
      default -> select(pick("#.x", "#.y", "#.id") + " AS v", "", outer, depth);
    };
  }

  /** In the list and the end, # stands for the subquery's own table. */
  private String select(String list, String end, List<String> outer, int depth) {
    String own = "s" + aliases++;
    String where = term(own, outer);
    if (random.nextInt(3) == 0) {
      where = "(" + where + pick(" AND ", " AND ", " OR ") + term(own, outer) + ")";
    }
    if (depth > 0) {
      where += " AND " + test(PlanStep.concat(outer, List.of(own)), depth - 1);
    }
    return "(SELECT %s FROM %s # WHERE %s%s)"
        .formatted(list, table(pick("a", "b", "b", "b", "c", "c", "c", "nothing")), where, end)
        .replace("#", own);
  }

  private String term(String own, List<String> outer) {
    String column = column(List.of(own));
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> column + pick(" > 1", " < 3", " > 100");
      case 3 -> column(outer) + pick(" > 1", " IS NULL");
      case 4 ->
          column + pick(" IS NOT DISTINCT FROM %s", " = COALESCE(%s, 1)").formatted(column(outer));
      case 5, 6 -> column + pick(" < ", " >= ", " <> ", " = 1 + ", " + 1 = ") + column(outer);
      default -> column + " = " + column(outer);
    };
  }

  private String column(List<String> tables) {
    return tables.get(random.nextInt(tables.size())) + pick(".x", ".x", ".y", ".y", ".id");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
