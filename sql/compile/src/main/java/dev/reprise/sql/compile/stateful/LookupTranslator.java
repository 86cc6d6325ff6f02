package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.ExpressionCode;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.compile.tables.TableLookup;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.type.SqlTypeUtil;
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
    // The table says which texts are equal, so a term that it was asked is tested on the question.
    List<JavaValue> asAsked =
        new ArrayList<>(PlanStep.concat(left.row().values("a"), right.type().values("b")));
    List<RexNode> texts = new ArrayList<>();
    List<RexNode> others = new ArrayList<>();
    for (RexNode term : RelOptUtil.conjunctions(step.condition())) {
      others.add(term);
      for (var equality : new JoinSides(t, left, sides.right(), term).equalities()) {
        int shown = UniqueKey.source(equality.right());
        int column = shown < 0 ? -1 : UniqueKey.source(calc.values().get(shown - sides.split()));
        if (column >= 0 && !equality.matchesNull()) {
          RelDataType type = calc.input().fields().get(column).type();
          JavaValue sought = t.casts().sought(sides.expressions().value(equality.left()), type);
          question.put(column, t.source().boxed(sought));
          if (SqlTypeUtil.isCharacter(type)) {
            asAsked.set(shown, t.casts().cast(sought, asAsked.get(shown).type()));
            texts.add(others.removeLast());
          }
        }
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
                t.expressions(asAsked).isTrue(Rex.and(texts))
                    + " && "
                    + sides.expressions().isTrue(Rex.and(others)),
                result.inserted(),
                right.type().name());
    return t.flow(result.type(), code).withRoles(left.roles(), left.window());
  }
}
