package dev.reprise.sql.compile.code;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** The members of the one class that a script becomes. Equal members are written once. */
public final class JavaSource {
  private static final int LONGEST_LITERAL = 16_000;

  /** The JVM allows a method 255 words, and a parameter may take two. */
  private static final int MOST_PARAMETERS = 120;

  /** Each member's name, by its text, in which # stands for that name. */
  private final Map<String, String> members = new LinkedHashMap<>();

  /** The lines of the script that use each member, by its text. */
  private final Map<String, Set<Integer>> users = new HashMap<>();

  private Place place = Place.UNKNOWN;

  private final Set<Class<?>> userClasses = new LinkedHashSet<>();

  /** For the code of a ROW value, what gives one of its fields without making the row. */
  final Map<String, IntFunction<JavaValue>> shortcuts = new HashMap<>();

  private final int planVersion;

  public JavaSource(int planVersion) {
    this.planVersion = planVersion;
  }

  /** Whether the script's plan version has a rule. */
  public boolean follows(PlanRule rule) {
    return rule.isIn(planVersion);
  }

  /**
   * The code of the {@code OverflowGuard} for a value of this type at the place that is translated.
   */
  public String overflow(RelDataType type) {
    return "new OverflowGuard(" + quote(target(type)) + ")";
  }

  /** A type and the place that is being translated, in words for a message. */
  public String target(RelDataType type) {
    return SqlTypes.text(SqlTypes.nullable(type)) + (place.line() > 0 ? " at " + place : "");
  }

  /** How many bits the Java type has that holds a whole number, a time or an interval. */
  public int bits(RelDataType type) {
    return switch (boxedType(type)) {
      case "Byte" -> Byte.SIZE;
      case "Short" -> Short.SIZE;
      case "Integer" -> Integer.SIZE;
      default -> Long.SIZE;
    };
  }

  /** A Java literal with exactly this text. */
  public static String quote(String text) {
    if (text.length() > LONGEST_LITERAL) {
      return quote(text.substring(0, LONGEST_LITERAL))
          + ".concat("
          + quote(text.substring(LONGEST_LITERAL))
          + ")";
    }
    var literal = new StringBuilder("\"");
    text.chars()
        .forEach(c ->
            literal.append(
                c > '~'
                    ? "\\u%04x".formatted(c)
                    : c < ' ' || c == '"' || c == '#' || c == '\\'
                        ? "\\%03o".formatted(c)
                        : Character.toString(c)));
    return literal.append('"').toString();
  }

  /** The text of one literal that {@link #quote} gave. */
  static String unquote(String literal) {
    return Pattern.compile("\\\\u(....)")
        .matcher(literal.substring(1, literal.length() - 1))
        .replaceAll(it -> Character.toString(HexFormat.fromHexDigits(it.group(1))))
        .translateEscapes();
  }

  /** The items with commas between them, as for a call. */
  public static String list(List<?> items) {
    return items.stream().map(Object::toString).collect(joining(", "));
  }

  /**
   * Adds a member and returns its name, for which # stands in its text. {@link #quote} never writes
   * one.
   */
  public String member(String prefix, String text) {
    users.computeIfAbsent(text, _ -> new TreeSet<>()).add(place.line());
    return members.computeIfAbsent(text, _ -> prefix + digest(text));
  }

