package dev.reprise.sql.compile.stateful;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.DatedCode;
import dev.reprise.sql.compile.flow.OrderNeed;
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
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * Some operators divide one key's rows among tasks. This adds what puts them back in order, if a
 * later step or an output needs that.
 */
public record Reordering(Translation t) {
  /**
   * Orders the results of an operator that divides rows by their window too.
   *
   * @param keys the results' columns that it divides them by
   */
  RowFlow ofWindows(RowFlow results, List<Integer> keys) {
    List<Integer> own = keys.stream().filter(it -> !results.isOfWindow(it)).distinct().toList();
    return ofTimers(
        needed(it -> !tellsWindow(results, it)).isEmpty()
            ? results
            : byTime(results, own, "put each key's windows in order"),
        own);
  }

  /**
   * Orders the results that an operator's timers give.
   *
   * @param keys the results' columns for whose values they are in order already
   */
  RowFlow ofTimers(RowFlow results, List<Integer> keys) {
    return ofTimers(results, key -> key.containsAll(keys));
  }

  RowFlow ofTimers(RowFlow results, Predicate<Set<Integer>> isInOrder) {
    List<Set<Integer>> needed =
        needed(it -> it.kind() != OrderNeed.Kind.SLIGHT && !tellsWindow(results, it));
    return !keepsAll() || needed.stream().allMatch(isInOrder)
        ? results
        : byTime(
            results,
            common(Rex.range(0, results.row().fields().size()), needed),
            "put the results in the order of their times");
  }

  private boolean keepsAll() {
    return t.settings().follows(PlanRule.ORDER_SURVIVES_SHUFFLES);
  }

  private List<Set<Integer>> needed(Predicate<OrderNeed> counts) {
    return t.orderNeeds().stream().filter(counts).map(OrderNeed::columns).toList();
  }

  /** Those of the columns that are in every key. */
  private static List<Integer> common(List<Integer> columns, List<Set<Integer>> keys) {
    return columns.stream().filter(it -> keys.stream().allMatch(key -> key.contains(it))).toList();
  }

  private RowFlow byTime(RowFlow results, List<Integer> key, String work) {
    // The columns go by number, so that an upgrade may rename them while rows wait.
    RowClass row = results.row();
    RowClass held =
        t.source()
            .record(
                Rex.range(0, row.fields().size()).stream()
                    .map(it -> new Field("column" + it, row.fields().get(it).type()))
                    .toList(),
                false);
    RowFlow copies = copied(results, results.variable(), held);
    String ordered =
        "InKeyOrder.byTime(%s, %s, %s)"
            .formatted(
                RowKey.keyBy(copies, key),
                t.orderingOperator("order", work, "the results that are ahead of the watermark"),
                DatedCode.token(held, results.dated()));
    return copied(copies, ordered, row).withRoles(results.roles(), results.window());
  }

  /** {@code code} gives records like those of {@code from}. */
  private RowFlow copied(RowFlow from, String code, RowClass to) {
    boolean dated = from.dated();
    String copy = DatedCode.derived(to, dated, from.row().values("r"), from);
    return t.flow(to, "%s.map(%s, r -> %s)".formatted(code, DatedCode.token(to, dated), copy))
        .asDated(dated);
  }

  private static boolean tellsWindow(RowFlow flow, OrderNeed need) {
    return need.columns().stream().anyMatch(it -> tellsWindow(flow, it));
  }

  private static boolean tellsWindow(RowFlow flow, int column) {
    boolean startsDiffer =
        flow.window() != null && flow.window().kind() != WindowSpec.Kind.CUMULATE;
    return flow.isOfWindow(column) && (startsDiffer || !flow.has(column, TimeRole.WINDOW_START));
  }

  /**
   * The input for an operator that has been named, and that gives results as its rows come. The
   * flow may be good for nothing but its {@code keyBy}.
   *
   * @param key the input's columns by which the operator divides rows
   * @param shown the same columns in its results
   * @param results the Java type of those
   */
  public RowFlow inTurn(
      RowFlow input, List<Integer> key, List<Integer> shown, String results, boolean updates) {
    List<Set<Integer>> needed = needed(it -> keepsAll() && it.needsNumbers(updates));
    List<Integer> common = common(shown, needed);
    if (common.equals(shown)) {
      return input;
    }
    // The operator's own keys must stay in order too, so only parts of those may divide the rows.
    List<Integer> dividing = common.stream().map(shown::indexOf).map(key::get).toList();
    String turn = turn(input, input, hash(input, "n.row()", dividing), results);
    return standingFor(input, turn + ".of");
  }

