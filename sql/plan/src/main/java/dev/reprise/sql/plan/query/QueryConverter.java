package dev.reprise.sql.plan.query;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.plan.functions.FlinkOperators;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepOrigin;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.prepare.Prepare;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.validate.AggregatingSelectScope;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.tools.RelBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Calcite's conversion of one validated query, which also notes origins and makes windows of their
 * markers.
 */
final class QueryConverter extends SqlToRelConverter {
  /** Calcite's simplifier follows its own rules for casts and overflow, so it stays off. */
  static final RelBuilder.Config AS_WRITTEN =
      RelBuilder.Config.DEFAULT
          .withSimplify(false)
          .withSimplifyValues(false)
          .withBloat(-1)
          .withAggregateUnique(true);

  private final WindowRewriter windows;
  private final Function<SqlSelect, String> owners;

  QueryConverter(
      SqlValidator validator,
      Prepare.CatalogReader catalog,
      RelOptCluster cluster,
      WindowRewriter windows,
      Function<SqlSelect, String> owners,
      int planVersion) {
    super(
        (_, _, _, _) -> {
          throw new IllegalStateException("views are planned when they are created");
        },
        validator,
        catalog,
        cluster,
        FlinkOperators.convertlets(planVersion),
        config()
            .withInSubQueryThreshold(Integer.MAX_VALUE)
            .withExpand(false)
            .withAddJsonTypeOperatorEnabled(false)
            .withHintStrategyTable(OriginHints.STRATEGIES)
            .withRelBuilderConfigTransform(_ -> AS_WRITTEN));
    this.windows = windows;
    this.owners = owners;
  }

  @Override
  public RelNode convertSelect(SqlSelect select, boolean top) {
    var origin = new StepOrigin(Place.of(select), owners.apply(select));
    RelNode plan = super.convertSelect(select, top);
    if (requireNonNull(validator).getSelectScope(select) instanceof AggregatingSelectScope groups
        && Rels.all(plan).anyMatch(Rels::hasSubquery)) {
      plan = GroupedReferences.corrected(plan, groups.resolved.get().groupExprProjection, origin);
    }
    return OriginHints.mark(withWindows(plan, List.of(), origin), origin);
  }

  /** {@code keys} are the columns by which the node's parent groups it. */
  private RelNode withWindows(RelNode node, List<Integer> keys, StepOrigin origin) {
    if (OriginHints.read(node) != null) {
      return node;
    }
    for (int i = 0; i < node.getInputs().size(); i++) {
      node.replaceInput(
          i,
          withWindows(
              node.getInput(i),
              node instanceof LogicalAggregate it ? it.getGroupSet().asList() : List.of(),
              origin));
    }
    if (!(node instanceof LogicalProject project)) {
      return node;
    }
    List<RexNode> values = project.getProjects();
    List<RexNode> markers = values.stream().filter(it -> WindowRewriter.markerIn(it) >= 0).toList();
    if (markers.isEmpty()) {
      return node;
    }
    WindowCall window = windows.windowOf(markers.getFirst());
    boolean grouped = window.spec().legacy();
    if (markers.size() != 3 || (grouped && keys.isEmpty())) {
      throw new SqlRefused(
          Place.of(markers.getLast()),
          "a window's bounds need that window, and no other, in GROUP BY");
    }
    List<Integer> partition =
        grouped
            ? keys.stream().filter(it -> !markers.contains(values.get(it))).toList()
            : window.partition().stream().map(it -> indexOf(it, project)).toList();
    // Beneath the window, the time stands in for each marker.
    RexNode time = ((RexCall) markers.getFirst()).getOperands().getFirst();
    List<@Nullable String> names = new ArrayList<>(project.getRowType().getFieldNames());
    markers.forEach(it -> names.set(values.indexOf(it), null));
    List<RexNode> beneath = values.stream().map(it -> markers.contains(it) ? time : it).toList();
    RelBuilder relBuilder = RelBuilder.proto(AS_WRITTEN).create(cluster, null);
    RelNode input = relBuilder.push(project.getInput()).project(beneath, names, true).build();
    relBuilder.push(new WindowRel(input, origin, window.spec(), beneath.indexOf(time), partition));
    return relBuilder
        .project(
            Rex.range(0, values.size()).stream()
                .map(i ->
                    relBuilder.field(
                        markers.contains(values.get(i))
                            ? values.size() + WindowRewriter.markerIn(values.get(i))
                            : i))
                .toList(),
            project.getRowType().getFieldNames(),
            true)
        .build();
  }

  private static int indexOf(SqlNode column, RelNode table) {
    int index = table.getRowType().getFieldNames().indexOf(column.toString());
    if (index < 0) {
      throw new SqlRefused(Place.of(column), "the window's table has no column called " + column);
    }
    return index;
  }
}
