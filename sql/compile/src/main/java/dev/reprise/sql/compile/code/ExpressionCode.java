package dev.reprise.sql.compile.code;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.functions.EmptyAccumulatorValue;
import dev.reprise.sql.plan.functions.FlinkOperators;
import dev.reprise.sql.plan.functions.TotalOrder;
import dev.reprise.sql.plan.functions.UserFunction;
import dev.reprise.sql.plan.steps.FilteredArguments;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.ImplicitCasts;
import dev.reprise.sql.plan.types.SqlTypes;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Writes expressions over some columns in Java, with SQL's logic of three values. */
public final class ExpressionCode {
  private final JavaSource source;
  private final CastCode casts;
  private final CallCode calls;
  private final ArithmeticCode arithmetic;
  private final JsonCode json;
  private final RepeatedCalls repeated;
  private final List<JavaValue> columns;

  public ExpressionCode(JavaSource source, ZoneId zone, List<JavaValue> columns) {
    this.source = source;
    this.casts = new CastCode(source, zone);
    this.calls = new CallCode(source, casts);
    this.arithmetic = new ArithmeticCode(source, casts);
    this.json = new JsonCode(source, casts, calls);
    this.columns = columns;
    this.repeated = new RepeatedCalls(source, it -> source.at(placeOf(it), () -> call(it)));
  }

  /** A cast that the script does not spell out, as to an output's column, is at its operand. */
  private static Place placeOf(RexCall call) {
    return call.isA(SqlKind.CAST)
        ? Place.of(call).orElse(Place.of(call.getOperands().getFirst()))
        : Place.of(call);
  }

  public CastCode casts() {
    return casts;
  }

  /** The result has the node's type, but is nullable just if the code can give null. */
  public JavaValue value(RexNode node) {
    return switch (node) {
      case RexInputRef ref -> columns.get(ref.getIndex());
      case RexLiteral literal when literal.getValue() instanceof Enum<?> symbol ->
          CallCode.symbol(symbol.name());
      case RexLiteral literal -> LiteralCode.of(literal, source);
      case RexFieldAccess access ->
          NestedCode.field(source, value(access.getReferenceExpr()), access.getField().getIndex());

      case RexCall call -> repeated.value(call);
      default -> throw SqlRefused.unsupported(Place.UNKNOWN, "the expression " + node);
    };
  }

  /** A Java boolean that is true just if the condition is TRUE. */
  public String isTrue(RexNode condition) {
    return repeated.around(condition, () -> JavaValue.ofBoolean(is(condition, true))).code();
  }

  private String is(RexNode condition, boolean truth) {
    if (condition instanceof RexCall call
        && (call.isA(SqlKind.AND) || call.isA(SqlKind.OR))
        && InList.of(call) == null) {
      return balanced(
          call.getOperands().stream().map(it -> is(it, truth)).toList(),
          call.isA(SqlKind.AND) == truth ? "(%s && %s)" : "(%s || %s)");
    } else if (condition instanceof RexCall call && call.isA(SqlKind.NOT)) {
      return is(call.getOperands().getFirst(), !truth);
    }
    JavaValue value = value(condition);
    return value.isNullable()
        ? "Boolean.%s.equals(%s)".formatted(truth ? "TRUE" : "FALSE", value)
        : truth ? value.code() : "(!" + value + ")";
  }

  /**
   * Joins terms two at a time, as a shallow tree, so that a long IN does not exhaust the compiler's
   * stack.
   */
  private static String balanced(List<String> terms, String pair) {
    int half = terms.size() / 2;
    return half == 0
        ? terms.getFirst()
        : pair.formatted(
            balanced(terms.subList(0, half), pair),
            balanced(terms.subList(half, terms.size()), pair));
  }

  private List<JavaValue> values(List<RexNode> nodes) {
    return nodes.stream().map(this::value).toList();
  }

