package dev.reprise.sql.plan.functions;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.plan.syntax.TypeParser;
import dev.reprise.sql.plan.types.ImplicitCasts;
import dev.reprise.sql.plan.types.SqlTypes;
import dev.reprise.sql.runtime.functions.Library;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * One method that a function may stand for.
 *
 * @param parameters types such as {@code STRING} or {@code ARRAY<T>}; the last repeats if the
 *     method is variadic
 */
public record Overload(String name, List<String> parameters, String result, Method method) {
  private static final Pattern SIGNATURE = Pattern.compile("(.+?)\\((.*?)\\) (.+)");
  private static final Pattern TYPE = Pattern.compile("\\w+(<[^>]*>)?");
  private static final Pattern GENERIC = Pattern.compile("(ARRAY|MAP)<(.*)>");
  private static final int UNFIT = 1000;

  /** The type variable that stands only for types whose values are {@link Comparable}. */
  private static final String ORDERED = "O";

  static Overload parse(String signature, Method method) {
    Matcher parts = SIGNATURE.matcher(signature);
    if (!parts.matches()) {
      throw new IllegalStateException("not a signature: " + signature);
    }
    return new Overload(parts.group(1), split(parts.group(2)), parts.group(3), method);
  }

  private static List<String> split(String types) {
    return TYPE.matcher(types).results().map(MatchResult::group).toList();
  }

  /**
   * An overload that fits a call.
   *
   * @param arguments what each argument is to be converted to
   * @param cost how far those conversions go
   */
  public record Fit(Method method, List<RelDataType> arguments, RelDataType result, int cost) {}

  /** Null if it does not take such arguments. */
  @Nullable Fit fit(List<RelDataType> arguments) {
    if (method.isVarArgs()
        ? arguments.size()
            < parameters.size() - (Library.CLASSES.contains(method.getDeclaringClass()) ? 0 : 1)
        : arguments.size() != parameters.size()) {
      return null;
    }
    Map<String, RelDataType> variables = new HashMap<>();
    int cost = 0;
    for (int i = 0; i < arguments.size(); i++) {
      cost += cost(parameter(i), arguments.get(i), variables);
    }
    if (cost >= UNFIT) {
      return null;
    }
    List<RelDataType> converted = new ArrayList<>();
    for (RelDataType argument : arguments) {
      String parameter = parameter(converted.size());
      converted.add(
          parameter.equals(kind(argument))
              ? argument
              : parameter.equals("DECIMAL") ? SqlTypes.decimal(19, 0) : type(parameter, variables));
    }
    return new Fit(method, converted, type(result, variables), cost);
  }

  private String parameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  private static int cost(
      String parameter, RelDataType argument, Map<String, RelDataType> variables) {
    Matcher generic = GENERIC.matcher(parameter);
    if (parameter.equals(ORDERED)
        && (!SqlTypes.parts(argument).isEmpty() || SqlTypeUtil.isBinary(argument))) {
      return UNFIT;
    } else if (parameter.length() == 1) {
      RelDataType common =
          SqlTypes.FACTORY.leastRestrictive(
              List.of(variables.getOrDefault(parameter, argument), argument));
      variables.put(parameter, Objects.requireNonNullElse(common, argument));
      return common == null ? UNFIT : 0;
    } else if (generic.matches()) {
      List<String> inside = split(generic.group(2));
      return generic.group(1).equals(kind(argument))
          ? IntStream.range(0, inside.size())
              .map(i -> cost(inside.get(i), SqlTypes.parts(argument).get(i), variables))
              .sum()
          : UNFIT;
    } else if (parameter.replaceFirst("\\(.*", "").equals(kind(argument))) {
      return 0;
    } else if (parameter.equals("SYMBOL")) {
      return UNFIT;
    }
    int steps =
        ImplicitCasts.widening(
            argument.getSqlTypeName(), TypeParser.parse(parameter).getSqlTypeName());
    // A DOUBLE keeps more digits than a FLOAT, so it is the nearer.
    return steps > 0
        ? steps + (parameter.equals("FLOAT") ? 2 : 0)
        : argument.getSqlTypeName() == SqlTypeName.NULL ? 1 : UNFIT;
  }

  /** A type's name in a signature. */
  static String kind(RelDataType type) {
    return SqlTypeUtil.isCharacter(type)
        ? "STRING"
        : SqlTypeUtil.isBinary(type) ? "BYTES" : SqlTypes.text(type).replaceFirst("[(<].*", "");
  }

  private static RelDataType type(String text, Map<String, RelDataType> variables) {
    Matcher generic = GENERIC.matcher(text);
    if (!generic.matches()) {
      return text.length() == 1
          ? SqlTypes.nullable(requireNonNull(variables.get(text)))
          : TypeParser.parse(text.matches("TIME\\w*") ? text + "(3)" : text);
    }
    List<RelDataType> inside =
        split(generic.group(2)).stream().map(it -> type(it, variables)).toList();
    return SqlTypes.nullable(
        inside.size() == 1
            ? SqlTypes.FACTORY.createArrayType(inside.getFirst(), -1)
            : SqlTypes.FACTORY.createMapType(inside.getFirst(), inside.getLast()));
  }

  @Override
  public String toString() {
    return name + "(" + String.join(", ", parameters) + (method.isVarArgs() ? "...)" : ")");
  }
}
