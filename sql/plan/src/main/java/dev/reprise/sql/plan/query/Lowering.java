package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.EmptyTotals;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlainCounts;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Repeatable;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepOrigin;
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
  static PlanStep of(RelNode node, StepOrigin outer) {
    StepOrigin origin = Objects.requireNonNullElse(OriginHints.read(node), outer);
    return switch (node) {
      case StepRel it -> it.rows();
      case SharedRel it -> {
        PlanStep rows = of(it.getInput(), origin);
        yield Repeatable.is(rows) ? rows : new PlanStep.Shared(origin, rows);
      }
      case WindowRel it ->
          new PlanStep.Window(it.origin, of(it.getInput(), origin), it.spec, it.time, it.partition);
      case LogicalValues it ->
          new PlanStep.Values(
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
      case LogicalJoin it ->
          EmptyTotals.keptIn(
              new PlanStep.Join(
                  new StepOrigin(
                      Place.of(it.getCondition()).orElse(origin.place()), origin.owner()),
                  of(it.getLeft(), origin),
                  of(it.getRight(), origin),
                  it.getJoinType(),
                  plain(it.getCondition(), origin)));
      case LogicalCorrelate it -> new LateralLowering(it, of(it.getLeft(), origin), origin).lower();
      case LogicalSort it -> limit(it, origin);
      case Uncollect it when it.getInput() instanceof LogicalProject _ ->
          LateralLowering.alone(it, of(it.getInput(), origin), origin);
      case SetOp it ->
          throw SqlRefused.unsupported(origin.place(), it.kind.sql + (it.all ? " ALL" : ""));
      default ->
          throw SqlRefused.unsupported(
              origin.place(),
              node.getRelTypeName().replace("Logical", "").toUpperCase(Locale.ROOT));
    };
  }

  /** Spells out Calcite's ranges, and refuses the subqueries that no rule has made joins of. */
  static RexNode plain(RexNode node, StepOrigin origin) {
    if (Rex.parts(node)
        .anyMatch(it -> it instanceof RexSubQuery || it instanceof RexCorrelVariable)) {
      throw correlated(origin);
    }
    return RexUtil.expandSearch(SqlTypes.REX, null, node);
  }

  static SqlRefused correlated(StepOrigin origin) {
    return new SqlRefused(origin.place(), "this subquery is not supported; write it as a join");
  }

  private static PlanStep union(LogicalUnion union, StepOrigin origin) {
    List<Field> fields = Field.of(union.getRowType());
    List<Integer> all = Rex.range(0, fields.size());
    List<PlanStep> inputs = new ArrayList<>();
    for (RelNode node : union.getInputs()) {
      PlanStep input = of(node, origin);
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
    PlanStep rows =
        constants.size() == inputs.size()
            ? new PlanStep.Values(origin, fields, constants)
            : new PlanStep.Union(origin, inputs, fields);
    return union.all ? rows : new PlanStep.Aggregate(origin, rows, all, List.of());
  }

  /** Calcite makes a union of a VALUES that has any expression in it. This finds its rows again. */
  private static Optional<List<RexNode>> onlyRow(PlanStep step) {
    return switch (step) {
      case PlanStep.Values it when it.rows().size() == 1 -> Optional.of(it.rows().getFirst());
      case PlanStep.Calc it when it.condition().isAlwaysTrue() ->
          onlyRow(it.input())
              .filter(row -> row.stream().allMatch(RexUtil::isDeterministic))
              .map(row ->
                  it.values().stream()
                      .map(value -> Rex.replace(value, ref -> row.get(ref.getIndex())))
                      .toList());
      default -> Optional.empty();
    };
  }

  private static PlanStep aggregate(LogicalAggregate node, StepOrigin origin) {
    if (node.getGroupSets().size() != 1) {
      throw SqlRefused.unsupported(origin.place(), "grouping by GROUPING SETS, ROLLUP or CUBE");
    }
    PlanStep input = of(node.getInput(), origin);
    List<RexNode> columns = Rex.columns(input.fields());
    List<Field> fields = Field.of(node.getRowType());
    List<PlanStep.Call> calls = new ArrayList<>();
    for (AggregateCall call : node.getAggCallList()) {
      List<RexNode> arguments = new ArrayList<>();
      for (int column : call.getArgList()) {
        arguments.add(
            !arguments.isEmpty()
                    && input instanceof PlanStep.Calc calc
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
          new PlanStep.Call(
              place,
              call.getAggregation(),
              arguments,
              call.isDistinct(),
              call.ignoreNulls(),
              call.filterArg,
              fields.get(node.getGroupCount() + calls.size())));
    }
    return PlainCounts.of(
        new PlanStep.Aggregate(origin, input, node.getGroupSet().asList(), calls));
  }

  private static PlanStep limit(LogicalSort sort, StepOrigin origin) {
    List<PlanStep.Order> order =
        sort.getCollation().getFieldCollations().stream()
            .map(it ->
                new PlanStep.Order(
                    it.getFieldIndex(),
                    it.direction.isDescending(),
                    it.nullDirection == RelFieldCollation.NullDirection.LAST))
            .toList();
    if (sort.fetch == null && sort.offset == null) {
      return new PlanStep.Over(
          origin, of(sort.getInput(), origin), List.of(), order, false, null, List.of());
    }
    if (!(sort.fetch instanceof RexLiteral fetch) || RexLiteral.longValue(fetch) == 0) {
      throw SqlRefused.unsupported(origin.place(), "LIMIT 0, or OFFSET without a LIMIT,");
    }
    long skipped = sort.offset == null ? 0 : RexLiteral.longValue(sort.offset);
    return new PlanStep.Rank(
        origin,
        of(sort.getInput(), origin),
        List.of(),
        order,
        skipped + 1,
        skipped + RexLiteral.longValue(fetch),
        null);
  }
}