  /** The calls that may leave some of their operands uncomputed, and then the rest. */
  private JavaValue call(RexCall call) {
    InList list = InList.of(call);
    if (list != null) {
      return list.contains(value(list.sought()), source);
    }
    List<RexNode> operands = call.getOperands();
    RelDataType type = call.getType();
    if (call.getOperator().equals(FilteredArguments.IF_COUNTED)) {
      JavaValue argument = value(operands.getFirst());
      return source.follows(PlanRule.FILTERS_GUARD_ALL_ARGUMENTS)
              || (SqlTypeUtil.isNumeric(type) && Rex.varying(call).isEmpty())
          ? ifAny(operands.subList(1, operands.size()), argument)
          : argument;
    }
    return switch (call.getKind()) {
      case AND, OR ->
          JavaValue.nullable(
              balanced(
                  values(operands).stream().map(JavaValue::code).toList(),
                  "Truths." + call.getKind().lowerName + "(%s, () -> %s)"),
              type);
      case IS_TRUE, IS_FALSE ->
          JavaValue.ofBoolean(is(operands.getFirst(), call.isA(SqlKind.IS_TRUE)));
      case IS_NOT_TRUE, IS_NOT_FALSE ->
          JavaValue.ofBoolean("(!" + is(operands.getFirst(), call.isA(SqlKind.IS_NOT_TRUE)) + ")");
      case CASE -> choice(operands, type);
      case CAST, SAFE_CAST ->
          eager(
              call,
              SqlTypeUtil.isBinary(type)
                  ? operands.stream().map(this::asBytes).toList()
                  : values(operands),
              type);
      default -> eager(call, values(operands), type);
    };
  }

  /** A value that is computed only under a condition. It is no more nullable for that. */
  private JavaValue ifAny(List<RexNode> conditions, JavaValue value) {
    String type = source.type(value.type());
    return new JavaValue(
        "(%s ? %s : %s)"
            .formatted(
                balanced(conditions.stream().map(this::isTrue).toList(), "(%s || %s)"),
                value.isNullable() ? source.boxed(value) : value,
                value.isNullable() ? "(" + type + ") null" : blank(value.type())),
        value.type());
  }

  /** Some value of a type, for a place that must have one and in which none is read. */
  public String blank(RelDataType type) {
    return switch (type.getSqlTypeName()) {
      case BOOLEAN -> "false";
      case DECIMAL -> "BigDecimal.ZERO";
      case CHAR, VARCHAR -> "\"\"";
      case BINARY, VARBINARY -> "new byte[0]";
      case ARRAY -> "List.of()";
      case MAP -> "Map.of()";
      case ROW ->
          source
              .record(type)
              .create(
                  SqlTypes.parts(type).stream()
                      .map(it -> it.isNullable() ? "null" : blank(it))
                      .toList());
      default -> "(" + source.type(type) + ") 0";
    };
  }

  /** What FROM_BASE64 gives need not be text, if it is cast to bytes. */
  private JavaValue asBytes(RexNode node) {
    return node instanceof RexCall call
            && !(call.getOperator() instanceof UserFunction)
            && call.getOperator().getName().equals("FROM_BASE64")
        ? source.strict(
            value(call.getOperands().getFirst()),
            it ->
                JavaValue.notNull(
                    "Base64.getDecoder().decode(" + it + ")", SqlTypes.of(SqlTypeName.VARBINARY)))
        : value(node);
  }

  private JavaValue choice(List<RexNode> operands, RelDataType type) {
    List<JavaValue> results =
        IntStream.range(0, operands.size())
            .filter(i -> i % 2 == 1 || i == operands.size() - 1)
            .mapToObj(i -> casts.cast(value(operands.get(i)), type))
            .toList();
    boolean nullable = results.stream().anyMatch(JavaValue::isNullable);
    var code = new StringJoiner(" : ", "(", ")");
    for (int i = 0; i < results.size(); i++) {
      code.add(
          (i < results.size() - 1 ? isTrue(operands.get(2 * i)) + " ? " : "")
              + (nullable ? source.boxed(results.get(i)) : results.get(i)));
    }
    return new JavaValue(code.toString(), SqlTypes.nullable(type, nullable));
  }

