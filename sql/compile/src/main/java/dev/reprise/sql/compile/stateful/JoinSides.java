package dev.reprise.sql.compile.stateful;

import static java.util.stream.Collectors.joining;

import dev.reprise.sql.compile.code.ExpressionCode;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * The two inputs of a join, and the equalities by which their rows are brought together. Code knows
 * the left row as {@code a} and the right one as {@code b}.
 */
record JoinSides(Translation t, RowFlow left, RowFlow right, RexNode condition) {
  /** A term of the condition. Both expressions count columns as the whole condition does. */
  record Equality(RexNode left, RexNode right, boolean matchesNull) {}

  /** The index of the right side's first column. */
  int split() {
    return left.row().fields().size();
  }

  ExpressionCode expressions() {
    return t.expressions(PlanStep.concat(left.row().values("a"), right.row().values("b")));
  }

  List<Equality> equalities() {
    List<Equality> found = new ArrayList<>();
    for (RexNode term : RelOptUtil.conjunctions(condition)) {
      RexNode plain =
          term instanceof RexCall given
              ? RelOptUtil.collapseExpandedIsNotDistinctFromExpr(given, SqlTypes.REX)
              : term;
      if (plain instanceof RexCall call
          && (call.isA(SqlKind.EQUALS) || call.isA(SqlKind.IS_NOT_DISTINCT_FROM))) {
        for (List<RexNode> pair : List.of(call.getOperands(), call.getOperands().reversed())) {
          if (usesOnly(pair.getFirst(), true)
              && usesOnly(pair.getLast(), false)
              && commonType(pair.getFirst(), pair.getLast()) != null) {
            found.add(new Equality(pair.getFirst(), pair.getLast(), !call.isA(SqlKind.EQUALS)));
          }
        }
      }
    }
    return found;
  }

  /** Some columns of the results, and those that the condition makes equal to them. */
  Set<Integer> withEquals(Set<Integer> columns) {
    Set<Integer> all = new HashSet<>(columns);
    for (Equality equality : equalities()) {
      List<Integer> pair = List.of(Rex.column(equality.left), Rex.column(equality.right));
      if (!pair.contains(-1) && pair.stream().anyMatch(columns::contains)) {
        all.addAll(pair);
      }
    }
    return all;
  }

  /** Whether results that agree in these columns have one value of each of the keys. */
  boolean dividesOnlyBy(List<Equality> keys, Set<Integer> columns) {
    return keys.stream()
        .allMatch(it ->
            columns.containsAll(Rex.used(List.of(it.left)))
                || columns.containsAll(Rex.used(List.of(it.right))));
  }

  /** Outside UTC, the watermark of a TIMESTAMP says nothing of a TIMESTAMP_LTZ. */
  void requireLikeTimes(int leftTime, int rightTime) {
    Field a = left.row().fields().get(leftTime);
    Field b = right.row().fields().get(rightTime);
    if (a.type().getSqlTypeName() != b.type().getSqlTypeName()
        && !t.settings().zone().normalized().equals(ZoneOffset.UTC)) {
      throw new SqlRefused(
          Place.UNKNOWN,
          "a join by event time needs one type of time on both sides, but %s is a %s and %s is a %s; put one table's WATERMARK on a computed column that casts its time"
              .formatted(a.name(), SqlTypes.text(a.type()), b.name(), SqlTypes.text(b.type())));
    }
  }

  /** The code of one side's {@code KeyedFlow}. */
  String keyed(List<Equality> keys, boolean isLeft) {
    List<JavaValue> lefts = keyValues(keys, true);
    List<JavaValue> rights = keyValues(keys, false);
    List<Field> fields = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      String name = left.row().fields().get(Rex.used(List.of(keys.get(i).left)).first()).name();
      fields.add(
          new Field(name, lefts.get(i).type())
              .nullable(lefts.get(i).isNullable() || rights.get(i).isNullable()));
    }
    RowClass key = t.source().record(fields, false);
    return "%s.keyBy(%s, %s -> %s)"
        .formatted(
            isLeft ? left : right,
            key.token(),
            isLeft ? "a" : "b",
            key.create(isLeft ? lefts : rights));
  }

  /** A Java predicate that is false for a row whose NULL key can match nothing. */
  String canPair(boolean isLeft) {
    return (isLeft ? "a -> true" : "b -> true")
        + keyValues(equalities().stream().filter(it -> !it.matchesNull).toList(), isLeft).stream()
            .filter(JavaValue::isNullable)
            .map(it -> " && " + it + " != null")
            .collect(joining());
  }

  /** The joined row. A side that the join may pad can be null. */
  ResultRow result(List<Field> fields, JoinRelType type, boolean updates) {
    return ResultRow.of(
        t.source(),
        fields,
        PlanStep.concat(
            values(left, "a", type.generatesNullsOnLeft()),
            values(right, "b", type.generatesNullsOnRight())),
        updates);
  }

  /** The code of a {@code JoinRule}. */
  String rule(JoinRelType type, ResultRow result) {
    return "new JoinRule<%s, %s, %s>(%1$s.class, %2$s.class, %s, %s, (a, b) -> %s, %3$s.class, (a, b, w) -> %s)"
        .formatted(
            left.row().name(),
            right.row().name(),
            result.type().name(),
            type.generatesNullsOnRight(),
            type.generatesNullsOnLeft(),
            expressions().isTrue(condition),
            result.type().create(result.values(), "w"));
  }

  private List<JavaValue> values(RowFlow side, String variable, boolean padded) {
    return side.row().values(variable).stream()
        .map(it ->
            padded
                ? JavaValue.nullable(
                    "(%s == null ? null : %s)".formatted(variable, t.source().boxed(it)), it.type())
                : it)
        .toList();
  }

  private List<JavaValue> keyValues(List<Equality> keys, boolean isLeft) {
    return keys.stream()
        .map(it ->
            RowKey.shortened(
                t.source(),
                t.casts()
                    .cast(
                        t.casts()
                            .comparedWith(
                                expressions().value(isLeft ? it.left : it.right),
                                (isLeft ? it.right : it.left).getType()),
                        Objects.requireNonNull(commonType(it.left, it.right)))))
        .toList();
  }

  /**
   * A type in which equal values of the two expressions have equal bytes, or null if none is known.
   */
  private static @Nullable RelDataType commonType(RexNode a, RexNode b) {
    if (SqlTypeUtil.isCharacter(a.getType()) || SqlTypeUtil.isCharacter(b.getType())) {
      return SqlTypeUtil.isCharacter(a.getType()) == SqlTypeUtil.isCharacter(b.getType())
          ? SqlTypes.of(SqlTypeName.VARCHAR)
          : null;
    }
    return SqlTypes.FACTORY.leastRestrictive(List.of(a.getType(), b.getType()));
  }

  private boolean usesOnly(RexNode node, boolean isLeft) {
    Set<Integer> used = Rex.used(List.of(node));
    return !used.isEmpty() && used.stream().allMatch(it -> (it < split()) == isLeft);
  }
}
