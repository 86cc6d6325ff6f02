package dev.reprise.sql.plan.query;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Pruner;
import dev.reprise.sql.plan.steps.Repeatable;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepOrigin;
import java.util.List;
import org.apache.calcite.plan.Contexts;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.rel.rules.FilterProjectTransposeRule;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql2rel.RelDecorrelator;
import org.jspecify.annotations.Nullable;

/** Turns the plan of a query as it was written into one that has a step for each node. */
record Rewrites(StepOrigin origin, int planVersion) {
  private static final HepProgram SUBQUERIES =
      HepProgram.builder()
          .addRuleCollection(
              List.of(
                  CoreRules.FILTER_SUB_QUERY_TO_CORRELATE,
                  CoreRules.PROJECT_SUB_QUERY_TO_CORRELATE))
          .build();

  /** A fixed list of rules and no costs, so that one script always gives one plan. */
  private static final HepProgram REWRITES =
      HepProgram.builder()
          .addRuleCollection(
              List.of(
                  CoreRules.INTERSECT_TO_DISTINCT,
                  CoreRules.MINUS_TO_DISTINCT,
                  CoreRules.AGGREGATE_GROUPING_SETS_TO_UNION))
          .addRuleCollection(
              List.of(
                  CoreRules.FILTER_INTO_JOIN,
                  CoreRules.JOIN_CONDITION_PUSH,
                  CoreRules.FILTER_MERGE,
                  FilterProjectTransposeRule.Config.DEFAULT
                      .withOperandFor(
                          LogicalFilter.class,
                          it -> !RexUtil.containsCorrelation(it.getCondition()),
                          LogicalProject.class,
                          it ->
                              it.getProjects().stream()
                                  .allMatch(value -> Rex.varying(value).isEmpty()))
                      .toRule()))
          .addRuleInstance(CoreRules.JOIN_PUSH_EXPRESSIONS)
          .build();

  static HepPlanner planner() {
    return planner(REWRITES);
  }

  private static HepPlanner planner(HepProgram rules) {
    return new HepPlanner(rules, Contexts.of(QueryConverter.AS_WRITTEN));
  }

  private static RelNode rewrite(RelNode plan, HepProgram rules) {
    HepPlanner planner = planner(rules);
    planner.setRoot(plan);
    return planner.findBestExp();
  }

  RelNode of(RelNode plan) {
    return rewrite(sharedByGroupings(withoutSubqueries(plan)), REWRITES);
  }

  private RelNode withoutSubqueries(RelNode written) {
    RelNode plan =
        PlanRule.OWN_EMPTY_TOTALS.isIn(planVersion) ? OwnTotals.counted(written) : written;
    if (Rels.all(plan).noneMatch(Rels::hasSubquery)) {
      return plan;
    }
    boolean plain =
        PlainSubqueries.areAllIn(written)
            && !(PlanRule.SUBQUERIES_CAST_FIRST.isIn(planVersion) && UnlikeTypes.meetIn(written));
    RelNode joined = plain ? byCalcitesRules(plan) : null;
    return joined != null ? joined : SubqueryJoins.of(plan, origin);
  }

  /** Null if they fail, or would copy rows that can't be made twice. */
  private @Nullable RelNode byCalcitesRules(RelNode plan) {
    RelNode correlated;
    RelNode joined;
    try {
      correlated = rewrite(plan, SUBQUERIES);
      joined = RelDecorrelator.decorrelateQuery(correlated, Rels.builder(plan));
    } catch (RuntimeException | AssertionError _) {
      return null;
    }
    // The first rewrite may copy the subquery of an IN, and the second the rows around one.
    return (reads(correlated) == reads(plan) || Rels.all(plan).allMatch(this::mayCopyInner))
            && (reads(joined) == reads(correlated) || Rels.all(plan).allMatch(this::mayCopyOuter))
        ? joined
        : null;
  }

  private static long reads(RelNode plan) {
    return Rels.all(plan).filter(it -> it.getInputs().isEmpty()).count();
  }

  private boolean mayCopyInner(RelNode node) {
    return Rels.subqueries(node).stream()
        .filter(it -> it.isA(SqlKind.IN))
        .allMatch(it -> mayCopy(it.rel));
  }

  private boolean mayCopyOuter(RelNode node) {
    List<RexNode> used =
        Rels.references(node, node.getVariablesSet()).stream()
            .map(it -> Rels.columns(node.getInput(0)).get(it.getField().getIndex()))
            .toList();
    List<RexNode> operands =
        Rels.subqueries(node).stream().map(RexSubQuery::getOperands).flatMap(List::stream).toList();
    return used.isEmpty()
        || !Rels.hasSubquery(node)
        || mayCopy(Rels.project(node.getInput(0), PlanStep.concat(used, operands)));
  }

  /** Steps that use an outer row can't be lowered, so their expressions are judged here. */
  private boolean mayCopy(RelNode rows) {
    if (RelOptUtil.getVariablesUsed(rows).isEmpty()) {
      RelNode plain = rewrite(SubqueryJoins.of(rows, origin), REWRITES);
      return Repeatable.is(Pruner.prune(Lowering.of(plain, origin)));
    }
    List<RexNode> values =
        switch (rows) {
          case LogicalProject it -> it.getProjects();
          case LogicalFilter it -> List.of(it.getCondition());
          default -> List.of();
        };
    return values.stream().allMatch(it -> Rex.varying(it).isEmpty())
        && rows.getInputs().stream().allMatch(this::mayCopy);
  }

  /**
   * Each set of GROUPING SETS becomes an aggregate of its own, and all must count the same rows.
   */
  private RelNode sharedByGroupings(RelNode plan) {
    RelNode node = Rels.withInputs(plan, this::sharedByGroupings);
    return node instanceof LogicalAggregate it
            && it.getGroupSets().size() > 1
            && !mayCopy(it.getInput())
        ? Rels.withInputs(node, SharedRel::new)
        : node;
  }
}
