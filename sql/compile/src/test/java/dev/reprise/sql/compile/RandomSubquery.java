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

  private String query() {
    boolean joins = random.nextInt(4) == 0;
    List<String> outer = joins ? List.of("o", "p") : List.of("o");
    String from =
        joins ? "a o %s JOIN b p ON o.x = p.x".formatted(pick("INNER", "LEFT", "FULL")) : "a o";
    int depth = random.nextInt(4) == 0 ? 1 : 0;
    return switch (random.nextInt(8)) {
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
      default -> "SELECT o.id FROM %s WHERE %s".formatted(from, test(outer, depth));
    };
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
              .formatted(column(outer), pick("<", ">="), pick("SOME", "ALL"), values(outer, depth));
      default -> column(outer) + pick(" < ", " = ", " >= ") + scalar(outer, depth);
    };
  }

  private String scalar(List<String> outer, int depth) {
    return random.nextInt(6) == 0
        ? select("#.y AS v", " ORDER BY #.id DESC LIMIT 1", outer, depth)
        : select(
            pick("COUNT(*)", "COUNT(#.y) + 1", "MAX(#.y)", "SUM(#.x)", "COALESCE(MIN(#.y), 2)")
                + " AS v",
            "",
            outer,
            depth);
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
        .formatted(list, pick("a", "b", "b", "c", "c", "nothing"), where, end)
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
