package dev.reprise.sql.plan.functions;

import static java.util.stream.Collectors.joining;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.lang.annotation.Annotation;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlOperator;

/** Makes a function of a user's class, whose methods have the names that Flink gives them. */
final class UserFunctions {
  private static final Map<String, String> TYPES =
      Map.ofEntries(
          Map.entry("java.lang.Boolean", "BOOLEAN"),
          Map.entry("java.lang.Byte", "TINYINT"),
          Map.entry("java.lang.Short", "SMALLINT"),
          Map.entry("java.lang.Integer", "INT"),
          Map.entry("java.lang.Long", "BIGINT"),
          Map.entry("java.lang.Float", "FLOAT"),
          Map.entry("java.lang.Double", "DOUBLE"),
          Map.entry("java.lang.String", "STRING"),
          Map.entry("[B", "BYTES"),
          Map.entry("java.math.BigDecimal", "DECIMAL"),
          Map.entry("java.time.LocalDate", "DATE"),
          Map.entry("java.time.LocalTime", "TIME"),
          Map.entry("java.time.LocalDateTime", "TIMESTAMP"),
          Map.entry("java.time.Instant", "TIMESTAMP_LTZ"));

  private static final Map<String, String> RESULT_PRECISIONS =
      Map.of("DECIMAL", "(38, 18)", "TIMESTAMP", "(6)", "TIMESTAMP_LTZ", "(6)");

  private static final String TYPE_HINT = "org.apache.flink.table.annotation.DataTypeHint";

  private final String name;
  private final Class<?> type;
  private final List<Method> methods;

  UserFunctions(String name, Class<?> type) {
    this.name = name;
    this.type = type;
    methods =
        Stream.of(type.getMethods())
            .filter(it -> !it.isBridge() && !isFlinks(it.getDeclaringClass()))
            .sorted(Comparator.comparing(Method::toString))
            .toList();
  }

  SqlOperator operator() {
    if (!Modifier.isPublic(type.getModifiers())
        || Modifier.isAbstract(type.getModifiers())
        || Stream.of(type.getConstructors())
            .noneMatch(it -> it.getParameterCount() == 0 && it.getExceptionTypes().length == 0)) {
      throw refusal("must be public, with a public constructor that takes and throws nothing");
    }
    for (Method method : methods) {
      if (Stream.of(method.getParameterTypes()).anyMatch(UserFunctions::isFlinks)) {
        throw refusal("has the method " + method.getName() + ", which only Flink can call");
      }
    }
    if (!named("eval").isEmpty()) {
      return new UserFunction(
          name, type, named("eval").stream().map(it -> overload(it, 0, resultOf(it))).toList());
    } else if (Stream.of("createAccumulator", "accumulate", "getValue")
        .anyMatch(it -> named(it).isEmpty())) {
      throw refusal(
          "needs the public method eval, or else createAccumulator, accumulate and getValue");
    }
    String result = resultOf(named("getValue").getFirst());
    return new UserAggregate(
        name,
        type,
        named("createAccumulator").getFirst().getReturnType(),
        !named("retract").isEmpty(),
        named("accumulate").stream().map(it -> overload(it, 1, result)).toList());
  }

  private List<Method> named(String method) {
    return methods.stream().filter(it -> it.getName().equals(method)).toList();
  }

  private Overload overload(Method method, int skipped, String result) {
    return new Overload(
        name,
        Stream.of(method.getParameters()).skip(skipped).map(this::typeOf).toList(),
        result,
        method);
  }

  /** With the digits that any of Flink's hints gives it. */
  private String typeOf(Parameter parameter) {
    String plain =
        sqlType(
            parameter.isVarArgs()
                ? parameter.getType().componentType()
                : parameter.getParameterizedType());
    return Stream.of(parameter.getAnnotations())
        .filter(it ->
            RESULT_PRECISIONS.containsKey(plain) && it.annotationType().getName().equals(TYPE_HINT))
        .map(UserFunctions::hinted)
        .filter(it -> it.matches(plain + "\\(\\d+(,\\d+)?\\)"))
        .findAny()
        .orElse(plain);
  }

  private static String hinted(Annotation hint) {
    try {
      String type = (String) hint.annotationType().getMethod("value").invoke(hint);
      return type.toUpperCase(Locale.ROOT).replace("NOT NULL", "").replace(" ", "");
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A subclass of Flink's TableFunction gives an array of what it collects. */
  private String resultOf(Method method) {
    if (method.getReturnType() == void.class
        && type.getGenericSuperclass() instanceof ParameterizedType parent
        && parent
            .getTypeName()
            .startsWith("org.apache.flink.table.functions.TableFunction<java.lang.")) {
      return "ARRAY<" + sqlType(parent.getActualTypeArguments()[0]) + ">";
    }
    String result = sqlType(method.getGenericReturnType());
    if (RESULT_PRECISIONS.containsKey(result)
        && Stream.concat(Stream.of(method.getAnnotations()), Stream.of(type.getAnnotations()))
            .anyMatch(it -> isFlinks(it.annotationType()))) {
      throw refusal(
          "has a hint of Flink's for its result, which would be ignored; remove it, and CAST the"
              + " result");
    }
    return result + RESULT_PRECISIONS.getOrDefault(result, "");
  }

  private static boolean isFlinks(Class<?> type) {
    return type.getName().startsWith("org.apache.flink.");
  }

  private String sqlType(Type javaType) {
    String found = null;
    if (javaType instanceof Class<?> plain) {
      found = TYPES.get(MethodType.methodType(plain).wrap().returnType().getName());
    } else if (javaType instanceof ParameterizedType generic
        && generic.getTypeName().matches("java\\.util\\.(List|Map)<(java\\.lang\\.\\w+,? ?)+>")) {
      Type[] parts = generic.getActualTypeArguments();
      found =
          Stream.of(parts)
              .map(this::sqlType)
              .collect(joining(", ", parts.length == 1 ? "ARRAY<" : "MAP<", ">"));
    }
    if (found == null) {
      throw refusal("takes or returns " + javaType.getTypeName() + ", which has no SQL type");
    }
    return found;
  }

  private SqlRefused refusal(String predicate) {
    return new SqlRefused(Place.UNKNOWN, "the class " + type.getName() + " " + predicate);
  }
}
