package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.ExpressionCode;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.compile.tables.TableLookup;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.UniqueKey;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Translates a lookup join that asks its table for each row, and so keeps no state. */
final class LookupTranslator {
  private LookupTranslator() {}

  /** Null unless the right side is a table that can be asked. */
  static @Nullable RowFlow translate(PlanStep.TemporalJoin step, RowFlow left, Translation t) {
    PlanStep.Calc calc = Calcs.asCalc(step.right());
    TableLookup table = calc.input() instanceof PlanStep.Scan scan ? TableLookup.of(scan, t) : null;
    if (table == null) {
      return null;
    } else if (left.updates()) {
      throw new SqlRefused(
          Place.UNKNOWN,
          "this table can't be looked up for updating rows, since a retraction might get another"
              + " answer than the row that it retracts");
    }
    ExpressionCode found = t.expressions(table.columns("r"));
    ResultRow right =
        ResultRow.of(
            t.source(), calc.fields(), calc.values().stream().map(found::value).toList(), false);
    var sides =
        new JoinSides(
            t, left, new RowFlow("", right.type(), Map.of(), null, false, false), step.condition());
    SortedMap<Integer, JavaValue> question = new TreeMap<>();
    for (JoinSides.Equality equality : sides.equalities()) {
      int shown = UniqueKey.source(equality.right()) - sides.split();
      int column = shown < 0 ? -1 : UniqueKey.source(calc.values().get(shown));
      if (column >= 0 && !equality.matchesNull()) {
        JavaValue value = sides.expressions().value(equality.left());
        question.put(
            column,
            t.source().boxed(t.casts().sought(value, calc.input().fields().get(column).type())));
      }
    }
    if (question.isEmpty()) {
      throw new SqlRefused(
          Place.UNKNOWN, "a lookup join must compare a column of its table for equality");
    }
    ResultRow result = sides.result(step.fields(), step.type(), false);
    String code =
        """
        %s.flatMap(%s, (a, out) -> { boolean alone = %s;
              if (%s) for (var r : %s) if (%s) { var b = %s; if (%s) { alone = false; out.emit(%s); } }
              if (alone) { %s b = null; out.emit(%9$s); } })\
        """
            .formatted(
                left,
                result.token(),
                step.type().isOuterJoin(),
                question.values().stream()
                    .map(it -> it + " != null")
                    .collect(Collectors.joining(" && ")),
                table.find(question),
                found.isTrue(calc.condition()),
                right.inserted(),
                sides.expressions().isTrue(step.condition()),
                result.inserted(),
                right.type().name());
    return t.flow(result.type(), code).withRoles(left.roles(), left.window());
  }
}
