package dev.reprise.sql.plan.query;

import static dev.reprise.sql.plan.steps.PlanStep.concat;
import static dev.reprise.sql.plan.types.SqlTypes.REX;

import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepOrigin;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.BiFunction;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalCorrelate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * Makes joins of subqueries of any shape, the innermost first. Each is answered once for each of
 * its {@link OuterValues}, and a row is joined with the one answer for its own values.
 */
final class SubqueryJoins extends RexShuttle {
  private final Set<CorrelationId> row;
  private final StepOrigin origin;
  private final RelNode input;

  /** The input's columns, and then those of the answers so far. */
  private RelNode joined;

  private SubqueryJoins(RelNode node, StepOrigin origin) {
    this.row = node.getVariablesSet();
    this.origin = origin;
    this.input = new SharedRel(node.getInput(0));
    this.joined = input;
  }

  /** {@code outer} is the origin of a node that knows none of its own. */
  static RelNode of(RelNode plan, StepOrigin outer) {
    StepOrigin origin = Objects.requireNonNullElse(OriginHints.read(plan), outer);
    RelNode node = Rels.withInputs(plan, it -> of(it, origin));
    boolean asks = !Rels.subqueries(node).isEmpty();
    RelNode result =
        switch (node) {
          case LogicalFilter it when asks -> new SubqueryJoins(it, origin).filter(it);
          case LogicalProject it when asks -> new SubqueryJoins(it, origin).project(it);
          case LogicalCorrelate it when Rels.isLateralSubquery(it) ->
              new SubqueryJoins(it, origin).lateral(it);
          case RelNode _ when asks -> throw Lowering.correlated(origin);
          default -> node;
        };
    return OriginHints.mark(result, origin);
  }

  private RelNode filter(LogicalFilter node) {
    List<RexNode> terms = new ArrayList<>();
    for (RexNode term : RelOptUtil.conjunctions(node.getCondition())) {
      // A filter need not tell FALSE from UNKNOWN.
      terms.add(
          term instanceof RexSubQuery it && (it.isA(SqlKind.IN) || it.isA(SqlKind.SOME))
              ? matches(it, of(it.rel, origin), visitList(it.getOperands()))
              : term.accept(this));
    }
    return Rels.project(
        LogicalFilter.create(joined, Rex.and(terms)),
        Rels.columns(input),
        node.getRowType().getFieldNames());
  }

  private RelNode project(LogicalProject node) {
    List<RexNode> values = visitList(node.getProjects());
    return typedAs(node, joined, values);
  }

  private RelNode lateral(LogicalCorrelate node) {
    OuterValues outer = outerValues(node.getRight(), List.of());
    RelNode pairs = outer.join(input, node.getJoinType(), outer.through(node.getRight()));
    List<RexNode> columns = new ArrayList<>(Rels.columns(pairs));
    columns.subList(Rels.width(input), Rels.width(input) + outer.width()).clear();
    return typedAs(node, pairs, columns);
  }

  private static RelNode typedAs(RelNode old, RelNode rows, List<RexNode> values) {
    List<RexNode> typed =
        Rex.range(0, values.size()).stream()
            .map(i -> REX.makeCast(Rels.columns(old).get(i).getType(), values.get(i)))
            .toList();
    return Rels.project(rows, typed, old.getRowType().getFieldNames());
  }

  @Override
  public RexNode visitSubQuery(RexSubQuery subquery) {
    RelNode rows = of(subquery.rel, origin);
    return switch (subquery.getKind()) {
      case EXISTS -> exists(rows, List.of(), (_, _) -> Rex.TRUE);
      case SCALAR_QUERY -> scalar(rows);
      case IN, SOME -> some(subquery, new SharedRel(rows), visitList(subquery.getOperands()));
      default -> throw Lowering.correlated(origin);
    };
  }

