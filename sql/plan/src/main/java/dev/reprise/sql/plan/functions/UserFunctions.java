package dev.reprise.sql.plan.functions;

import static java.util.stream.Collectors.joining;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds the SQL types of a user's class by its {@code eval} methods. */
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

  private UserFunctions() {}

  static List<Overload> overloads(String name, Class<?> type) {
    if (!Modifier.isPublic(type.getModifiers())
        || Modifier.isAbstract(type.getModifiers())
        || Stream.of(type.getConstructors()).noneMatch(it -> it.getParameterCount() == 0)) {
      throw refusal(type, "must be public, with a public constructor that has no parameters");
    }
    List<Overload> overloads = new ArrayList<>();
    for (Method method :
        Stream.of(type.getMethods()).sorted(Comparator.comparing(Method::toString)).toList()) {
      boolean own = !isFlinks(method.getDeclaringClass());
      if (own && Stream.of(method.getParameterTypes()).anyMatch(UserFunctions::isFlinks)) {
        throw refusal(type, "has the method " + method.getName() + ", which only Flink can call");
      } else if (method.getName().equals("eval") && !method.isBridge()) {
        String result = sqlType(method.getGenericReturnType(), type);
        if (RESULT_PRECISIONS.containsKey(result)
            && Stream.concat(Stream.of(method.getAnnotations()), Stream.of(type.getAnnotations()))
                .anyMatch(it -> isFlinks(it.annotationType()))) {
          throw refusal(
              type,
              "has a hint of Flink's for its result, which would be ignored; remove it, and CAST"
                  + " the result");
        }
        List<String> parameters =
            Stream.of(method.getParameters())
                .map(it ->
                    sqlType(
                        it.isVarArgs() ? it.getType().componentType() : it.getParameterizedType(),
                        type))
                .toList();
        overloads.add(
            new Overload(
                name, parameters, result + RESULT_PRECISIONS.getOrDefault(result, ""), method));
      }
    }
    if (overloads.isEmpty()) {
      throw refusal(type, "has no public method called eval; only scalar functions are supported");
    }
    return overloads;
  }

  private static boolean isFlinks(Class<?> type) {
    return type.getName().startsWith("org.apache.flink.");
  }

  private static String sqlType(Type javaType, Class<?> owner) {
    String name = null;
    if (javaType instanceof Class<?> plain) {
      name = TYPES.get(MethodType.methodType(plain).wrap().returnType().getName());
    } else if (javaType instanceof ParameterizedType generic
        && List.of(List.class, Map.class).contains(generic.getRawType())
        && Stream.of(generic.getActualTypeArguments())
            .allMatch(it -> it.getTypeName().startsWith("java.lang."))) {
      name =
          Stream.of(generic.getActualTypeArguments())
              .map(it -> sqlType(it, owner))
              .collect(
                  joining(", ", generic.getRawType().equals(List.class) ? "ARRAY<" : "MAP<", ">"));
    }
    if (name == null) {
      throw refusal(
          owner, "has an eval that uses " + javaType.getTypeName() + ", which has no SQL type");
    }
    return name;
  }

  private static SqlRefused refusal(Class<?> type, String predicate) {
    return new SqlRefused(Place.UNKNOWN, "the class " + type.getName() + " " + predicate);
  }
}
