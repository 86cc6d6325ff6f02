package dev.reprise.sql.compile.code;

import dev.reprise.sql.plan.steps.Rex;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Calcite restates LEAST, NULLIF, BETWEEN, IN and the like with copies of their arguments. A call
 * that may give another value each time is still computed once for each place where it was written.
 */
final class RepeatedCalls {
  private record Written(SqlParserPos place, RexCall call) {
    static Written of(RexCall call) {
      return new Written(call.getParserPosition(), call);
    }
  }

  private final JavaSource source;
  private final Function<RexCall, JavaValue> writer;
  private final Map<Written, JavaValue> bound = new HashMap<>();
  private boolean inside;

  RepeatedCalls(JavaSource source, Function<RexCall, JavaValue> writer) {
    this.source = source;
    this.writer = writer;
  }

  JavaValue value(RexCall call) {
    JavaValue known = bound.isEmpty() ? null : bound.get(Written.of(call));
    return known != null ? known : around(call, () -> writer.apply(call));
  }

  /** The code that {@code body} gives for an expression, in which copies share their values. */
  JavaValue around(RexNode whole, Supplier<JavaValue> body) {
    if (inside) {
      return body.get();
    }
    inside = true;
    try {
      var locals = new StringBuilder();
      for (Written each : repeatedIn(whole)) {
        JavaValue value = writer.apply(each.call);
        String name = "once$" + bound.size();
        locals.append(
            "var %s = new Once<%s>(() -> %s); "
                .formatted(name, source.boxedType(value.type()), source.boxed(value)));
        bound.put(
            each,
            new JavaValue(
                "((%s) %s.get())".formatted(source.type(value.type()), name), value.type()));
      }
      JavaValue result = body.get();
      return locals.isEmpty()
          ? result
          : new JavaValue(
              "((%s) switch (0) { default -> { %syield %s; } })"
                  .formatted(source.type(result.type()), locals, result),
              result.type());
    } finally {
      inside = false;
      bound.clear();
    }
  }

  /** Each comes after those within it. */
  private static Set<Written> repeatedIn(RexNode whole) {
    Set<Written> seen = new HashSet<>();
    Set<Written> repeated = new LinkedHashSet<>();
    for (RexNode part : Rex.parts(whole).toList().reversed()) {
      if (part instanceof RexCall call
          && (call.getOperator().isDynamicFunction() || !call.getOperator().isDeterministic())
          && call.getParserPosition().getLineNum() > 0
          && !seen.add(Written.of(call))) {
        repeated.add(Written.of(call));
      }
    }
    return repeated;
  }
}