  /**
   * A name that follows from the text outlives edits elsewhere, so that an upgrade need not rewrite
   * state.
   */
  private static String digest(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 12);
  }

  /** Adds a static field, and returns its name. Tasks share it, so its value must never change. */
  public String constant(String type, String value) {
    return member("C", "private static final " + type + " # = " + value + ";");
  }

  /** The instance of a user's class that each task has to itself. */
  public String instanceOf(Class<?> type) {
    userClasses.add(type);
    return member("user", "private final %s # = new %1$s();".formatted(type.getCanonicalName()));
  }

  public Set<Class<?>> userClasses() {
    return userClasses;
  }

  /** A record of these fields. One that is {@code weighted} is a row of an updating flow. */
  public RowClass record(List<Field> fields, boolean weighted) {
    return RowClass.declare(this, fields, weighted, "");
  }

  /** The record for values of a ROW type. Each of its fields may be null. */
  public RowClass record(RelDataType row) {
    return record(Field.of(row).stream().map(it -> it.nullable(true)).toList(), false);
  }

  /** The Java type of a {@link JavaValue} of this SQL type. */
  public String type(RelDataType type) {
    String boxed = boxedType(type);
    return type.isNullable() || !isPrimitive(type)
        ? boxed
        : boxed.equals("Integer") ? "int" : boxed.toLowerCase(Locale.ROOT);
  }

  public String boxedType(RelDataType type) {
    if (type instanceof RelDataTypeFactoryImpl.JavaType foreign) {
      return foreign.getJavaClass().getSimpleName();
    }
    List<RelDataType> parts = SqlTypes.parts(type);
    return switch (type.getSqlTypeName()) {
      case BOOLEAN -> "Boolean";
      case TINYINT -> "Byte";
      case SMALLINT -> "Short";
      case INTEGER, DATE, TIME, INTERVAL_YEAR, INTERVAL_YEAR_MONTH, INTERVAL_MONTH -> "Integer";
      case BIGINT, TIMESTAMP, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> "Long";
      case REAL -> "Float";
      case FLOAT, DOUBLE -> "Double";
      case DECIMAL -> "BigDecimal";
      case CHAR, VARCHAR, NULL -> "String";
      case BINARY, VARBINARY -> "byte[]";
      case ROW -> record(type).name();
      case ARRAY -> "List<" + nullableType(parts.getFirst()) + ">";
      case MAP -> "Map<" + boxedType(parts.getFirst()) + ", " + nullableType(parts.getLast()) + ">";
      default -> {
        if (!SqlTypeUtil.isInterval(type)) {
          throw SqlRefused.unsupported(Place.UNKNOWN, "the type " + SqlTypes.text(type));
        }
        yield "Long";
      }
    };
  }

  /** The type as a record's component declares it. */
  public String declaredType(RelDataType type) {
    return type.isNullable() ? nullableType(type) : shownAs(type) + type(type);
  }

  private static String shownAs(RelDataType type) {
    return SqlTypeUtil.isDatetime(type) && !RelDataTypeFactoryImpl.isJavaType(type)
        ? "@ShownAs(ShownAs.Time." + SqlTypes.text(type).replaceFirst("\\(.*", "") + ") "
        : "";
  }

  private String nullableType(RelDataType type) {
    String boxed = boxedType(type);
    return boxed.equals("byte[]") ? "byte @Nullable []" : shownAs(type) + "@Nullable " + boxed;
  }

  boolean isPrimitive(RelDataType type) {
    return boxedType(type).matches("Boolean|Byte|Short|Integer|Long|Float|Double");
  }

  public JavaValue nullOf(RelDataType type) {
    return JavaValue.nullable("((" + boxedType(type) + ") null)", type);
  }

  /** The same value, with a nullable type. */
  public JavaValue boxed(JavaValue value) {
    return value.isNullable()
        ? value
        : JavaValue.nullable("((" + boxedType(value.type()) + ") (" + value + "))", value.type());
  }

  /**
   * Computes each argument once, and gives NULL if any is NULL. Otherwise it gives what {@code
   * body} makes of them, which may use each any number of times, but no other variable.
   */
  public JavaValue strict(List<JavaValue> arguments, Function<List<JavaValue>, JavaValue> body) {
    return call(arguments, _ -> true, body);
  }

  public JavaValue strict(JavaValue argument, UnaryOperator<JavaValue> body) {
    return strict(List.of(argument), it -> body.apply(it.getFirst()));
  }

  /**
   * As {@link #strict(List, Function)}, but the arguments whose indexes are not {@code required}
   * are passed on even if NULL.
   */
  public JavaValue call(
      List<JavaValue> arguments, IntPredicate required, Function<List<JavaValue>, JavaValue> body) {
    List<JavaValue> inside = new ArrayList<>();
    List<String> tests = new ArrayList<>();
    for (JavaValue argument : arguments) {
      String name = "a" + inside.size();
      if (argument.isNullable() && required.test(inside.size())) {
        RelDataType type = SqlTypes.nullable(argument.type(), false);
        tests.add(name + " == null");
        inside.add(
            new JavaValue(isPrimitive(type) ? name + "." + type(type) + "Value()" : name, type));
      } else {
        inside.add(new JavaValue(name, argument.type()));
      }
    }
    JavaValue result = body.apply(inside);
    return tests.isEmpty()
        ? method(arguments, result.type(), "return " + result + ";")
        : method(
            arguments,
            SqlTypes.nullable(result.type()),
            "if (%s) return null; return %s;".formatted(String.join(" || ", tests), result));
  }

  /** What {@code body} makes of the argument, or NULL if that throws. */
  public JavaValue orNull(JavaValue argument, UnaryOperator<JavaValue> body) {
    JavaValue result = body.apply(new JavaValue("a0", argument.type()));
    return method(
        List.of(argument),
        SqlTypes.nullable(result.type()),
        "try { return " + result + "; } catch (RuntimeException e) { return null; }");
  }

  /** Calls a new method, whose statements know the arguments as a0, a1 and so on. */
  JavaValue method(List<JavaValue> arguments, RelDataType result, String statements) {
    if (arguments.size() > MOST_PARAMETERS) {
      String locals =
          IntStream.range(0, arguments.size())
              .mapToObj(
                  i -> "%s a%d = (%1$s) all[%2$d]; ".formatted(type(arguments.get(i).type()), i))
              .collect(joining());
      return new JavaValue(
          "%s(new Object[] {%s})"
              .formatted(
                  member(
                      "f",
                      "private %s #(Object[] all) { %s%s }"
                          .formatted(type(result), locals, statements)),
                  list(arguments.stream().map(this::boxed).toList())),
          result);
    }
    String parameters =
        list(
            IntStream.range(0, arguments.size())
                .mapToObj(i -> type(arguments.get(i).type()) + " a" + i)
                .toList());
    return new JavaValue(
        member("f", "private %s #(%s) { %s }".formatted(type(result), parameters, statements))
            + "("
            + list(arguments)
            + ")",
        result);
  }

  /** A Java function from a nullable value of this type to what {@code body} makes of it. */
  public String function(RelDataType type, UnaryOperator<JavaValue> body) {
    JavaValue result = boxed(body.apply(JavaValue.nullable("a0", type)));
    return "this::"
        + member(
            "f",
            "private %s #(%s a0) { return %s; }"
                .formatted(type(result.type()), boxedType(type), result));
  }

  public String members() {
    return members.entrySet().stream()
        .map(it ->
            marked(
                "  " + it.getKey().replace("#", it.getValue()),
                users.getOrDefault(it.getKey(), Set.of())))
        .collect(joining());
  }

  /** Translates what the script has at a place. Refusals, and crashes of the code, then name it. */
  public <T> T at(Place inScript, Supplier<T> work) {
    Place outer = place;
    place = inScript.orElse(outer);
    try {
      return inScript.blame(work);
    } finally {
      place = outer;
    }
  }

  /**
   * Code for the place that is being translated, with the comment that {@code ScriptLine} reads.
   */
  public String marked(String code) {
    return marked(code, Set.of(place.line()));
  }

  private static String marked(String code, Set<Integer> lines) {
    List<Integer> known = lines.stream().filter(it -> it > 0).toList();
    return (code + "\n").replace("\n", known.isEmpty() ? "\n" : " // line " + list(known) + "\n");
  }
}
