package dev.reprise.sql.compile;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Proves, in the plain cases, that no two INSERTs give one key at once: each key comes from one row
 * of a table or step that they all filter, and no row passes two of the filters.
 */
record ExclusiveInserts(StepIdentities identities) {
  /** A query as a condition and values of the columns of {@code base}, which has that key. */
  private record Choice(
      Object base, @Nullable Collection<Integer> key, RexNode condition, List<RexNode> values) {
    List<Integer> sources(List<Integer> columns) {
      return columns.stream().map(values::get).map(UniqueKey::source).toList();
    }
  }

  boolean holdsFor(List<InsertPlan> inserts) {
    List<Integer> key = inserts.getFirst().key();
    List<Choice> all = inserts.stream().map(it -> choiceOf(it.query())).toList();
    Choice first = all.getFirst();
    return first.key != null
        && first.sources(key).containsAll(first.key)
        && all.stream()
            .allMatch(
                it -> it.base.equals(first.base) && it.sources(key).equals(first.sources(key)))
        && IntStream.range(0, all.size())
            .allMatch(i ->
                all.subList(0, i).stream()
                    .allMatch(it -> exclude(it.condition, all.get(i).condition)));
  }

  private Choice choiceOf(PlanStep step) {
    List<RexNode> columns = Rex.columns(step.fields());
    return switch (step) {
      case PlanStep.Scan it ->
          new Choice(
              it.table(),
              it.table().primaryKey().isEmpty() ? null : it.table().primaryKey(),
              Rex.TRUE,
              columns.stream().map(column -> Rex.renumber(column, it.columns()::get)).toList());
      case PlanStep.Normalize it when Calcs.scanBeneath(it) != null -> choiceOf(it.input());
      case PlanStep.Calc it -> {
        Choice below = choiceOf(it.input());
        UnaryOperator<RexNode> inlined =
            node -> Rex.replace(node, ref -> below.values.get(ref.getIndex()));
        yield new Choice(
            below.base,
            below.key,
            Rex.and(List.of(below.condition, inlined.apply(it.condition()))),
            it.values().stream().map(inlined).toList());
      }
      default -> new Choice(identities.of(step), UniqueKey.of(step), Rex.TRUE, columns);
    };
  }

  private static boolean exclude(RexNode a, RexNode b) {
    if (a instanceof RexCall it && it.isA(SqlKind.OR)) {
      return it.getOperands().stream().allMatch(part -> exclude(part, b));
    } else if (b.isA(SqlKind.OR)) {
      return exclude(b, a);
    } else if (a instanceof RexCall it && it.isA(SqlKind.AND)) {
      return it.getOperands().stream().anyMatch(part -> exclude(part, b));
    } else if (b.isA(SqlKind.AND)) {
      return exclude(b, a);
    }
    return negates(a, b)
        || negates(b, a)
        || (a instanceof RexCall x && b instanceof RexCall y && areDisjoint(x, y));
  }

  private static boolean negates(RexNode a, RexNode b) {
    return a instanceof RexCall it
        && switch (it.getKind()) {
          case NOT, IS_NOT_TRUE -> areOne(it.getOperands().getFirst(), b);
          case IS_NULL ->
              (b.isA(SqlKind.IS_NOT_NULL) || b.isA(SqlKind.BINARY_COMPARISON))
                  && !b.isA(List.of(SqlKind.IS_DISTINCT_FROM, SqlKind.IS_NOT_DISTINCT_FROM))
                  && areOne(it.getOperands().getFirst(), ((RexCall) b).getOperands().getFirst());
          default -> false;
        };
  }

  /** Whether both compare one value with a constant, and no value passes both. */
  private static boolean areDisjoint(RexCall a, RexCall b) {
    if (a.getOperands().size() != 2
        || b.getOperands().size() != 2
        || !areOne(a.getOperands().getFirst(), b.getOperands().getFirst())) {
      return false;
    }
    Integer order = compare(a.getOperands().getLast(), b.getOperands().getLast());
    // With a's constant at 0 and b's two steps away, these values stand for all.
    return order != null
        && IntStream.rangeClosed(-3, 3)
            .noneMatch(it -> mayPass(a, it) && mayPass(b, it + 2 * Integer.signum(order)));
  }

  private static @Nullable Integer compare(RexNode a, RexNode b) {
    if (areOne(a, b)) {
      return 0;
    } else if (!(uncast(a) instanceof RexLiteral x && uncast(b) instanceof RexLiteral y)
        || x.isNull()
        || y.isNull()) {
      return null;
    } else if (SqlTypeUtil.isExactNumeric(x.getType()) && SqlTypeUtil.isExactNumeric(y.getType())) {
      return requireNonNull(x.getValueAs(BigDecimal.class))
          .compareTo(requireNonNull(y.getValueAs(BigDecimal.class)));
    } else if (SqlTypeUtil.isCharacter(x.getType()) && SqlTypeUtil.isCharacter(y.getType())) {
      return requireNonNull(x.getValueAs(String.class))
          .stripTrailing()
          .compareTo(requireNonNull(y.getValueAs(String.class)).stripTrailing());
    }
    return null;
  }

  private static RexNode uncast(RexNode value) {
    return value instanceof RexCall it && RexUtil.isLosslessCast(it)
        ? uncast(it.getOperands().getFirst())
        : value;
  }

  private static boolean mayPass(RexCall comparison, int aboveConstant) {
    return switch (comparison.getKind()) {
      case EQUALS -> aboveConstant == 0;
      case NOT_EQUALS -> aboveConstant != 0;
      case LESS_THAN -> aboveConstant < 0;
      case LESS_THAN_OR_EQUAL -> aboveConstant <= 0;
      case GREATER_THAN -> aboveConstant > 0;
      case GREATER_THAN_OR_EQUAL -> aboveConstant >= 0;
      default -> true;
    };
  }

  private static boolean areOne(RexNode a, RexNode b) {
    return Rex.varying(a).isEmpty()
        && Rex.text(a, it -> "$" + it).equals(Rex.text(b, it -> "$" + it));
  }
}
