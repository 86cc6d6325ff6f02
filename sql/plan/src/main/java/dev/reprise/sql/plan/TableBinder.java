package dev.reprise.sql.plan;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.functions.FlinkOperators;
import dev.reprise.sql.plan.query.QueryPlanner;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepOrigin;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import dev.reprise.sql.plan.types.SqlTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeFamily;

/** Checks one CREATE TABLE, and plans its computed columns. */
final class TableBinder {
  private final Statement.CreateTable definition;
  private final QueryPlanner planner;
  private final List<String> names = new ArrayList<>();
  private final List<Statement.Stored> stored = new ArrayList<>();

  TableBinder(Statement.CreateTable definition, QueryPlanner planner) {
    this.definition = definition;
    this.planner = planner;
  }

  /** What a query reads from the table. */
  static PlanStep rows(Table table, ScriptSettings settings) {
    var origin = new StepOrigin(table.place(), table.name());
    PlanStep rows = PlanStep.Scan.whole(table);
    if (table.ordersFilesByTime(settings)) {
      rows =
          new PlanStep.Normalize(
              origin, rows, table.primaryKey(), PlanStep.Normalize.Need.UNORDERED);
    } else if (table.changes() == Table.Changes.UPSERTS
        || (table.changes() == Table.Changes.RETRACTIONS
            && Boolean.TRUE.equals(settings.repeatsChanges()))) {
      if (table.primaryKey().isEmpty()) {
        throw new SqlRefused(
            table.place(), table.name() + " needs a PRIMARY KEY, since its changes go by key");
      }
      rows =
          new PlanStep.Normalize(
              origin, rows, table.primaryKey(), PlanStep.Normalize.Need.DECLARED);
    } else if (table.changes() == Table.Changes.RETRACTIONS && !table.primaryKey().isEmpty()) {
      boolean exact = table.hasExactChanges() || settings.repeatsChanges() != null;
      rows =
          new PlanStep.Normalize(
              origin,
              rows,
              table.primaryKey(),
              exact ? PlanStep.Normalize.Need.METADATA : PlanStep.Normalize.Need.INEXACT);
    }
    return Calcs.project(origin, rows, table.columns(), table.columnNames());
  }

  Table bind() {
    List<String> key = definition.primaryKey().stream().map(Statement.Name::text).toList();
    for (Statement.ColumnClause column : definition.columns()) {
      String name = column.name().text();
      if (names.contains(name)) {
        throw new SqlRefused(column.name().place(), "two columns are called " + name);
      }
      names.add(name);
      if (column instanceof Statement.Stored it) {
        stored.add(
            key.contains(name)
                ? new Statement.Stored(
                    it.name(), SqlTypes.nullable(it.type(), false), it.metadataKey(), it.virtual())
                : it);
      }
    }
    if (stored.isEmpty()) {
      throw new SqlRefused(definition.place(), definition.name() + " needs a column with a type");
    }
    List<RexNode> columns =
        definition.columns().stream()
            .map(it ->
                it instanceof Statement.Computed computed
                    ? planner.expression(computed.expression().get(), fields())
                    : Rex.columns(fields()).get(storedIndex(it.name())))
            .toList();
    return new Table(
        definition,
        stored,
        columns,
        definition.primaryKey().stream().map(this::keyIndex).toList(),
        definition.watermark() == null ? null : watermark(definition.watermark(), columns));
  }

  private List<Field> fields() {
    return stored.stream().map(it -> new Field(it.name().text(), it.type())).toList();
  }

  private int storedIndex(Statement.Name name) {
    return stored.stream().map(it -> it.name().text()).toList().indexOf(name.text());
  }

  private int keyIndex(Statement.Name name) {
    int index = storedIndex(name);
    if (index < 0 || stored.get(index).metadataKey() != null) {
      throw new SqlRefused(
          name.place(), "the PRIMARY KEY needs physical columns, and " + name.text() + " is none");
    }
    return index;
  }

  private Table.Watermark watermark(Statement.WatermarkClause clause, List<RexNode> columns) {
    Statement.Name name = clause.column();
    int column = names.indexOf(name.text());
    RelDataType type = column < 0 ? null : columns.get(column).getType();
    if (type == null || !SqlTypes.isTimestamp(type) || type.getPrecision() > 3) {
      throw new SqlRefused(
          name.place(),
          "a WATERMARK needs a column of type TIMESTAMP(3) or TIMESTAMP_LTZ(3), and %s is %s"
              .formatted(name.text(), type == null ? "no column" : SqlTypes.text(type)));
    } else if (!RexUtil.isDeterministic(columns.get(column))
        || FlinkOperators.isProcessingTime(columns.get(column))) {
      throw SqlRefused.unsupported(
          name.place(), "a WATERMARK for " + name.text() + ", which is random or PROCTIME(),");
    }
    Place place = Place.of(clause.expression());
    RexNode value =
        planner.expression(
            clause.expression(),
            IntStream.range(0, names.size())
                .mapToObj(i -> new Field(names.get(i), columns.get(i).getType()))
                .toList());
    if (Rex.column(value) == column) {
      return new Table.Watermark(column, Duration.ZERO);
    } else if (value instanceof RexCall call
        && call.isA(SqlKind.MINUS)
        && Rex.column(call.getOperands().getFirst()) == column
        && call.getOperands().get(1) instanceof RexLiteral lag
        && lag.getType().getFamily() == SqlTypeFamily.INTERVAL_DAY_TIME
        && RexLiteral.longValue(lag) >= 0) {
      return new Table.Watermark(column, Duration.ofMillis(RexLiteral.longValue(lag)));
    }
    throw SqlRefused.unsupported(
        place, "a WATERMARK other than " + name.text() + " less a constant INTERVAL");
  }
}
