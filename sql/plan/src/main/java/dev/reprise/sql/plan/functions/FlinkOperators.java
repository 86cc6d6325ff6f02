package dev.reprise.sql.plan.functions;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.types.SqlTypes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.fun.SqlBasicAggFunction;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlOperandTypeChecker;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeTransforms;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.apache.calcite.sql2rel.SqlRexConvertletTable;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.jspecify.annotations.Nullable;

/**
 * Finds a function for Calcite by its name. A script's own come first, then those that Flink types
 * in its own way, then standard SQL's, and then the rest of the runtime's.
 */
public final class FlinkOperators implements SqlOperatorTable {
  public static final String CURRENT_WATERMARK = "CURRENT_WATERMARK";

  private static final RelDataType INSTANT =
      SqlTypes.of(SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE, 3);
  private static final RelDataType STRING = SqlTypes.of(SqlTypeName.VARCHAR);

  private static final List<SqlOperator> OWN =
      List.of(
          new ClockFunction("PROCTIME", INSTANT, SqlSyntax.FUNCTION),
          new ClockFunction("NOW", INSTANT, SqlSyntax.FUNCTION),
          new ClockFunction("CURRENT_ROW_TIMESTAMP", INSTANT, SqlSyntax.FUNCTION),
          new ClockFunction("CURRENT_TIMESTAMP", INSTANT, SqlSyntax.FUNCTION_ID),
          new ClockFunction(
              "LOCALTIMESTAMP", SqlTypes.of(SqlTypeName.TIMESTAMP, 3), SqlSyntax.FUNCTION_ID),
          SqlBasicFunction.create(
                  "UUID", ReturnTypes.explicit(SqlTypeName.CHAR, 36), OperandTypes.NILADIC)
              .withDeterministic(false),
          SqlBasicFunction.create(
                  CURRENT_WATERMARK, ReturnTypes.ARG0_FORCE_NULLABLE, OperandTypes.TIMESTAMP)
              .withDeterministic(false),
          SqlBasicFunction.create(
                  "RAND",
                  ReturnTypes.DOUBLE_NULLABLE,
                  OperandTypes.NILADIC.or(OperandTypes.INTEGER))
              .withDeterministic(false),
          SqlBasicFunction.create(
                  "RAND_INTEGER",
                  ReturnTypes.INTEGER_NULLABLE,
                  OperandTypes.INTEGER.or(
                      OperandTypes.family(SqlTypeFamily.INTEGER, SqlTypeFamily.INTEGER)))
              .withDeterministic(false),
          SqlBasicFunction.create(
              "ROUND", FlinkOperators::rounded, OperandTypes.NUMERIC_OPTIONAL_INTEGER),
          SqlBasicFunction.create(
              "TRUNCATE", FlinkOperators::rounded, OperandTypes.NUMERIC_OPTIONAL_INTEGER),
          SqlBasicFunction.create(
              "JSON_STRING", ReturnTypes.explicit(SqlTypes.nullable(STRING)), OperandTypes.ANY),
          aggregate("FIRST_VALUE", ReturnTypes.ARG0_FORCE_NULLABLE, OperandTypes.ANY),
          aggregate("LAST_VALUE", ReturnTypes.ARG0_FORCE_NULLABLE, OperandTypes.ANY),
          aggregate(
              "LISTAGG",
              ReturnTypes.explicit(SqlTypes.nullable(STRING)),
              OperandTypes.STRING.or(OperandTypes.STRING_STRING)),
          SqlLibraryOperators.ARRAY_AGG,
          SqlBasicFunction.create(
              "COALESCE",
              ReturnTypes.LEAST_RESTRICTIVE.andThen(SqlTypeTransforms.LEAST_NULLABLE),
              OperandTypes.SAME_VARIADIC),
          SqlLibraryOperators.GREATEST,
          SqlLibraryOperators.IF,
          SqlLibraryOperators.IFNULL,
          SqlLibraryOperators.LEAST,
          SqlLibraryOperators.NVL,
          SqlLibraryOperators.TRY_CAST);

