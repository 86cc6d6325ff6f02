package dev.reprise.sql.plan.query;

import static dev.reprise.sql.plan.steps.PlanStep.concat;
import static dev.reprise.sql.plan.types.SqlTypes.REX;

import com.google.common.collect.ImmutableList;
import dev.reprise.sql.plan.steps.EmptyTotals;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepOrigin;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBounds;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.calcite.util.mapping.Mappings;

/**
 * The distinct values that a query has in the columns which its subquery uses. The subquery is run
 * for all of them at once, by carrying them through each of its steps as the first columns. NULL is
 * a value like any other here.
 */
final class OuterValues {
  private final Set<CorrelationId> row;
  private final List<Integer> used;
  private final StepOrigin origin;
  private final RelNode values;
  private final int width;

  /** {@code row} has the names by which the subquery knows a row of {@code outer}. */
  OuterValues(RelNode outer, Set<CorrelationId> row, List<Integer> used, StepOrigin origin) {
    this.row = row;
    this.used = used;
    this.origin = origin;
    List<RexNode> columns =
        used.isEmpty() ? List.of(Rex.TRUE) : used.stream().map(Rels.columns(outer)::get).toList();
    this.width = columns.size();
    this.values = Rels.group(Rels.project(outer, columns), width, List.of());
  }

  /** How many columns come before the subquery's own. */
  int width() {
    return width;
  }

  /** An expression of the outer row, as one of a row that starts with its values. */
  RexNode in(RelNode rows, RexNode ofOuter) {
    return Rex.replace(ofOuter, it -> Rels.columns(rows).get(used.indexOf(it.getIndex())));
  }

  /** Joins each outer row with the rows that start with its values. */
  RelNode join(RelNode outer, JoinRelType type, RelNode rows) {
    return Rels.join(outer, type, rows, same(outer, used, rows));
  }

  /** For each of the values, the rows that the node gives with them. */
  RelNode through(RelNode node) {
    if (Rels.references(node, row).isEmpty() && !hasHiddenTotals(node)) {
      return Rels.join(values, JoinRelType.INNER, node, Rex.TRUE);
    }
    return switch (node) {
      case SharedRel it -> new SharedRel(through(it.getInput()));
      case LogicalFilter it -> {
        RelNode input = through(it.getInput());
        yield LogicalFilter.create(input, it.getCondition().accept(onto(input)));
      }
      case LogicalProject it -> {
        RelNode input = through(it.getInput());
        yield Rels.project(
            input,
            concat(first(Rels.columns(input)), onto(input).visitList(it.getProjects())),
            concat(first(input.getRowType().getFieldNames()), it.getRowType().getFieldNames()));
      }
      case LogicalAggregate it when it.getGroupSets().size() == 1 -> aggregate(it);
      case LogicalJoin it -> bothSides(it);
      case SetOp it ->
          it.copy(it.getTraitSet(), it.getInputs().stream().map(this::through).toList());
      case LogicalSort it when it.fetch == null && it.offset == null -> through(it.getInput());
      case LogicalSort it when it.fetch instanceof RexLiteral fetch ->
          limit(it, RexLiteral.longValue(fetch));
      default -> {
        if (!Rels.references(node, row).isEmpty()) {
          throw Lowering.correlated(origin);
        }
        yield Rels.join(values, JoinRelType.INNER, node, Rex.TRUE);
      }
    };
  }

  /** Whether it has an aggregate with no GROUP BY that {@link EmptyTotals} would not see. */
  private static boolean hasHiddenTotals(RelNode node) {
    return node.getInputs().stream().flatMap(Rels::all).anyMatch(Rels::isTotals);
  }

  private RelNode aggregate(LogicalAggregate node) {
    RelNode input = through(node.getInput());
    int own = Rels.width(node.getInput());
    var shift = Mappings.createShiftMapping(own + width, width, 0, own);
    List<AggregateCall> calls =
        node.getAggCallList().stream()
            .map(it -> it.transform(shift))
            .map(
                it -> it.adaptTo(input, it.getArgList(), it.filterArg, node.hasEmptyGroup(), false))
            .toList();
    ImmutableBitSet keys = ImmutableBitSet.range(width).union(node.getGroupSet().shift(width));
    RelNode groups = LogicalAggregate.create(input, node.getHints(), keys, null, calls);
    if (!Rels.isTotals(node)) {
      return groups;
    }
    RelNode padded = Rels.join(values, JoinRelType.LEFT, groups, same(values, groups));
    List<RexNode> columns = Rels.columns(padded);
    List<RexNode> results = new ArrayList<>(first(columns));
    for (AggregateCall call : calls) {
      RexNode total = columns.get(width + results.size());
      results.add(EmptyTotals.orEmpty(total, call.getAggregation().getName()));
    }
    return Rels.project(padded, results);
  }

