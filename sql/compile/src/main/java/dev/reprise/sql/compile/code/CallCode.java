package dev.reprise.sql.compile.code;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Primitives;
import dev.reprise.sql.plan.functions.FunctionCatalog;
import dev.reprise.sql.plan.functions.Overload;
import dev.reprise.sql.plan.functions.UserAggregate;
import dev.reprise.sql.plan.functions.UserFunction;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.ImplicitCasts;
import dev.reprise.sql.plan.types.SqlTypes;
import dev.reprise.sql.runtime.functions.OverflowGuard;
import dev.reprise.sql.runtime.functions.TimePart;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Writes calls of the runtime's functions, and of a user's own. */
public record CallCode(JavaSource source, CastCode casts) {
  /** A unit of time or a like keyword, as an argument. Its code is its name. */
  static JavaValue symbol(String name) {
    return JavaValue.notNull(name, SqlTypes.of(SqlTypeName.SYMBOL));
  }

  private static boolean isSymbol(JavaValue value) {
    return value.type().getSqlTypeName() == SqlTypeName.SYMBOL;
  }

  /** Calls the runtime's function of this name, and gives its result the type. */
  JavaValue builtIn(String name, List<JavaValue> arguments, RelDataType type) {
    List<RelDataType> types = arguments.stream().map(JavaValue::type).toList();
    Overload.Fit fit =
        FunctionCatalog.builtIn(name, types)
            .orElseThrow(() ->
                SqlRefused.unsupported(
                    Place.UNKNOWN,
                    "the function %s(%s)"
                        .formatted(
                            name, types.stream().map(SqlTypes::text).collect(joining(", ")))));
    JavaValue result = invoke(fit, arguments);
    if ((name.equals("FLOOR") || name.equals("CEIL"))
        && isSymbol(arguments.getLast())
        && !TimePart.valueOf(arguments.getLast().code()).isRoundingUnit()) {
      throw SqlRefused.unsupported(Place.UNKNOWN, name + " to " + arguments.getLast());
    }
    if (SqlTypeUtil.isDecimal(result.type()) && SqlTypeUtil.isDecimal(type)) {
      return CastCode.fitted(source, result, type);
    }
    if (name.startsWith("TO_TIMESTAMP")) {
      return source.strict(result, it -> CastCode.limit(source, it, type));
    }
    // Calcite's lengths of text are only estimates, so nothing is cut or padded to them.
    return ImplicitCasts.changeNothing(result.type(), type)
            || (SqlTypeUtil.isDatetime(type)
                && result.type().getSqlTypeName() == type.getSqlTypeName())
        ? new JavaValue(result.code(), SqlTypes.nullable(type, result.isNullable()))
        : casts.cast(result, type);
  }

  JavaValue invoke(Overload.Fit fit, List<JavaValue> arguments) {
    Method method = fit.method();
    List<Integer> all = Rex.range(0, arguments.size());
    List<Integer> computed =
        all.stream().filter(i -> constant(arguments.get(i), parameter(method, i)) == null).toList();
    return source.call(
        computed.stream().map(i -> casts.cast(arguments.get(i), fit.arguments().get(i))).toList(),
        i -> !isNullable(parameter(method, computed.get(i))),
        values -> {
          List<String> passed = new ArrayList<>();
          for (int i : all) {
            AnnotatedType parameter = parameter(method, i);
            passed.add(
                computed.contains(i)
                    ? parsed(values.get(computed.indexOf(i)), parameter)
                    : requireNonNull(constant(arguments.get(i), parameter)));
          }
          if (Stream.of(method.getParameterTypes()).anyMatch(ZoneRules.class::equals)) {
            passed.add(casts.zoneRules());
          }
          if (Stream.of(method.getParameterTypes()).anyMatch(TimeZone.class::equals)) {
            passed.add(casts.namedZone());
          }
          if (Stream.of(method.getParameterTypes()).anyMatch(OverflowGuard.class::equals)) {
            passed.add(source.overflow(SqlTypes.of(SqlTypeName.BIGINT)));
          }
          return new JavaValue(
              "%s.%s(%s)"
                  .formatted(
                      method.getDeclaringClass().getCanonicalName(),
                      method.getName(),
                      JavaSource.list(passed)),
              SqlTypes.nullable(fit.result(), isNullable(method.getAnnotatedReturnType())));
        });
  }