  /** As {@link #inTurn}, for both sides of a join. */
  JoinSides inTurn(JoinSides sides, String results, boolean updates) {
    List<Set<Integer>> needed =
        needed(it -> keepsAll() && it.needsNumbers(updates)).stream()
            .map(sides::withEquals)
            .toList();
    if (needed.stream().allMatch(it -> sides.dividesOnlyBy(sides.equalities(), it))) {
      return sides;
    }
    int split = sides.split();
    // A retraction and its row may be caused by either side, so updates need one sequence.
    List<Integer> common =
        updates
            ? List.of()
            : common(Rex.range(0, split + sides.right().row().fields().size()), needed);
    String hash =
        "n.row() != null ? %s : %s"
            .formatted(
                hash(sides.left(), "n.row()", common.stream().filter(it -> it < split).toList()),
                hash(
                    sides.right(),
                    "n.right()",
                    common.stream().filter(it -> it >= split).map(it -> it - split).toList()));
    String turn = turn(sides.left(), sides.right(), hash, results);
    return new JoinSides(
        t,
        standingFor(sides.left(), turn + ".of"),
        standingFor(sides.right(), turn + ".ofRight"),
        sides.condition());
  }

  /** The variable of an {@code InTurn}. */
  private String turn(RowFlow left, RowFlow right, String hash, String results) {
    String a = DatedCode.type(left.row(), left.dated());
    String b = DatedCode.type(right.row(), right.dated());
    String ticket =
        t.source()
            .member(
                "Ticket",
                "public record #(long number, long watermark, @Nullable %s row, @Nullable %s right) implements InTurn.Ticket<%1$s, %2$s> {}"
                    .formatted(a, b));
    return t.local(
        "new InTurn<%s, %s, %s, %s, %s>(%s, %3$s.class, %3$s::new, n -> %s, %s, %5$s.class, %5$s::new)"
            .formatted(
                a,
                b,
                ticket,
                results,
                labelled(results),
                t.orderingOperator("number", "number the rows", "some counts"),
                hash,
                sortingOperator()));
  }

  /** Results that have waited take the engine's time of the one that they waited for. */
  private RowFlow standingFor(RowFlow flow, String method) {
    Map<Integer, TimeRole> roles = new TreeMap<>(flow.roles());
    roles.replaceAll((_, role) -> role.behind(role.delayMillis(), false));
    return new RowFlow(
        method + "(" + flow + ")", flow.row(), roles, flow.window(), flow.upserts(), flow.dated());
  }

  private String hash(RowFlow flow, String row, List<Integer> columns) {
    return OrderCode.hash(
        columns.stream().map(it -> RowKey.shortened(t.source(), flow.row().get(row, it))).toList());
  }

  private String labelled(String results) {
    return t.source()
        .member(
            "Numbered",
            "public record #(@Nullable Long number, @Nullable Long watermark, @Nullable %s row, boolean last) implements InKeyOrder.Result<%1$s> {}"
                .formatted(results));
  }

  private String sortingOperator() {
    return t.orderingOperator(
        "order", "put the results in the order of their rows", "the results that came early");
  }

  /** The code of a lookup in a table that the operator of this name keeps. */
  String lookup(JoinSides sides, JoinRelType type, ResultRow result, String name) {
    List<Integer> key = common(Rex.range(0, sides.split()), needed(_ -> true));
    if (key.containsAll(
        Rex.used(sides.equalities().stream().map(JoinSides.Equality::left).toList()))) {
      return "TemporalJoins.lookup(%s)".formatted(arguments(sides, type, result, name));
    }
    var numbered = new JoinSides(t, numbered(sides.left(), key), sides.right(), sides.condition());
    return "InKeyOrder.byNumber(TemporalJoins.numberedLookup(%1$s, %2$s.class, (a, row, last) -> new %2$s(a.%3$snumber(), a.%3$swatermark(), row, last)), %4$s, %2$s.class, %5$s)"
        .formatted(
            arguments(numbered, type, result, name),
            labelled(result.type().name()),
            Scripted.OPTIONAL_FIELD,
            sortingOperator(),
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
                hash(flow, "r", key),
                t.orderingOperator("number", "number the rows that are looked up", "some counts"),
                wider.token(),
                wider.create(PlanStep.concat(row.values("r"), added), row.weight("r"))));
  }
}