  private JavaValue eager(RexCall call, List<JavaValue> values, RelDataType type) {
    if (call.getOperator() instanceof UserFunction function) {
      return calls.user(function, values);
    } else if (call.getOperator() instanceof EmptyAccumulatorValue empty) {
      return calls.ofNoRows(empty.aggregate, type);
    } else if (call.getOperator() instanceof TotalOrder order) {
      return inTotalOrder(order.getName(), values);
    }
    return switch (call.getKind()) {
      case NOT -> source.strict(values.getFirst(), it -> JavaValue.ofBoolean("!" + it));
      case IS_NULL -> JavaValue.ofBoolean("(" + source.boxed(values.getFirst()) + " == null)");
      case IS_NOT_NULL -> JavaValue.ofBoolean("(" + source.boxed(values.getFirst()) + " != null)");
      case EQUALS -> arithmetic.compare("==", values);
      case NOT_EQUALS -> arithmetic.compare("!=", values);
      case LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          arithmetic.compare(call.getKind().sql, values);
      case IS_NOT_DISTINCT_FROM -> same(values);
      case IS_DISTINCT_FROM -> JavaValue.ofBoolean("(!" + same(values) + ")");
      case PLUS -> arithmetic.binary("+", values, type);
      case MINUS -> arithmetic.binary("-", values, type);
      case TIMES -> arithmetic.binary("*", values, type);
      case DIVIDE -> arithmetic.binary("/", values, type);
      case MOD -> arithmetic.binary("%", values, type);
      case MINUS_PREFIX -> arithmetic.negated(values.getFirst());
      case TIMESTAMP_ADD ->
          arithmetic.finelyShifted(
              TimeUnit.valueOf(values.getFirst().code()), values.get(1), values.get(2), type);
      case TIMESTAMP_DIFF ->
          arithmetic.difference(
              TimeUnit.valueOf(values.getFirst().code()), values.subList(1, 3), type);
      case CAST -> cast(call, values.getFirst());
      case SAFE_CAST -> source.orNull(values.getFirst(), it -> cast(call, it));
      case ROW, ARRAY_VALUE_CONSTRUCTOR, MAP_VALUE_CONSTRUCTOR -> constructed(values, type);
      case ITEM -> item(values.get(0), values.get(1));
      case TRIM ->
          calls.builtIn(
              Map.of("LEADING", "LTRIM", "TRAILING", "RTRIM")
                  .getOrDefault(values.getFirst().code(), "BTRIM"),
              List.of(values.get(2), values.get(1)),
              type);
      default -> named(call, values, type);
    };
  }

  private JavaValue named(RexCall call, List<JavaValue> values, RelDataType type) {
    String name = call.getOperator().getName();
    if (call.getOperator().isDynamicFunction() && SqlTypeUtil.isDatetime(type)) {
      return casts.cast(
          JavaValue.notNull(
              "(System.currentTimeMillis() * 1000)",
              SqlTypes.of(SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE, 3)),
          type);
    }
    return switch (name) {
      case FlinkOperators.CURRENT_WATERMARK ->
          throw SqlRefused.unsupported(Place.UNKNOWN, name + " outside a SELECT list or a WHERE");
      case "CHECKED" ->
          source.call(
              List.of(values.getFirst(), source.boxed(values.getLast())),
              _ -> false,
              List::getFirst);
      case "WHOLE_MILLIS" ->
          source.strict(
              values,
              it -> JavaValue.ofBoolean("CutValues.areWholeMillis(" + JavaSource.list(it) + ")"));
      case "$TEXT" -> casts.cast(values.getFirst(), type);
      case "SIMILAR TO" -> calls.builtIn("SIMILAR_TO", values, type);
      case "JSON_VALUE" -> json.value(values, type);
      case "JSON_QUERY" -> json.query(values, type);
      case "JSON_OBJECT" -> json.object(call.getOperands(), values, type);
      case "JSON_ARRAY" -> json.array(call.getOperands(), values, type);
      case "JSON_STRING" -> json.text(values.getFirst());
      case "IS NOT JSON VALUE", "IS NOT JSON OBJECT", "IS NOT JSON ARRAY", "IS NOT JSON SCALAR" ->
          JavaValue.ofBoolean("(!" + calls.builtIn(name.replace("NOT ", ""), values, type) + ")");
      case "COALESCE" -> firstPresent(values, type);
      case "GREATEST" -> extreme(">", values, type);
      case "LEAST" -> extreme("<", values, type);
      case "||" -> calls.builtIn("CONCAT", values, type);
      case "CARDINALITY" ->
          source.strict(values.getFirst(), it -> JavaValue.notNull(it + ".size()", type));
      case "ELEMENT" ->
          source.strict(
              values.getFirst(), it -> JavaValue.nullable("NestedValues.only(" + it + ")", type));
      case "RAND" ->
          values.isEmpty() ? JavaValue.notNull("Math.random()", type) : random(call, values, 0);
      case "RAND_INTEGER" -> random(call, values, 1);
      case "UUID" -> JavaValue.notNull("UUID.randomUUID().toString()", type);
      case "UNIX_TIMESTAMP" ->
          values.isEmpty()
              ? JavaValue.notNull("(System.currentTimeMillis() / 1000)", type)
              : calls.builtIn(name, values, type);
      default -> calls.builtIn(name, values, type);
    };
  }

