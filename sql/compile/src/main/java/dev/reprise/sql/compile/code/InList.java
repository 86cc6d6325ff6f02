package dev.reprise.sql.compile.code;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * A long IN of whole numbers or text, which Calcite has spelt out with OR. It becomes a look-up in
 * a set.
 */
record InList(RexNode sought, List<String> texts) {
  private static final int SHORTEST = 16;
  private static final String SEPARATOR = "\0";

  /** Null if the call is anything else. */
  static @Nullable InList of(RexCall call) {
    if (!call.isA(SqlKind.OR) || call.operandCount() < SHORTEST) {
      return null;
    }
    Set<RexNode> sought = new HashSet<>();
    List<String> texts = new ArrayList<>();
    for (RexNode term : call.getOperands()) {
      if (!(term instanceof RexCall equality) || !equality.isA(SqlKind.EQUALS)) {
        return null;
      }
      RexNode value = equality.getOperands().getFirst();
      RexNode constant = equality.getOperands().getLast();
      String text =
          (RexUtil.isLosslessCast(constant) ? RexUtil.removeCast(constant) : constant)
                  instanceof RexLiteral literal
              ? text(literal, value.getType())
              : null;
      if (text == null || text.contains(SEPARATOR)) {
        return null;
      }
      sought.add(value);
      texts.add(text);
    }
    return sought.size() == 1 ? new InList(sought.iterator().next(), texts) : null;
  }

  private static @Nullable String text(RexLiteral literal, RelDataType compared) {
    if (SqlTypeUtil.isIntType(compared) && SqlTypeUtil.isIntType(literal.getType())) {
      return Objects.toString(literal.getValueAs(Long.class), null);
    }
    return SqlTypeUtil.isCharacter(compared) && SqlTypeUtil.isCharacter(literal.getType())
        ? literal.getValueAs(String.class)
        : null;
  }

  JavaValue contains(JavaValue value, JavaSource source) {
    boolean numbers = SqlTypeUtil.isIntType(sought.getType());
    String set =
        source.constant(
            "Set<?>",
            "Set.copyOf(Arrays.stream(%s.split(%s, -1))%s.toList())"
                .formatted(
                    JavaSource.quote(String.join(SEPARATOR, texts)),
                    JavaSource.quote(SEPARATOR),
                    numbers ? ".map(Long::valueOf)" : ""));
    return source.strict(
        value,
        it -> JavaValue.ofBoolean(set + ".contains(" + (numbers ? "(long) " : "") + it + ")"));
  }
}