  /** A value as a cast to STRING gives it. */
  public static final SqlOperator AS_TEXT =
      SqlBasicFunction.create(
          "$TEXT", ReturnTypes.explicit(SqlTypes.nullable(STRING)), OperandTypes.ANY);

  private static final SqlOperator UNIX_NOW =
      new ClockFunction("UNIX_TIMESTAMP", SqlTypes.of(SqlTypeName.BIGINT), SqlSyntax.FUNCTION);

  /**
   * GREATEST as a CASE grows with the square of its arguments, but upgrades know it by that form.
   */
  private static final int MOST_RESTATED = 32;

  private final FunctionCatalog functions;

  public FlinkOperators(FunctionCatalog functions) {
    this.functions = functions;
  }

  /** Calcite's own, except that some calls are not restated in terms of others. */
  public static SqlRexConvertletTable convertlets(int planVersion) {
    return call -> {
      if (call.getOperator().isAggregator()
          || call.getOperator().getName().startsWith("REGEXP")
          || (call.isA(Set.of(SqlKind.GREATEST, SqlKind.LEAST))
              && call.operandCount() > MOST_RESTATED)
          || call.isA(
              Set.of(
                  SqlKind.TIMESTAMP_DIFF,
                  SqlKind.IS_NOT_DISTINCT_FROM,
                  SqlKind.IS_DISTINCT_FROM))) {
        return FlinkOperators::asWritten;
      } else if (call.isA(Set.of(SqlKind.GREATEST, SqlKind.LEAST))) {
        return (context, it) -> TotalOrder.within(restated(context, it));
      } else if (call.isA(SqlKind.ORDER_COMPARISON)
          && !PlanRule.TEXT_KEEPS_ITS_FRACTION.isIn(planVersion)) {
        return FlinkOperators::comparison;
      } else if (call.getKind() == SqlKind.TIMESTAMP_ADD
          && call.operand(0) instanceof SqlIntervalQualifier unit
          && Set.of(TimeUnit.MICROSECOND, TimeUnit.NANOSECOND).contains(unit.getUnit())) {
        return (context, it) ->
            !SqlTypes.isTimestamp(context.getValidator().getValidatedNodeType(it))
                ? restated(context, it)
                : PlanRule.MICROSECONDS_ARE_ADDED.isIn(planVersion)
                    ? asWritten(context, it)
                    : inWholeMillis(context, it, unit.getUnit());
      }
      return StandardConvertletTable.INSTANCE.get(call);
    };
  }

  private static RexNode inWholeMillis(SqlRexContext context, SqlCall call, TimeUnit unit) {
    RexNode sum = restated(context, call);
    RexNode amount = context.convertExpression(call.operand(1));
    RexNode step =
        SqlTypes.REX.makeBigintLiteral(
            BigDecimal.valueOf(unit == TimeUnit.MICROSECOND ? 1_000 : 1_000_000));
    return SqlTypeUtil.isIntType(amount.getType())
        ? checked(
            sum, SqlTypes.REX.makeCall(Rex.TRUE.getType(), Rex.WHOLE_MILLIS, List.of(amount, step)))
        : sum;
  }

  /** Calcite casts text to the number's type. As written, the comparison stops if that matters. */
  private static RexNode comparison(SqlRexContext context, SqlCall call) {
    List<RelDataType> types =
        call.getOperandList().stream()
            .map(context.getValidator()::getValidatedNodeTypeIfKnown)
            .filter(Objects::nonNull)
            .toList();
    RexNode restated = restated(context, call);
    return types.stream().anyMatch(SqlTypeUtil::isCharacter)
            && types.stream().anyMatch(SqlTypeUtil::isExactNumeric)
        ? checked(restated, asWritten(context, call))
        : restated;
  }

  /** Leaves out a check that could not be computed beside the value without changing the plan. */
  private static RexNode checked(RexNode value, RexNode check) {
    return Rex.varying(check).isPresent()
            || RexOver.containsOver(check)
            || RexUtil.containsCorrelation(check)
            || Rex.parts(check).anyMatch(RexSubQuery.class::isInstance)
        ? value
        : SqlTypes.REX.makeCall(value.getType(), Rex.CHECKED, List.of(value, check));
  }

