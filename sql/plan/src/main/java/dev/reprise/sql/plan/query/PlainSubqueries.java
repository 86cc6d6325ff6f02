package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.Rex;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalCorrelate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * The shapes of subquery that Calcite's rules are known to make the right joins of. Those joins
 * keep less state than the ones of {@link SubqueryJoins}. Running scripts have that state, so a
 * shape that leaves this list can't be upgraded.
 */
final class PlainSubqueries {
  /** What gives NULL if an operand is NULL. */
  private static final Set<SqlKind> STRICT =
      Set.of(
          SqlKind.EQUALS,
          SqlKind.NOT_EQUALS,
          SqlKind.LESS_THAN,
          SqlKind.LESS_THAN_OR_EQUAL,
          SqlKind.GREATER_THAN,
          SqlKind.GREATER_THAN_OR_EQUAL,
          SqlKind.PLUS,
          SqlKind.MINUS,
          SqlKind.TIMES,
          SqlKind.CAST);

  /**
   * How many of the plan's subqueries refer to an outer row. Calcite is right about more if there
   * is only one.
   */
  private final long correlated;

  private PlainSubqueries(RelNode plan) {
    correlated =
        Rels.all(plan).filter(Rels::isLateralSubquery).count()
            + Rels.all(plan)
                .flatMap(it -> Rels.subqueries(it).stream())
                .filter(it -> !isFree(it.rel))
                .count();
  }

  static boolean areAllIn(RelNode plan) {
    var shapes = new PlainSubqueries(plan);
    boolean correlates = Rels.all(plan).anyMatch(it -> !it.getVariablesSet().isEmpty());
    return Rels.all(plan)
        .allMatch(node ->
            Rels.isLateralSubquery(node)
                ? shapes.isPlain((LogicalCorrelate) node)
                : Rels.subqueries(node).stream()
                    .allMatch(it -> shapes.isPlain(node, it, correlates)));
  }

  private static boolean isFree(RelNode rows) {
    return RelOptUtil.getVariablesUsed(rows).isEmpty();
  }

  private boolean isPlain(LogicalCorrelate join) {
    RelNode rows = join.getRight();
    return Rels.all(rows).noneMatch(it -> Rels.isTotals(it) || Rels.hasSubquery(it))
        && onlyFilters(rows, join, true);
  }

  /** {@code correlates} is whether any part of the whole plan refers to an outer row. */
  private boolean isPlain(RelNode node, RexSubQuery subquery, boolean correlates) {
    RelNode rows = subquery.rel;
    boolean scalar = subquery.isA(SqlKind.SCALAR_QUERY);
    boolean filters =
        node instanceof LogicalFilter it
            && RelOptUtil.conjunctions(it.getCondition()).contains(subquery);
    RelNode top = rows instanceof LogicalProject ? rows.getInput(0) : rows;
    RelNode counted = scalar && Rels.isTotals(top) ? top.getInput(0) : rows;
    if (hasTotals(counted)
        || subquery.getOperands().stream()
            .anyMatch(it ->
                Rex.used(List.of(it)).isEmpty()
                    || Rex.parts(it).anyMatch(RexSubQuery.class::isInstance))) {
      return false;
    }
    boolean free = isFree(rows);
    boolean ofOneColumn = subquery.getOperands().size() == 1 && (free || !joins(node));
    boolean known =
        switch (subquery.getKind()) {
          case SCALAR_QUERY -> free || Rels.isTotals(top) || correlated == 1;
          case EXISTS -> !free || !correlates;
          case IN -> filters || ofOneColumn;
          case SOME -> ofOneColumn && correlated == (free ? 0 : 1) && hasExtremes(rows);
          default -> false;
        };
    return known
        && (free
            || (Rels.all(rows).noneMatch(Rels::hasSubquery)
                && onlyFilters(rows, node, scalar && correlated == 1)));
  }

  /** Calcite compares with the least or the greatest value alone, which must not be NaN. */
  private static boolean hasExtremes(RelNode rows) {
    RelDataType type = Rels.columns(rows).getFirst().getType();
    return SqlTypeUtil.isExactNumeric(type)
        || SqlTypeUtil.isCharacter(type)
        || SqlTypeUtil.isDatetime(type);
  }

  private static boolean hasTotals(RelNode node) {
    return Rels.isTotals(node) || node.getInputs().stream().anyMatch(PlainSubqueries::hasTotals);
  }

  /** Whether the outer rows of one of the node's subqueries come from a join. */
  private static boolean joins(RelNode node) {
    return Rels.subqueries(node).size() > 1
        || Rels.all(node.getInput(0))
            .anyMatch(it -> it instanceof LogicalJoin || Rels.hasSubquery(it));
  }

  /**
   * Whether the outer row is used in one WHERE alone. Beside other such subqueries, that must be in
   * comparisons that no NULL passes.
   */
  private boolean onlyFilters(RelNode node, RelNode asker, boolean mayLimit) {
    Set<CorrelationId> row = asker.getVariablesSet();
    if (node.getInputs().size() != 1) {
      return false;
    }
    int beneath = Rels.references(node.getInput(0), row).size();
    if (node instanceof LogicalFilter it && beneath == 0) {
      return (correlated == 1 && asksForATablesRows(asker))
          || RelOptUtil.conjunctions(it.getCondition()).stream()
              .filter(RexUtil::containsCorrelation)
              .allMatch(PlainSubqueries::comparesStrictly);
    }
    return (node instanceof LogicalProject
            || node instanceof LogicalFilter
            || node instanceof LogicalAggregate
            || (mayLimit && node instanceof LogicalSort it && it.offset == null))
        && beneath == Rels.references(node, row).size()
        && onlyFilters(node.getInput(0), asker, mayLimit);
  }

  /**
   * Calcite takes a column for NOT NULL once a join or a filter has used it, though it may be NULL.
   */
  private static boolean asksForATablesRows(RelNode asker) {
    return Rels.subqueries(asker).size() <= 1
        && Rels.all(asker.getInput(0))
            .allMatch(it ->
                it.getInputs().isEmpty()
                    || (it instanceof LogicalProject && !Rels.hasSubquery(it)));
  }

  private static boolean comparesStrictly(RexNode term) {
    return !Rex.used(List.of(term)).isEmpty()
        && Rex.parts(term).allMatch(it -> !(it instanceof RexCall) || it.isA(STRICT));
  }
}
