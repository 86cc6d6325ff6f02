package dev.reprise.sql.plan.steps;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.plan.Strong;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Small tools for expressions. */
public final class Rex {
  public static final RexNode TRUE = SqlTypes.REX.makeLiteral(true);

  /**
   * Its first operand. The second is computed only because it may stop the script, and means
   * nothing to an upgrade.
   */
  public static final SqlOperator CHECKED =
      new SqlSpecialOperator("CHECKED", SqlKind.OTHER) {
        // Outer joins are planned by what is NULL for NULLs.
        @Override
        public Supplier<Strong.Policy> getStrongPolicyInference() {
          return () -> Strong.Policy.ANY;
        }
      };

  /** Stops the script unless its first operand is a multiple of the second. */
  public static final SqlOperator WHOLE_MILLIS =
      new SqlSpecialOperator("WHOLE_MILLIS", SqlKind.OTHER);

  private Rex() {}

  public static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }

  /** A reference to each of the fields. */
  public static List<RexNode> columns(List<Field> fields) {
    return IntStream.range(0, fields.size())
        .<RexNode>mapToObj(i -> new RexInputRef(i, fields.get(i).type()))
        .toList();
  }

  /**
   * The index of the column that the expression is, or -1. A cast that changes only NOT NULL
   * doesn't count.
   */
  public static int column(RexNode node) {
    return RexUtil.removeNullabilityCast(SqlTypes.FACTORY, node) instanceof RexInputRef ref
        ? ref.getIndex()
        : -1;
  }

  public static SortedSet<Integer> used(List<RexNode> nodes) {
    return new TreeSet<>(RelOptUtil.InputFinder.bits(nodes, null).asList());
  }

  /** Puts other expressions in place of the columns. */
  public static RexNode replace(RexNode node, Function<RexInputRef, RexNode> replacement) {
    return node.accept(
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef ref) {
            return replacement.apply(ref);
          }
        });
  }

  public static RexNode renumber(RexNode node, IntUnaryOperator index) {
    return replace(node, ref -> new RexInputRef(index.applyAsInt(ref.getIndex()), ref.getType()));
  }

  public static RexNode and(List<RexNode> conditions) {
    return RexUtil.composeConjunction(SqlTypes.REX, conditions);
  }

  /** Changes the type, but not whether the value may be NULL. */
  public static RexNode cast(RexNode value, RelDataType type) {
    return SqlTypes.REX.makeCast(SqlTypes.nullable(type, value.getType().isNullable()), value);
  }

  /** The expression, and all those within it. */
  public static Stream<RexNode> parts(RexNode node) {
    List<RexNode> inside =
        switch (node) {
          case RexCall call -> call.getOperands();
          case RexFieldAccess access -> List.of(access.getReferenceExpr());
          default -> List.of();
        };
    return Stream.concat(Stream.of(node), inside.stream().flatMap(Rex::parts));
  }

  /** A call within the expression that may give another value each time, such as NOW or UUID. */
  public static Optional<RexCall> varying(RexNode node) {
    return parts(node)
        .filter(it ->
            it instanceof RexCall call
                && (call.getOperator().isDynamicFunction()
                    || !call.getOperator().isDeterministic()))
        .map(RexCall.class::cast)
        .findFirst();
  }

  /**
   * The expression as text. Upgrades compare it with what earlier releases gave, so its form is
   * fixed.
   */
  public static String text(RexNode node, IntFunction<String> column) {
    return switch (RexUtil.removeNullabilityCast(SqlTypes.FACTORY, node)) {
      case RexInputRef ref -> column.apply(ref.getIndex());
      case RexFieldAccess access ->
          text(access.getReferenceExpr(), column) + "." + access.getField().getName();
      case RexLiteral literal -> text(literal);
      case RexCall call
          when call.getOperator().equals(FilteredArguments.IF_COUNTED)
              || call.getOperator().equals(CHECKED) ->
          text(call.getOperands().getFirst(), column);
      case RexCall call -> {
        List<String> operands = call.getOperands().stream().map(it -> text(it, column)).toList();
        String name = call.getOperator().getName();
        if (call.isA(SqlKind.CAST) || call.isA(SqlKind.SAFE_CAST)) {
          yield name + "(" + operands.getFirst() + " AS " + SqlTypes.text(call.getType()) + ")";
        }
        yield call.getOperator() instanceof SqlBinaryOperator
                || (name.length() == 1 && operands.size() == 2)
            ? "(" + String.join(" " + name + " ", operands) + ")"
            : name + "(" + String.join(", ", operands) + ")";
      }
      default -> node.toString();
    };
  }

  private static String text(RexLiteral literal) {
    RelDataType type = literal.getType();
    if (literal.isNull()) {
      return "NULL";
    } else if (SqlTypeUtil.isCharacter(type)) {
      return "'" + requireNonNull(literal.getValueAs(String.class)).replace("'", "''") + "'";
    } else if (SqlTypeUtil.isInterval(type)) {
      return literal.getValueAs(Long.class)
          + (type.getFamily() == SqlTypeFamily.INTERVAL_YEAR_MONTH ? " months" : " ms");
    }
    return String.valueOf(literal.getValueAs(Comparable.class));
  }
}