  private RelNode bothSides(LogicalJoin node) {
    JoinRelType type = node.getJoinType();
    boolean leftSuffices =
        !type.generatesNullsOnLeft()
            && Rels.references(node.getRight(), row).isEmpty()
            && Rels.all(node.getRight()).noneMatch(Rels::isTotals);
    RelNode left = through(node.getLeft());
    RelNode right = leftSuffices ? node.getRight() : through(node.getRight());
    int split = Rels.width(left);
    List<Integer> own =
        concat(
            Rex.range(width, split),
            Rex.range(leftSuffices ? split : split + width, split + Rels.width(right)));
    List<RexNode> paired = Rels.columns(Rels.join(left, JoinRelType.INNER, right, Rex.TRUE));
    RexNode condition =
        node.getCondition()
            .accept(onto(concat(first(paired), own.stream().map(paired::get).toList())));
    RelNode joined =
        Rels.join(
            left,
            type,
            right,
            leftSuffices ? condition : Rex.and(List.of(same(left, right), condition)));
    List<RexNode> columns = Rels.columns(joined);
    List<RexNode> results = new ArrayList<>();
    for (RexNode value : first(columns)) {
      results.add(
          type.generatesNullsOnLeft()
              ? REX.makeCall(
                  SqlStdOperatorTable.CASE,
                  REX.makeCall(SqlStdOperatorTable.IS_NULL, value),
                  columns.get(split + results.size()),
                  value)
              : value);
    }
    return Rels.project(joined, concat(results, own.stream().map(columns::get).toList()));
  }

  private RelNode limit(LogicalSort node, long count) {
    RelNode input = through(node.getInput());
    List<RexNode> columns = Rels.columns(input);
    var order = ImmutableList.<RexFieldCollation>builder();
    for (RelFieldCollation it : node.getCollation().getFieldCollations()) {
      SqlKind nulls =
          it.nullDirection == RelFieldCollation.NullDirection.LAST
              ? SqlKind.NULLS_LAST
              : SqlKind.NULLS_FIRST;
      order.add(
          new RexFieldCollation(
              columns.get(width + it.getFieldIndex()),
              it.direction.isDescending() ? Set.of(SqlKind.DESCENDING, nulls) : Set.of(nulls)));
    }
    RexNode number =
        REX.makeOver(
            SqlTypes.of(SqlTypeName.BIGINT),
            SqlStdOperatorTable.ROW_NUMBER,
            List.of(),
            first(columns),
            order.build(),
            RexWindowBounds.UNBOUNDED_PRECEDING,
            RexWindowBounds.CURRENT_ROW,
            true,
            true,
            false,
            false,
            false);
    RelNode numbered = Rels.project(input, concat(columns, List.of(number)));
    RexNode place = Rels.columns(numbered).getLast();
    long skipped = node.offset == null ? 0 : RexLiteral.longValue(node.offset);
    RexNode after = REX.makeLiteral(skipped, place.getType());
    RexNode last = REX.makeLiteral(skipped + count, place.getType());
    List<RexNode> bounds =
        List.of(
            REX.makeCall(SqlStdOperatorTable.GREATER_THAN, place, after),
            REX.makeCall(SqlStdOperatorTable.LESS_THAN_OR_EQUAL, place, last));
    return Rels.project(LogicalFilter.create(numbered, Rex.and(bounds)), columns);
  }

  private RexShuttle onto(RelNode input) {
    return onto(Rels.columns(input));
  }

  /** Moves a step's expressions to these columns, which are the values and then its old input's. */
  private RexShuttle onto(List<RexNode> columns) {
    return new RexShuttle() {
      @Override
      public RexNode visitInputRef(RexInputRef column) {
        return columns.get(width + column.getIndex());
      }

      @Override
      public RexNode visitFieldAccess(RexFieldAccess access) {
        return Rels.isColumnOf(access, row)
            ? columns.get(used.indexOf(access.getField().getIndex()))
            : super.visitFieldAccess(access);
      }

      @Override
      public RexWindow visitWindow(RexWindow old) {
        RexWindow window = super.visitWindow(old);
        return REX.makeWindow(
            concat(first(columns), window.partitionKeys),
            window.orderKeys,
            window.getLowerBound(),
            window.getUpperBound(),
            window.isRows(),
            window.getExclude());
      }
    };
  }

  private <T> List<T> first(List<T> columns) {
    return columns.subList(0, width);
  }

  private RexNode same(RelNode left, RelNode right) {
    return same(left, Rex.range(0, width), right);
  }

  /** The condition that the right row starts with these columns of the left one. */
  private static RexNode same(RelNode left, List<Integer> columns, RelNode right) {
    List<RexNode> terms = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      terms.add(
          REX.makeCall(
              SqlStdOperatorTable.IS_NOT_DISTINCT_FROM,
              Rels.columns(left).get(columns.get(i)),
              new RexInputRef(Rels.width(left) + i, Rels.columns(right).get(i).getType())));
    }
    return Rex.and(terms);
  }
}
