package dev.reprise.sql.plan.steps;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.apache.calcite.rex.RexNode;

/**
 * Says what one step does, with its input's columns called whatever the caller likes. Upgrades
 * compare this text with what earlier releases gave, so its form is fixed.
 */
public record StepText(IntFunction<String> column) {
  private static final Pattern CAST_OF_LITERAL =
      Pattern.compile(
          "\\bCAST\\((-?\\d+|'[^']*') AS (?:STRING|BIGINT|DOUBLE|DECIMAL\\([^)]*\\))\\)");

  /** For people. A column goes by its name, or by its expression if the step before computes it. */
  public static String named(PlanStep step) {
    List<String> names = new ArrayList<>();
    for (PlanStep input : step.inputs()) {
      String side = step.inputs().size() == 1 ? "" : names.isEmpty() ? "left." : "right.";
      List<String> beneath =
          Calcs.names(input instanceof PlanStep.Calc calc ? calc.input() : input);
      for (RexNode value :
          input instanceof PlanStep.Calc calc ? calc.values() : Rex.columns(input.fields())) {
        names.add(Rex.text(value, it -> side + beneath.get(it)));
      }
    }
    return CAST_OF_LITERAL.matcher(new StepText(names::get).of(step)).replaceAll("$1");
  }

  public String of(PlanStep step) {
    return switch (step) {
      case PlanStep.Scan it ->
          "read " + it.table().name() + " (" + String.join(", ", Calcs.names(it)) + ")";
      case PlanStep.Values it ->
          it.rows().stream().map(this::values).collect(joining("), (", "values (", ")"));
      case PlanStep.Normalize it -> "latest row" + clause("of each", it.key());
      case PlanStep.Calc it ->
          "select "
              + values(it.values())
              + (it.condition().isAlwaysTrue() ? "" : " where " + text(it.condition()));
      case PlanStep.Shared _ -> "shared";
      case PlanStep.Union _ -> "union all";
      case PlanStep.Unnest it ->
          (it.outer() ? "outer unnest " : "unnest ")
              + text(it.collection())
              + (it.ordinality() ? " with ordinality" : "");
      case PlanStep.Window it ->
          window(it.window(), it.time()) + clause("partition by", it.partition());
      case PlanStep.Aggregate it -> "aggregate" + calls(it.calls()) + clause("group by", it.keys());
      case PlanStep.WindowAggregate it ->
          "aggregate"
              + calls(it.calls())
              + clause("group by", it.keys())
              + " in "
              + window(it.window(), it.time());
      case PlanStep.Rank it ->
          (it.rankName() == null ? "rows " : "numbered rows ")
              + it.first()
              + " to "
              + it.last()
              + clause("partition by", it.partition())
              + order(it.order());
      case PlanStep.Over it ->
          "aggregate"
              + calls(it.calls())
              + " over"
              + clause("partition by", it.partition())
              + order(it.order())
              + (it.rows() ? " rows " : " range ")
              + (it.preceding() == null ? "unbounded" : it.preceding() + (it.rows() ? "" : " ms"))
              + " preceding";
      case PlanStep.Join it -> it.type().lowerName + " join on " + text(it.condition());
      case PlanStep.TemporalJoin it ->
          it.type().lowerName
              + " join as of "
              + column.apply(it.time())
              + " on "
              + text(it.condition());
    };
  }

  public String call(PlanStep.Call call) {
    return call.function()
        + "("
        + (call.distinct() ? "DISTINCT " : "")
        + (call.arguments().isEmpty() ? "*" : values(call.arguments()))
        + ")"
        + (call.ignoreNulls() ? " IGNORE NULLS" : "")
        + (call.filter() < 0 ? "" : " FILTER " + column.apply(call.filter()));
  }

  private String calls(List<PlanStep.Call> calls) {
    return calls.stream().map(it -> " " + call(it)).collect(joining(","));
  }

  private String window(WindowSpec window, int time) {
    return window.kind()
        + "("
        + column.apply(time)
        + ", "
        + window.sizeMillis()
        + " ms"
        + (window.slideMillis() == window.sizeMillis()
            ? ""
            : ", every " + window.slideMillis() + " ms")
        + (window.offsetMillis() == 0 ? "" : ", offset " + window.offsetMillis() + " ms")
        + (window.legacy() ? ", as a group)" : ")");
  }

  private String order(List<PlanStep.Order> order) {
    return order.isEmpty()
        ? ""
        : order.stream()
            .map(it ->
                column.apply(it.column())
                    + (it.descending() ? " DESC" : "")
                    + (it.nullsLast() == it.descending()
                        ? ""
                        : it.nullsLast() ? " NULLS LAST" : " NULLS FIRST"))
            .collect(joining(", ", " order by ", ""));
  }

  private String clause(String words, List<Integer> columns) {
    return columns.isEmpty()
        ? ""
        : columns.stream().map(column::apply).collect(joining(", ", " " + words + " ", ""));
  }

  private String values(List<RexNode> values) {
    return values.stream().map(this::text).collect(joining(", "));
  }

  private String text(RexNode node) {
    return Rex.text(node, column);
  }
}
