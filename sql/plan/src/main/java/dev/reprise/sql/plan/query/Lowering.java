package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.EmptyTotals;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.Origin;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.Step;
import dev.reprise.sql.plan.steps.WindowGrouping;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Uncollect;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalCorrelate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;

/** Turns Calcite's plan into steps, and refuses what has none. */
final class Lowering {
  private Lowering() {}

  /** {@code outer} is the origin of a node that knows none of its own. */
  static Step of(RelNode node, Origin outer) {
    Origin origin = Objects.requireNonNullElse(OriginHints.read(node), outer);
    return switch (node) {
      case StepRel it -> it.rows.get();
      case WindowRel it ->
          new Step.Window(it.origin, of(it.getInput(), origin), it.spec, it.time, it.partition);
      case LogicalValues it ->
          new Step.Values(
              origin,
              Field.of(it.getRowType()),
              it.getTuples().stream().map(List::<RexNode>copyOf).toList());
      case LogicalFilter it ->
          Calcs.filter(origin, of(it.getInput(), origin), plain(it.getCondition(), origin));
      case LogicalProject it ->
          OverLowering.project(
              origin,
              of(it.getInput(), origin),
              it.getProjects().stream().map(value -> plain(value, origin)).toList(),
              it.getRowType().getFieldNames());
      case LogicalUnion it -> union(it, origin);
      case LogicalAggregate it -> aggregate(it, origin);
      case LogicalJoin it -> EmptyTotals.keptIn(new Step.Join(
              new Origin(Place.of(it.getCondition()).orElse(origin.place()), origin.owner()),
              of(it.getLeft(), origin),
              of(it.getRight(), origin),
              it.getJoinType(), plain(it.getCondition(), origin)));
      case LogicalCorrelate it -> new LateralLowering(it, of(it.getLeft(), origin), origin).lower();
      case LogicalSort it -> limit(it, origin);
      case Uncollect it when it.getInput() instanceof LogicalProject _ ->
          LateralLowering.alone(it, of(it.getInput(), origin), origin);
      case SetOp it -> throw SqlRefused.unsupported(origin.place(), it.kind.sql);
      default ->
          throw SqlRefused.unsupported(
              origin.place(),
              node.getRelTypeName().replace("Logical", "").toUpperCase(Locale.ROOT));
    };
  }

  /** Spells out Calcite's ranges, and refuses the subqueries that no rule has made joins of. */
  static RexNode plain(RexNode node, Origin origin) {
    if (Rex.parts(node)
        .anyMatch(it -> it instanceof RexSubQuery || it instanceof RexCorrelVariable)) {
      throw correlated(origin);
    }
    return RexUtil.expandSearch(SqlTypes.REX, null, node);
  }

  static SqlRefused correlated(Origin origin) {
    return new SqlRefused(
        origin.place(),
        "a subquery in ON, or one that refers to the query around it, is not supported; write it as"
            + " a join");
  }

  private static Step union(LogicalUnion union, Origin origin) {
    List<Field> fields = Field.of(union.getRowType());
    List<Integer> all = Rex.range(0, fields.size());
    List<Step> inputs = new ArrayList<>();
    for (RelNode node : union.getInputs()) {
      Step input = of(node, origin);
      List<RexNode> columns = Rex.columns(input.fields());
      inputs.add(
          Calcs.project(
              origin,
              input,
              all.stream().map(i -> Rex.cast(columns.get(i), fields.get(i).type())).toList(),
              union.getRowType().getFieldNames()));
    }
    List<List<RexNode>> constants =
        inputs.stream().map(Lowering::onlyRow).flatMap(Optional::stream).toList();
    Step rows =
        constants.size() == inputs.size()
            ? new Step.Values(origin, fields, constants)
            : new Step.Union(origin, inputs, fields);
    return union.all ? rows : new Step.Aggregate(origin, rows, all, List.of());
  }

  /** Calcite makes a union of a VALUES that has any expression in it. This finds its rows again. */
  private static Optional<List<RexNode>> onlyRow(Step step) {
    return switch (step) {
      case Step.Values it when it.rows().size() == 1 -> Optional.of(it.rows().getFirst());
      case Step.Calc it when it.condition().isAlwaysTrue() ->
          onlyRow(it.input())
              .filter(row -> row.stream().allMatch(RexUtil::isDeterministic))
              .map(row ->
                  it.values().stream()
                      .map(value -> Rex.replace(value, ref -> row.get(ref.getIndex())))
                      .toList());
      default -> Optional.empty();
    };
  }

  private static Step aggregate(LogicalAggregate node, Origin origin) {
    if (node.getGroupSets().size() != 1) {
      throw SqlRefused.unsupported(origin.place(), "grouping by GROUPING SETS, ROLLUP or CUBE");
    }
    Step input = of(node.getInput(), origin);
    List<RexNode> columns = Rex.columns(input.fields());
    List<Field> fields = Field.of(node.getRowType());
    List<Step.Call> calls = new ArrayList<>();
    for (AggregateCall call : node.getAggCallList()) {
      List<RexNode> arguments = new ArrayList<>();
      for (int column : call.getArgList()) {
        arguments.add(
            !arguments.isEmpty()
                    && input instanceof Step.Calc calc
                    && calc.values().get(column) instanceof RexLiteral literal
                ? literal
                : columns.get(column));
      }
      Place place = Place.of(call.getParserPosition()).orElse(origin.place());
      String name = call.getAggregation().getName();
      if (!call.getCollation().getFieldCollations().isEmpty() || call.distinctKeys != null) {
        throw SqlRefused.unsupported(place, "ORDER BY or WITHIN in " + name);
      }
      calls.add(
          new Step.Call(
              place,
              name,
              arguments,
              call.isDistinct(),
              call.ignoreNulls(),
              call.filterArg,
              fields.get(node.getGroupCount() + calls.size())));
    }
    return WindowGrouping.of(new Step.Aggregate(origin, input, node.getGroupSet().asList(), calls));
  }

  private static Step limit(LogicalSort sort, Origin origin) {
    if (!(sort.fetch instanceof RexLiteral fetch) || RexLiteral.longValue(fetch) == 0) {
      throw SqlRefused.unsupported(origin.place(), "ORDER BY without a positive LIMIT");
    }
    long skipped = sort.offset == null ? 0 : RexLiteral.longValue(sort.offset);
    List<Step.Order> order =
        sort.getCollation().getFieldCollations().stream()
            .map(it ->
                new Step.Order(
                    it.getFieldIndex(),
                    it.direction.isDescending(),
                    it.nullDirection == RelFieldCollation.NullDirection.LAST))
            .toList();
    return new Step.Rank(
        origin,
        of(sort.getInput(), origin),
        List.of(),
        order,
        skipped + 1,
        skipped + RexLiteral.longValue(fetch),
        null);
  }
}
