package dev.reprise.sql.compile.code;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Writes the JSON functions that have clauses, or that take values of any type. */
record JsonCode(JavaSource source, CastCode casts, CallCode calls) {
  private static final RelDataType STRING = SqlTypes.of(SqlTypeName.VARCHAR);
  private static final RelDataType BOOLEAN = SqlTypes.of(SqlTypeName.BOOLEAN);

  /** The calls whose results are put in another's as they are, and not as strings. */
  private static final Set<String> NESTING = Set.of("JSON_OBJECT", "JSON_ARRAY");

  /** After the text and the path, each clause is a behaviour, any default, and EMPTY or ERROR. */
  JavaValue value(List<JavaValue> arguments, RelDataType type) {
    JavaValue onEmpty = CallCode.symbol("NULL");
    JavaValue onError = onEmpty;
    for (int i = 2; i < arguments.size(); i += 2) {
      JavaValue behaviour = arguments.get(arguments.get(i).code().equals("DEFAULT") ? ++i : i);
      if (arguments.get(i + 1).code().equals("EMPTY")) {
        onEmpty = behaviour;
      } else {
        onError = behaviour;
      }
    }
    return lookUp(arguments, it -> calls.builtIn("JSON_VALUE", it, type), onEmpty, onError, type);
  }

  JavaValue query(List<JavaValue> arguments, RelDataType type) {
    if (!SqlTypeUtil.isCharacter(type)) {
      throw SqlRefused.unsupported(Place.UNKNOWN, "JSON_QUERY that returns " + SqlTypes.text(type));
    }
    return lookUp(
        arguments,
        it -> calls.builtIn("JSON_QUERY", List.of(it.get(0), it.get(1), arguments.get(2)), type),
        arguments.get(3),
        arguments.get(4),
        type);
  }

  /** What {@code find} makes of the text and the path, or else the fallback for the path's mode. */
  private JavaValue lookUp(
      List<JavaValue> arguments,
      Function<List<JavaValue>, JavaValue> find,
      JavaValue onEmpty,
      JavaValue onError,
      RelDataType type) {
    JavaValue found = find.apply(arguments.subList(0, 2));
    if (onEmpty.code().equals("NULL") && onError.code().equals("NULL")) {
      return found;
    }
    JavaValue path = arguments.get(1);
    return JavaValue.nullable(
        "Truths.<%s>orElse(%s, () -> %s == null ? null : %s ? %s : %s)"
            .formatted(
                source.boxedType(type),
                found,
                arguments.getFirst(),
                calls.builtIn("JSON PATH IS LAX", List.of(path), BOOLEAN),
                fallback(onEmpty, path, type),
                fallback(onError, path, type)),
        type);
  }

  private JavaValue fallback(JavaValue behaviour, JavaValue path, RelDataType type) {
    JavaValue value =
        switch (behaviour.code()) {
          case "NULL" -> source.nullOf(type);
          case "EMPTY_ARRAY" -> JavaValue.notNull("\"[]\"", STRING);
          case "EMPTY_OBJECT" -> JavaValue.notNull("\"{}\"", STRING);
          case "ERROR" -> JavaValue.notNull("JsonFunctions.fail(" + path + ")", STRING);
          default -> behaviour;
        };
    return source.boxed(casts.cast(value, SqlTypeUtil.isCharacter(type) ? STRING : type));
  }

  /** The first argument says what becomes of NULLs. Then come names and values by turns. */
  JavaValue object(List<RexNode> operands, List<JavaValue> arguments, RelDataType type) {
    List<JavaValue> names = new ArrayList<>();
    List<JavaValue> members = new ArrayList<>();
    for (int i = 1; i < arguments.size(); i += 2) {
      names.add(arguments.get(i));
      members.add(part(operands.get(i + 1), arguments.get(i + 1)));
    }
    return JavaValue.notNull(object(names, members, keepsNulls(arguments)), type);
  }

  private static String object(List<?> names, List<JavaValue> members, boolean withNulls) {
    return "JsonWriter.object(CollectionFunctions.map(Arrays.<String>asList(%s), Arrays.<String>asList(%s)), %s)"
        .formatted(JavaSource.list(names), JavaSource.list(members), withNulls);
  }

  JavaValue array(List<RexNode> operands, List<JavaValue> arguments, RelDataType type) {
    List<JavaValue> elements = new ArrayList<>();
    for (int i = 1; i < arguments.size(); i++) {
      elements.add(part(operands.get(i), arguments.get(i)));
    }
    return JavaValue.notNull(
        "JsonWriter.array(Arrays.<String>asList(%s), %s)"
            .formatted(JavaSource.list(elements), keepsNulls(arguments)),
        type);
  }

  private static boolean keepsNulls(List<JavaValue> arguments) {
    return arguments.getFirst().code().equals("NULL_ON_NULL");
  }

  private JavaValue part(RexNode operand, JavaValue value) {
    return operand instanceof RexCall call && NESTING.contains(call.getOperator().getName())
        ? value
        : text(value);
  }

  /** A value as JSON text, or NULL if it is NULL. */
  JavaValue text(JavaValue value) {
    return source.strict(value, it -> JavaValue.notNull(textOfPresent(it), STRING));
  }

  private String textOfPresent(JavaValue value) {
    RelDataType type = value.type();
    List<RelDataType> parts = SqlTypes.parts(type);
    if (type.getKeyType() != null && !SqlTypeUtil.isCharacter(parts.getFirst())) {
      throw SqlRefused.unsupported(Place.UNKNOWN, "JSON of a map whose keys are not text");
    }
    return switch (type.getSqlTypeName()) {
      case CHAR, VARCHAR, NULL -> "JsonTree.print(%s)".formatted(value);
      case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL ->
          "String.valueOf(%s)".formatted(value);
      case REAL, FLOAT, DOUBLE -> "JsonWriter.number(%s)".formatted(value);
      case BINARY, VARBINARY -> "JsonTree.print(EncodingFunctions.toBase64(%s))".formatted(value);
      case TIMESTAMP -> "JsonWriter.timestamp(%s, \"\")".formatted(value);
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> "JsonWriter.timestamp(%s, \"Z\")".formatted(value);
      case ARRAY ->
          "JsonWriter.array(NestedValues.convert(%s, %s), true)"
              .formatted(value, source.function(parts.getFirst(), this::text));
      case MAP ->
          "JsonWriter.object(NestedValues.convert(%s, name -> name, %s), true)"
              .formatted(value, source.function(parts.getLast(), this::text));
      case ROW ->
          object(
              type.getFieldNames().stream().map(JavaSource::quote).toList(),
              source.record(type).values(value.code()).stream().map(this::text).toList(),
              true);
      default -> throw SqlRefused.unsupported(Place.UNKNOWN, "JSON of a " + SqlTypes.text(type));
    };
  }
}
