package dev.reprise.sql.compile;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An input has one event time, so no query may go by that in a zone which would give it another.
 */
final class EventTimeZones {
  private final Translation translation;
  private final Map<Table, String> codes = new HashMap<>();

  EventTimeZones(Translation translation) {
    this.translation = translation;
  }

  /** The first query that reads a table settles its event time. */
  void note(Table table) {
    codes.computeIfAbsent(table, this::code);
  }

  void check(PlanStep step, List<RowFlow> inputs) {
    if (!inputs.isEmpty()
        && timesOf(step).stream().anyMatch(it -> inputs.getFirst().has(it, TimeRole.EVENT_TIME))) {
      checkTables(step, step);
    }
  }

  private static List<Integer> timesOf(PlanStep step) {
    return switch (step) {
      case PlanStep.Window it -> List.of(it.time());
      case PlanStep.WindowAggregate it -> List.of(it.time());
      case PlanStep.TemporalJoin it -> List.of(it.time());
      case PlanStep.Over it -> it.order().stream().map(PlanStep.Order::column).toList();
      case PlanStep.Rank it ->
          it.order().stream()
              .limit(1)
              .filter(by -> !by.descending())
              .map(PlanStep.Order::column)
              .toList();
      case PlanStep.Join it -> List.copyOf(Rex.used(List.of(it.condition())));
      default -> List.of();
    };
  }

  private void checkTables(PlanStep timed, PlanStep step) {
    if (step instanceof PlanStep.Scan it
        && codes.containsKey(it.table())
        && !code(it.table()).equals(codes.get(it.table()))) {
      throw new SqlRefused(
          timed.origin().place(),
          "the event time of %s depends on the time zone, and an earlier query reads it in another; have this one read a second declaration, as in CREATE TABLE again LIKE %<s"
              .formatted(it.table().name()));
    }
    step.inputs().forEach(it -> checkTables(timed, it));
  }

  private String code(Table table) {
    Table.Watermark watermark = table.watermark();
    List<JavaValue> stored =
        table.stored().stream().map(it -> new JavaValue("stored", it.type())).toList();
    return watermark == null
        ? ""
        : translation.expressions(stored).value(table.columns().get(watermark.column())).code();
  }
}