  private static RexNode asWritten(SqlRexContext context, SqlCall call) {
    return context
        .getRexBuilder()
        .makeCall(
            call.getParserPosition(),
            context.getValidator().getValidatedNodeType(call),
            call.getOperator(),
            call.getOperandList().stream()
                .filter(it -> !(it instanceof SqlIdentifier name && name.isStar()))
                .map(context::convertExpression)
                .toList());
  }

  private static RexNode restated(SqlRexContext context, SqlCall call) {
    return requireNonNull(StandardConvertletTable.INSTANCE.get(call)).convertCall(context, call);
  }

  public static boolean isProcessingTime(RexNode node) {
    return node instanceof RexCall call && call.getOperator().getName().equals("PROCTIME");
  }

  @Override
  public void lookupOperatorOverloads(
      SqlIdentifier identifier,
      @Nullable SqlFunctionCategory category,
      SqlSyntax syntax,
      List<SqlOperator> found,
      SqlNameMatcher matcher) {
    String name =
        identifier.isSimple() && syntax.family == SqlSyntax.FUNCTION
            ? identifier.getSimple().toUpperCase(Locale.ROOT)
            : "";
    List<SqlOperator> own = new ArrayList<>();
    Stream.concat(
            Stream.ofNullable(functions.created(name)),
            OWN.stream().filter(it -> it.getName().equals(name)))
        .limit(1)
        .forEach(own::add);
    if (own.isEmpty()) {
      SqlStdOperatorTable.instance()
          .lookupOperatorOverloads(identifier, category, syntax, own, matcher);
    }
    if (own.isEmpty()) {
      Stream.ofNullable(FunctionCatalog.builtInOperator(name)).forEach(own::add);
    }
    if (name.equals(AS_TEXT.getName())) {
      own.add(AS_TEXT);
    } else if (name.equals(UNIX_NOW.getName())) {
      own.addFirst(UNIX_NOW);
    }
    found.addAll(own);
  }

  @Override
  public List<SqlOperator> getOperatorList() {
    return OWN;
  }

  private static SqlOperator aggregate(
      String name, SqlReturnTypeInference result, SqlOperandTypeChecker operands) {
    return SqlBasicAggFunction.create(name, SqlKind.OTHER_FUNCTION, result, operands);
  }

  /** A decimal loses the places that are rounded off, and gains a digit for the carry. */
  private static RelDataType rounded(SqlOperatorBinding call) {
    RelDataType type = call.getOperandType(0);
    boolean constant =
        call.getOperandCount() == 1
            || (call.isOperandLiteral(1, false) && !call.isOperandNull(1, false));
    if (SqlTypeUtil.isDecimal(type) && constant) {
      int places =
          call.getOperandCount() == 1
              ? 0
              : requireNonNull(call.getOperandLiteralValue(1, Integer.class));
      int scale = Math.max(0, places);
      type =
          places >= type.getScale()
              ? type
              : SqlTypes.decimal(
                  Math.min(38, 1 + type.getPrecision() - type.getScale() + scale), scale);
    } else if (SqlTypeUtil.isDecimal(type) && call.getOperator().getName().equals("ROUND")) {
      type = SqlTypes.decimal(Math.min(38, type.getPrecision() + 1), type.getScale());
    }
    return SqlTypes.nullable(type);
  }

  private static final class ClockFunction extends SqlFunction {
    private final SqlSyntax syntax;

    ClockFunction(String name, RelDataType type, SqlSyntax syntax) {
      super(
          name,
          SqlKind.OTHER_FUNCTION,
          ReturnTypes.explicit(type),
          null,
          OperandTypes.NILADIC,
          SqlFunctionCategory.TIMEDATE);
      this.syntax = syntax;
    }

    @Override
    public SqlSyntax getSyntax() {
      return syntax;
    }

    @Override
    public boolean isDynamicFunction() {
      return true;
    }
  }
}
