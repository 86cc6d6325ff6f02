package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.CallCode;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaTimes;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.NestedCode;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.functions.Overload;
import dev.reprise.sql.plan.functions.UserAggregate;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/** Writes the calls of one of a user's aggregate functions. */
final class UserAggregateCode {
  private final Translation translation;
  private final JavaSource source;
  private final UserAggregate function;
  private final List<JavaValue> arguments;
  private final Overload.Fit fit;
  private final String instance;
  private final String totals;

  UserAggregateCode(Translation translation, UserAggregate function, List<JavaValue> arguments) {
    this.translation = translation;
    this.source = translation.source();
    this.function = function;
    this.arguments = arguments;
    fit = function.fit(arguments.stream().map(JavaValue::type).toList());
    instance = source.instanceOf(function.type);
    String accumulator = function.accumulator.getCanonicalName();
    totals =
        source.member(
            "totals", "private UserTotals<%s> #; // For %s.".formatted(accumulator, instance));
    // Until the level is raised, release 0.5.0 may run the script, and has no such codec.
    String codec =
        source.member(
            "codec",
            "private static <T> Format.Custom<T> #(Pipeline pipeline, Class<T> type) { try { return"
                + " ((StoredAsJson) pipeline).stateCodec(type); } catch (NoClassDefFoundError e) {"
                + " return pipeline.codec(type, Format.json()); } }");
    translation.statement(
        "%s = new UserTotals<>(%s(pipeline, %s.class), %s::createAccumulator)"
            .formatted(totals, codec, accumulator, instance));
  }

  /** Adds the call to the totals, and returns what makes its result. */
  Supplier<JavaValue> addTo(TotalsCode all, String name, String counts, boolean retracts) {
    if (retracts && !function.canRetract) {
      throw new SqlRefused(
          Place.UNKNOWN,
          function.getName() + " needs the method retract here, since rows may leave its total");
    }
    List<JavaValue> passed = new ArrayList<>();
    var condition = new StringJoiner(" && ").add(counts);
    for (JavaValue argument : arguments) {
      RelDataType type = fit.arguments().get(passed.size());
      passed.add(
          JavaTimes.convert(
              source,
              NestedCode.copied(source, translation.casts().cast(argument, type)),
              JavaTimes.typeFor(type)));
      if (argument.isNullable()
          && fit.method()
              .getParameterTypes()[Math.min(passed.size(), fit.method().getParameterCount() - 1)]
              .isPrimitive()) {
        condition.add(argument + " != null");
      }
    }
    String operands =
        "("
            + JavaSource.list(
                PlanStep.concat(
                    List.of("own"),
                    Rex.range(0, passed.size()).stream()
                        .map(i -> CallCode.passed(fit.method(), i + 1, passed.get(i).code()))
                        .toList()))
            + ");";
    TotalsCode.Slot slot =
        all.slot(name, SqlTypes.nullable(SqlTypes.of(SqlTypeName.VARCHAR)), "null", null);
    all.when(
        condition.toString(),
        "%s = %s.changed(%1$s, own -> { %s %s.accumulate%s return own; })"
            .formatted(
                slot,
                totals,
                retracts ? "if (w < 0) " + instance + ".retract" + operands + " else" : "",
                instance,
                operands));
    return () -> {
      RelDataType object = JavaTimes.typeFor(fit.result());
      JavaValue value =
          JavaValue.nullable(
              "%s.<%s>read(%s, %s::getValue)"
                  .formatted(totals, source.boxedType(object), all.get("a", slot), instance),
              object);
      return CallCode.returned(source, value, fit.result());
    };
  }
}