  /** TRUE if the comparison is TRUE for some row, or else UNKNOWN if it is that for some row. */
  private RexNode some(RexSubQuery subquery, RelNode rows, List<RexNode> operands) {
    RexNode matches = matches(subquery, rows, operands);
    if (concat(operands, Rels.columns(rows)).stream().noneMatch(it -> it.getType().isNullable())) {
      return matches;
    }
    // With one column, the rows need not each be compared with each operand.
    RexNode unknown =
        operands.size() > 1
            ? exists(rows, operands, (left, right) -> isNull(compare(subquery, left, right)))
            : REX.makeCall(
                SqlStdOperatorTable.CASE,
                isNull(operands.getFirst()),
                exists(rows, List.of(), (_, _) -> Rex.TRUE),
                exists(rows, List.of(), (_, right) -> isNull(right.getFirst())));
    return REX.makeCall(
        SqlStdOperatorTable.CASE,
        matches,
        Rex.TRUE,
        unknown,
        REX.makeNullLiteral(Rex.TRUE.getType()),
        REX.makeLiteral(false));
  }

  private RexNode matches(RexSubQuery subquery, RelNode rows, List<RexNode> operands) {
    return exists(rows, operands, (left, right) -> compare(subquery, left, right));
  }

  private static RexNode compare(RexSubQuery subquery, List<RexNode> left, List<RexNode> right) {
    SqlOperator comparison =
        subquery.getOperator() instanceof SqlQuantifyOperator it
            ? RelOptUtil.op(it.comparisonKind, it)
            : SqlStdOperatorTable.EQUALS;
    return Rex.and(
        Rex.range(0, left.size()).stream()
            .map(i -> REX.makeCall(comparison, left.get(i), right.get(i)))
            .toList());
  }

  /** Whether some row meets a condition, which is given the operands and that row's columns. */
  private RexNode exists(
      RelNode rows,
      List<RexNode> operands,
      BiFunction<List<RexNode>, List<RexNode>, RexNode> condition) {
    OuterValues outer = outerValues(rows, operands);
    RelNode all = outer.through(rows);
    RexNode test =
        condition.apply(
            operands.stream().map(it -> outer.in(all, it)).toList(),
            Rels.columns(all).subList(outer.width(), Rels.width(all)));
    RelNode found = Rels.group(LogicalFilter.create(all, test), outer.width(), List.of());
    RelNode marked = Rels.project(found, concat(Rels.columns(found), List.of(Rex.TRUE)));
    return REX.makeCall(SqlStdOperatorTable.IS_NOT_NULL, answer(outer, marked));
  }

  private RexNode scalar(RelNode rows) {
    OuterValues outer = outerValues(rows, List.of());
    RelNode source = Rels.beneathCalcs(rows);
    RelBuilder values = Rels.builder(rows).push(outer.through(rows));
    boolean single =
        Rels.isTotals(source)
            || (source instanceof LogicalSort it
                && it.fetch instanceof RexLiteral count
                && RexLiteral.longValue(count) == 1);
    if (!single) {
      values.aggregate(
          values.groupKey(ImmutableBitSet.range(outer.width())),
          values.aggregateCall(SqlStdOperatorTable.SINGLE_VALUE, values.field(outer.width())));
    }
    return answer(outer, values.build());
  }

  /** Joins answers, of which no two have the same outer values, and returns their last column. */
  private RexNode answer(OuterValues outer, RelNode answers) {
    joined = outer.join(joined, JoinRelType.LEFT, answers);
    return Rels.columns(joined).getLast();
  }

  private OuterValues outerValues(RelNode rows, List<RexNode> operands) {
    if (operands.stream().anyMatch(it -> Rex.varying(it).isPresent() || RexOver.containsOver(it))) {
      throw Lowering.correlated(origin);
    }
    SortedSet<Integer> used = Rex.used(operands);
    List<RexNode> columns = Rels.columns(input);
    for (RexFieldAccess reference : Rels.references(rows, row)) {
      int column = reference.getField().getIndex();
      if (column >= columns.size()
          || !SqlTypeUtil.equalSansNullability(
              SqlTypes.FACTORY, reference.getType(), columns.get(column).getType())) {
        throw Lowering.correlated(origin);
      }
      used.add(column);
    }
    boolean usesAnswers = !used.tailSet(columns.size()).isEmpty();
    if (usesAnswers) {
      joined = new SharedRel(joined);
    }
    return new OuterValues(usesAnswers ? joined : input, row, List.copyOf(used), origin);
  }

  private static RexNode isNull(RexNode value) {
    return REX.makeCall(SqlStdOperatorTable.IS_NULL, value);
  }
}
