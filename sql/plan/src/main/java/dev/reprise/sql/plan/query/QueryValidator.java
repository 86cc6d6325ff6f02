package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.syntax.QueryParser;
import dev.reprise.sql.plan.types.SqlTypes;
import org.apache.calcite.config.NullCollation;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.type.SqlTypeCoercionRule;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorCatalogReader;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;

/**
 * Calcite's validator with Flink's settings, which convert no type that a query does not ask to.
 */
final class QueryValidator extends SqlValidatorImpl {
  QueryValidator(SqlOperatorTable operators, SqlValidatorCatalogReader catalog) {
    super(
        operators,
        catalog,
        SqlTypes.FACTORY,
        SqlValidator.Config.DEFAULT
            .withIdentifierExpansion(true)
            .withDefaultNullCollation(NullCollation.LOW)
            .withTypeCoercionEnabled(false)
            .withTypeCoercionRules(SqlTypeCoercionRule.lenientInstance())
            .withConformance(QueryParser.DIALECT));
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
}
