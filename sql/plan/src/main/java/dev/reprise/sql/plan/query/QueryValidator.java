package dev.reprise.sql.plan.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.functions.FlinkOperators;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.QueryParser;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.config.NullCollation;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.type.SqlTypeCoercionRule;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.AggregatingScope;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorCatalogReader;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.util.NlsString;
import org.apache.calcite.util.Static;
import org.jspecify.annotations.Nullable;

/**
 * Calcite's validator with Flink's settings, which convert no type that a query does not ask to.
 */
final class QueryValidator extends SqlValidatorImpl {
  private final int planVersion;

  QueryValidator(SqlOperatorTable operators, SqlValidatorCatalogReader catalog, int planVersion) {
    super(
        operators,
        catalog,
        SqlTypes.FACTORY,
        SqlValidator.Config.DEFAULT
            .withIdentifierExpansion(true)
            .withDefaultNullCollation(NullCollation.LOW)
            .withTypeCoercionEnabled(false)
            .withTypeCoercionRules(casts())
            .withConformance(QueryParser.DIALECT));
    this.planVersion = planVersion;
  }

  /** A bare NULL keeps a type of its own, until a UNION or an INSERT gives it another. */
  @Override
  protected void inferUnknownTypes(RelDataType inferred, SqlValidatorScope scope, SqlNode node) {
    if (SqlUtil.isNullLiteral(node, false) && inferred.equals(unknownType)) {
      setValidatedNodeType(node, SqlTypes.of(SqlTypeName.NULL));
    } else {
      super.inferUnknownTypes(inferred, scope, node);
    }
  }

  /** Calcite refuses an OVER anywhere within HAVING, even one that belongs to a subquery. */
  @Override
  protected void validateHavingClause(SqlSelect select) {
    SqlNode condition = select.getHaving();
    if (condition == null || hasOwnOver(condition)) {
      super.validateHavingClause(select);
      return;
    }
    var groups = (AggregatingScope) getSelectScope(select);
    inferUnknownTypes(SqlTypes.of(SqlTypeName.BOOLEAN), groups, condition);
    groups.checkAggregateExpr(condition, true);
    condition.validate(this, groups);
    if (!SqlTypeUtil.inBooleanFamily(deriveType(groups, condition))) {
      throw newValidationError(condition, Static.RESOURCE.havingMustBeBoolean());
    }
  }

  /** No cast can be put around the columns that a join only names. */
  @Override
  protected void validateJoin(SqlJoin join, SqlValidatorScope scope) {
    super.validateJoin(join, scope);
    List<String> names = usingNames(join);
    if (names == null || !PlanRule.TEXT_KEEPS_ITS_FRACTION.isIn(planVersion)) {
      return;
    }
    for (String name : names) {
      List<RelDataType> types =
          Stream.of(join.getLeft(), join.getRight())
              .map(it -> requireNonNull(getNamespace(it)).getRowType().getField(name, true, false))
              .flatMap(it -> Stream.ofNullable(it).map(RelDataTypeField::getType))
              .toList();
      if (types.stream().anyMatch(SqlTypeUtil::isCharacter)
          && types.stream().anyMatch(SqlTypeUtil::isExactNumeric)) {
        throw new SqlRefused(
            Place.of(join),
            name
                + " is text on one side of the join and a number on the other; cast one, or compare"
                + " them with ON");
      }
    }
  }

  private static boolean hasOwnOver(@Nullable SqlNode node) {
    return switch (node) {
      case SqlNodeList list -> list.stream().anyMatch(QueryValidator::hasOwnOver);
      case SqlCall call when !call.isA(SqlKind.QUERY) ->
          call.getKind() == SqlKind.OVER
              || call.getOperandList().stream().anyMatch(QueryValidator::hasOwnOver);
      case null, default -> false;
    };
  }

  private static SqlTypeCoercionRule casts() {
    Map<SqlTypeName, ImmutableSet<SqlTypeName>> sources =
        new HashMap<>(SqlTypeCoercionRule.lenientInstance().getTypeMapping());
    sources.replaceAll((to, from) ->
        SqlTypeName.NUMERIC_TYPES.contains(to)
            ? Sets.union(from, Set.of(SqlTypeName.BOOLEAN)).immutableCopy()
            : from);
    return SqlTypeCoercionRule.instance(sources);
  }

  /** All text has one character set, even if it is written with Unicode's escapes. */
  @Override
  protected @Nullable SqlNode performUnconditionalRewrites(
      @Nullable SqlNode node, boolean underFrom) {
    return node instanceof SqlCharStringLiteral text
            && text.getValueAs(NlsString.class).getCharsetName() != null
        ? SqlLiteral.createCharString(text.getValueAs(String.class), text.getParserPosition())
        : super.performUnconditionalRewrites(node, underFrom);
  }

  @Override
  public RelDataType deriveType(SqlValidatorScope scope, SqlNode node) {
    narrowList(scope, node);
    spellNested(scope, node);
    widen(scope, node);
    return super.deriveType(scope, node);
  }

  private void widen(SqlValidatorScope scope, SqlNode node) {
    if (node instanceof SqlCall call && getValidatedNodeTypeIfKnown(node) == null) {
      var operands = new WideOperands(it -> deriveType(scope, it));
      if (PlanRule.TEXT_KEEPS_ITS_FRACTION.isIn(planVersion)) {
        operands.ofComparison(call);
      }
      if (PlanRule.LAG_KEEPS_ITS_DEFAULT.isIn(planVersion)
          && call.getKind() == SqlKind.OVER
          && call.operand(0) instanceof SqlCall function) {
        operands.ofLag(function);
      }
    }
  }

  /** Calcite can't type a cast of an array, a map or a row to text. */
  private void spellNested(SqlValidatorScope scope, SqlNode node) {
    if (node instanceof SqlCall call
        && call.getOperator().getName().matches("(?i)(TRY_)?CAST")
        && call.operandCount() == 2
        && call.operand(1) instanceof SqlDataTypeSpec to
        && SqlTypeUtil.isCharacter(to.deriveType(this))
        && !SqlTypes.parts(deriveType(scope, call.operand(0))).isEmpty()) {
      call.setOperand(
          0,
          FlinkOperators.AS_TEXT.createCall(
              call.getParserPosition(), call.getOperandList().getFirst()));
    }
  }

  /** The numbers among which IN looks for a FLOAT are FLOATs too. */
  private void narrowList(SqlValidatorScope scope, SqlNode node) {
    if (node.isA(Set.of(SqlKind.IN, SqlKind.NOT_IN))
        && node instanceof SqlCall call
        && call.getOperandList().getLast() instanceof SqlNodeList list
        && deriveType(scope, call.operand(0)).getSqlTypeName() == SqlTypeName.REAL) {
      for (int i = 0; i < list.size(); i++) {
        if (list.get(i) instanceof SqlNumericLiteral number) {
          list.set(i, WideOperands.cast(number, SqlTypes.of(SqlTypeName.REAL)));
        }
      }
    }
  }
}
