package dev.reprise.sql.plan.steps;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.jspecify.annotations.Nullable;

/** Finds columns that no two of a step's rows have the same values in. */
public final class UniqueKey {
  private UniqueKey() {}

  /** Null if none are known. An empty set means that there is one row at most. */
  public static @Nullable Set<Integer> of(PlanStep step) {
    return switch (step) {
      case PlanStep.Scan it ->
          it.table().primaryKey().isEmpty() ? null : within(it.table().primaryKey(), it.columns());
      case PlanStep.Normalize it -> new TreeSet<>(it.key());
      case PlanStep.Calc it ->
          within(of(it.input()), it.values().stream().map(UniqueKey::source).toList());
      case PlanStep.Aggregate it -> new TreeSet<>(Rex.range(0, it.keys().size()));
      case PlanStep.Rank it when it.first() == it.last() -> new TreeSet<>(it.partition());
      case PlanStep.Rank it when it.rankName() != null ->
          new TreeSet<>(PlanStep.concat(it.partition(), List.of(it.input().fields().size())));
      default -> null;
    };
  }

  /**
   * The column that a value is, perhaps after a cast that keeps different values different, or -1.
   */
  public static int source(RexNode value) {
    return value instanceof RexCall cast && RexUtil.isLosslessCast(cast)
        ? source(cast.getOperands().getFirst())
        : Rex.column(value);
  }

  private static @Nullable Set<Integer> within(
      @Nullable Collection<Integer> key, List<Integer> columns) {
    return key != null && columns.containsAll(key)
        ? new TreeSet<>(key.stream().map(columns::indexOf).toList())
        : null;
  }
}
