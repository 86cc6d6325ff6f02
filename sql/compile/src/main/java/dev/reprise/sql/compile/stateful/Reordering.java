package dev.reprise.sql.compile.stateful;

import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.WindowSpec;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * Some operators divide one key's rows among tasks. This adds what puts them back in order, if a
 * later step or an output needs that.
 */
record Reordering(Translation t) {
  /**
   * Orders the results of an operator that divides rows by their window too.
   *
   * @param keys the results' columns that it divides them by
   */
  RowFlow ofWindows(RowFlow results, List<Integer> keys) {
    if (t.orderedKeys().stream()
        .allMatch(key -> key.stream().anyMatch(it -> tellsWindow(results, it)))) {
      return results;
    }
    // The columns go by number, so that an upgrade may rename them while rows wait.
    RowClass row = results.row();
    RowClass held =
        t.source()
            .record(
                Rex.range(0, row.fields().size()).stream()
                    .map(it -> new Field("column" + it, row.fields().get(it).type()))
                    .toList(),
                false);
    String copy = "%s.map(%s, r -> %s)";
    RowFlow copies =
        t.flow(held, copy.formatted(results, held.token(), held.create(row.values("r"))));
    List<Integer> own = keys.stream().filter(it -> !results.isOfWindow(it)).distinct().toList();
    String ordered =
        "InKeyOrder.byTime(%s, %s, %s)"
            .formatted(
                RowKey.keyBy(copies, own),
                t.orderingOperator(
                    "order",
                    "put each key's windows in order",
                    "the results that are ahead of the watermark"),
                held.token());
    return t.flow(row, copy.formatted(ordered, row.token(), row.create(held.values("r"))))
        .withRoles(results.roles(), results.window());
  }

  private static boolean tellsWindow(RowFlow flow, int column) {
    boolean startsDiffer =
        flow.window() != null && flow.window().kind() != WindowSpec.Kind.CUMULATE;
    return flow.isOfWindow(column) && (startsDiffer || !flow.has(column, TimeRole.WINDOW_START));
  }

  /** The code of a lookup in a table that the operator of this name keeps. */
  String lookup(JoinSides sides, JoinRelType type, ResultRow result, String name) {
    List<Integer> key =
        Rex.range(0, sides.split()).stream()
            .filter(column -> t.orderedKeys().stream().allMatch(it -> it.contains(column)))
            .toList();
    if (key.containsAll(
        Rex.used(sides.equalities().stream().map(JoinSides.Equality::left).toList()))) {
      return "TemporalJoins.lookup(%s)".formatted(arguments(sides, type, result, name));
    }
    var numbered = new JoinSides(t, numbered(sides.left(), key), sides.right(), sides.condition());
    String labelled =
        t.source()
            .member(
                "Numbered",
                "public record #(@Nullable Long number, @Nullable Long watermark, @Nullable %s row, boolean last) implements InKeyOrder.Result<%1$s> {}"
                    .formatted(result.type().name()));
    return "InKeyOrder.byNumber(TemporalJoins.numberedLookup(%1$s, %2$s.class, (a, row, last) -> new %2$s(a.%3$snumber(), a.%3$swatermark(), row, last)), %4$s, %2$s.class, %5$s)"
        .formatted(
            arguments(numbered, type, result, name),
            labelled,
            Scripted.OPTIONAL_FIELD,
            t.orderingOperator(
                "order",
                "put the results in the order of their rows",
                "the results that came early"),
            result.token());
  }

  private static String arguments(
      JoinSides sides, JoinRelType type, ResultRow result, String name) {
    return String.join(
        ", ",
        sides.keyed(sides.equalities(), true),
        sides.keyed(sides.equalities(), false),
        name,
        sides.rule(type, result));
  }

  /** The same columns, in records that have two more fields. */
  private RowFlow numbered(RowFlow flow, List<Integer> key) {
    RowClass row = flow.row();
    List<String> added = List.of("number", "watermark");
    RelDataType type = SqlTypes.nullable(SqlTypes.of(SqlTypeName.BIGINT));
    List<Field> fields =
        added.stream().map(it -> new Field(Scripted.OPTIONAL_FIELD + it, type)).toList();
    RowClass wider = t.source().record(PlanStep.concat(row.fields(), fields), row.weighted());
    return t.flow(
        new RowClass(t.source(), wider.name(), row.fields(), row.accessors(), row.weighted()),
        "InKeyOrder.numbered(%s, r -> %s, %s, %s, (r, number, watermark) -> %s)"
            .formatted(
                flow,
                OrderCode.hash(
                    key.stream()
                        .map(it -> RowKey.shortened(t.source(), row.get("r", it)))
                        .toList()),
                t.orderingOperator("number", "number the rows that are looked up", "some counts"),
                wider.token(),
                wider.create(PlanStep.concat(row.values("r"), added), row.weight("r"))));
  }
}