  private JavaValue cast(RexCall call, JavaValue value) {
    if (call.operandCount() > 1) {
      throw SqlRefused.unsupported(Place.UNKNOWN, "CAST with FORMAT");
    }
    return casts.cast(value, call.getType());
  }

  /** Each value is computed once, and only if all before it are NULL. */
  private JavaValue firstPresent(List<JavaValue> values, RelDataType type) {
    JavaValue first = casts.cast(values.getFirst(), type);
    if (values.size() == 1 || !first.isNullable()) {
      return first;
    }
    JavaValue rest = firstPresent(values.subList(1, values.size()), type);
    return new JavaValue(
        "((%s) Truths.<%s>orElse(%s, () -> %s))"
            .formatted(source.type(rest.type()), source.boxedType(type), first, rest),
        rest.type());
  }

  private JavaValue extreme(String sign, List<JavaValue> values, RelDataType type) {
    return values.stream()
        .map(it -> casts.cast(it, type))
        .reduce((a, b) ->
            source.strict(
                List.of(a, b),
                it ->
                    JavaValue.notNull(
                        "%s ? %s : %s"
                            .formatted(
                                SqlTypeUtil.isApproximateNumeric(type)
                                    ? inTotalOrder(sign, it)
                                    : arithmetic.compare(sign, it),
                                it.get(0),
                                it.get(1)),
                        type)))
        .orElseThrow();
  }

  private JavaValue inTotalOrder(String sign, List<JavaValue> pair) {
    return source.strict(
        pair.stream().map(it -> casts.cast(it, SqlTypes.of(SqlTypeName.DOUBLE))).toList(),
        it ->
            JavaValue.ofBoolean(
                "(Double.compare(%s + 0.0, %s + 0.0) %s 0)".formatted(it.get(0), it.get(1), sign)));
  }

  /** A constant seed would start a sequence, whose position no replay has, so it is not used. */
  private JavaValue random(RexCall call, List<JavaValue> values, int bounds) {
    boolean seeded = values.size() > bounds && !RexUtil.isConstant(call.getOperands().getFirst());
    return source.strict(
        values,
        it ->
            JavaValue.notNull(
                (seeded ? "new Random(" + it.getFirst() + ")" : "new Random()")
                    + (bounds == 0 ? ".nextDouble()" : ".nextInt((int) " + it.getLast() + ")"),
                call.getType()));
  }

  private JavaValue same(List<JavaValue> values) {
    return source.call(
        values.stream().map(source::boxed).toList(),
        _ -> false,
        it ->
            JavaValue.ofBoolean(
                "(%s == null && %s == null) || Boolean.TRUE.equals(%s)"
                    .formatted(it.get(0), it.get(1), arithmetic.compare("==", it))));
  }

  private JavaValue constructed(List<JavaValue> values, RelDataType type) {
    List<RelDataType> parts = SqlTypes.parts(type);
    List<JavaValue> cast =
        IntStream.range(0, values.size())
            .mapToObj(i -> source.boxed(casts.cast(values.get(i), parts.get(i % parts.size()))))
            .toList();
    IntFunction<String> list =
        part ->
            "Arrays.<%s>asList(%s)"
                .formatted(
                    source.boxedType(parts.get(part)),
                    JavaSource.list(
                        IntStream.range(0, cast.size())
                            .filter(i -> i % parts.size() == part)
                            .mapToObj(cast::get)
                            .toList()));
    return JavaValue.notNull(
        type.isStruct()
            ? source.record(type).create(cast)
            : parts.size() == 1
                ? list.apply(0)
                : "CollectionFunctions.map(%s, %s)".formatted(list.apply(0), list.apply(1)),
        type);
  }

  private JavaValue item(JavaValue collection, JavaValue index) {
    List<RelDataType> parts = SqlTypes.parts(collection.type());
    if (collection.type().isStruct()) {
      throw SqlRefused.unsupported(Place.UNKNOWN, "a subscript on a ROW");
    }
    boolean array = parts.size() == 1;
    return source.strict(
        List.of(
            collection,
            ImplicitCasts.changeNothing(index.type(), parts.getFirst())
                ? index
                : casts.sought(index, array ? SqlTypes.of(SqlTypeName.BIGINT) : parts.getFirst())),
        it ->
            JavaValue.nullable(
                (array ? "NestedValues.item(%s, %s)" : "NestedValues.get(%s, %s)")
                    .formatted(it.get(0), it.get(1)),
                parts.getLast()));
  }
}
