package dev.reprise.sql.plan;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Pruner;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepOrigin;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import dev.reprise.sql.plan.types.ImplicitCasts;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.calcite.rex.RexNode;

/**
 * One INSERT. Its query has a column for each that the table is written with, of that column's
 * type.
 */
public record InsertPlan(Place place, Table target, PlanStep query, ScriptSettings settings) {
  /** The query's columns that are the table's primary key. */
  public List<Integer> key() {
    return target.primaryKey().stream()
        .map(it -> target.written().indexOf(target.stored().get(it)))
        .toList();
  }

  /**
   * Fits a query to the table. {@code listed} is empty, or names the column for each of the
   * query's.
   */
  static InsertPlan of(
      Place place,
      Table target,
      List<Statement.Name> listed,
      PlanStep query,
      ScriptSettings settings) {
    List<String> names = target.written().stream().map(it -> it.name().text()).toList();
    List<String> given =
        listed.isEmpty() ? names : listed.stream().map(Statement.Name::text).toList();
    for (Statement.Name name : listed) {
      if (!names.contains(name.text()) || Collections.frequency(given, name.text()) > 1) {
        throw new SqlRefused(
            name.place(),
            "%s must be listed once, and be one of the columns of %s: %s"
                .formatted(name.text(), target.name(), String.join(", ", names)));
      }
    }
    List<RexNode> columns = Rex.columns(query.fields());
    if (columns.size() != given.size()) {
      throw new SqlRefused(
          place,
          "the query has %d columns, but %s takes %d: %s"
              .formatted(columns.size(), target.name(), given.size(), String.join(", ", given)));
    }
    List<RexNode> values = new ArrayList<>();
    for (Statement.Stored column : target.written()) {
      String name = column.name().text();
      if (!given.contains(name) && !column.type().isNullable()) {
        throw new SqlRefused(place, "the INSERT leaves out " + name + ", which is NOT NULL");
      }
      RexNode value =
          given.contains(name)
              ? columns.get(given.indexOf(name))
              : SqlTypes.REX.makeNullLiteral(column.type());
      if (!ImplicitCasts.allow(value.getType(), column.type())) {
        throw new SqlRefused(
            place,
            "%s.%s has the type %s, but the query gives %s; add a CAST"
                .formatted(
                    target.name(),
                    name,
                    SqlTypes.text(column.type()),
                    SqlTypes.text(value.getType())));
      }
      values.add(
          ImplicitCasts.changeNothing(value.getType(), column.type())
              ? value
              : Rex.cast(value, column.type()));
    }
    return new InsertPlan(
        place,
        target,
        Pruner.prune(Calcs.project(new StepOrigin(place, target.name()), query, values, names)),
        settings);
  }
}