  /** As in Flink, the function is given each NULL that its parameter can hold. */
  JavaValue user(UserFunction function, List<JavaValue> arguments) {
    Overload.Fit fit = function.fit(arguments.stream().map(JavaValue::type).toList());
    List<JavaValue> converted =
        Rex.range(0, arguments.size()).stream()
            .map(i ->
                JavaTimes.convert(
                    source,
                    NestedCode.copied(source, casts.cast(arguments.get(i), fit.arguments().get(i))),
                    JavaTimes.typeFor(fit.arguments().get(i))))
            .toList();
    String call =
        fit.method().getReturnType() != void.class
            ? "return %s.eval(%s);"
            : source.type(fit.result())
                + " all = new ArrayList<>(); %s.setCollector(new"
                + " org.apache.flink.api.common.functions.util.ListCollector<>(all));"
                + " %1$s.eval(%s); return all;";
    String statements =
        ("try { "
                + call
                + " } catch (RuntimeException e) { throw e; } catch (Exception e) { throw new"
                + " IllegalStateException(e); }")
            .formatted(
                source.instanceOf(function.type()),
                JavaSource.list(
                    Rex.range(0, arguments.size()).stream()
                        .map(i -> passed(fit.method(), i, "a" + i))
                        .toList()));
    JavaValue result =
        source.call(
            converted,
            i ->
                parameter(fit.method(), i).getType() instanceof Class<?> type && type.isPrimitive(),
            values ->
                source.method(
                    values, SqlTypes.nullable(JavaTimes.typeFor(fit.result())), statements));
    return returned(source, result, fit.result());
  }

  /** The value of an empty accumulator. It is NULL if there is none, as an average has none. */
  JavaValue ofNoRows(UserAggregate function, RelDataType type) {
    return returned(
        source,
        source.method(
            List.of(),
            SqlTypes.nullable(JavaTimes.typeFor(type)),
            "try { return %s.getValue(%1$s.createAccumulator()); } catch (Exception e) { return null; }"
                .formatted(source.instanceOf(function.type))),
        type);
  }

  /** Makes a value of SQL from what a user's method has returned. */
  public static JavaValue returned(JavaSource source, JavaValue result, RelDataType type) {
    return SqlTypeUtil.isDecimal(type)
        ? CastCode.fitted(source, result, type)
        : JavaTimes.convert(source, NestedCode.copied(source, result), type);
  }

  /** An argument in its parameter's own form, boxed or not, so that Java chooses that overload. */
  public static String passed(Method method, int index, String argument) {
    return parameter(method, index).getType() instanceof Class<?> type
            && (type.isPrimitive() || Primitives.isWrapperType(type))
        ? "(%s) (%s)".formatted(type.getName(), argument)
        : argument;
  }

  private static AnnotatedType parameter(Method method, int index) {
    int last = method.getParameterCount() - 1;
    AnnotatedType type = method.getAnnotatedParameterTypes()[Math.min(index, last)];
    return method.isVarArgs() && index >= last
        ? ((AnnotatedArrayType) type).getAnnotatedGenericComponentType()
        : type;
  }

  private static boolean isNullable(AnnotatedType type) {
    return type.isAnnotationPresent(Nullable.class);
  }

  /**
   * The code for a keyword, or for a pattern that need be parsed only once. Null for any other
   * argument.
   */
  private @Nullable String constant(JavaValue argument, AnnotatedType parameter) {
    if (!(parameter.getType() instanceof Class<?> type)
        || !type.getName().startsWith("dev.reprise.")) {
      return null;
    } else if (!isSymbol(argument)) {
      return argument.code().matches("\"[^\"]*\"")
          ? source.member(
              "pattern",
              "private final %s # = %s;"
                  .formatted(type.getCanonicalName(), parsed(checked(argument, type), parameter)))
          : null;
    } else if (Stream.of(type.getEnumConstants())
        .noneMatch(it -> it.toString().equals(argument.code()))) {
      throw SqlRefused.unsupported(Place.UNKNOWN, argument.code());
    }
    return type.getCanonicalName() + "." + argument;
  }

  /** Refuses a literal that is no valid pattern of this class. */
  private static JavaValue checked(JavaValue literal, Class<?> type) {
    try {
      type.getMethod("of", String.class).invoke(null, JavaSource.unquote(literal.code()));
      return literal;
    } catch (ReflectiveOperationException e) {
      throw new SqlRefused(
          Place.UNKNOWN,
          String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
  }

  private static String parsed(JavaValue argument, AnnotatedType parameter) {
    return parameter.getType() instanceof Class<?> type && type.getName().startsWith("dev.reprise.")
        ? type.getCanonicalName() + ".of(" + argument + ")"
        : argument.code();
  }
}
