package dev.reprise.sql.compile.flow;

import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.steps.PlanStep;
import java.util.List;

/**
 * The code for rows that travel with their {@code Dates}. Such a record has a row's fields and one
 * more, and is never stored.
 */
public final class DatedCode {
  private DatedCode() {}

  /**
   * The code of an {@code Incoming}, from that of the flow by its key and the step that gives it.
   */
  public static String incoming(RowFlow flow, String keyed, PlanStep from) {
    return flow.dated()
        ? "Incoming.dated(%s, (%s r) -> %s, (%2$s r) -> %s, %s)"
            .formatted(keyed, flow.row().withDates(), row(flow), dates(flow), relays(from))
        : "Incoming.plain(" + keyed + ")";
  }

  /** Whether a renewal may pass more than filters, projections and unions on its way here. */
  private static boolean relays(PlanStep step) {
    boolean simple = step instanceof PlanStep.Calc || step instanceof PlanStep.Union;
    return step.inputs().stream().anyMatch(simple ? DatedCode::relays : DatedCode::renews);
  }

  private static boolean renews(PlanStep step) {
    return switch (step) {
      case PlanStep.Aggregate _, PlanStep.Rank _, PlanStep.Normalize _ -> true;
      default -> step.inputs().stream().anyMatch(DatedCode::renews);
    };
  }

  /** The code of an {@code Outgoing}. */
  public static String outgoing(RowClass row, boolean dated) {
    return dated
        ? "Outgoing.<%s, %s>dated(%2$s.class, (result, dates) -> %s)"
            .formatted(
                row.name(),
                row.withDates(),
                row.createDated(row.values("result"), row.weight("result"), "dates"))
        : "Outgoing.plain(" + row.token() + ")";
  }

  /** The literal of the class whose records have such rows. */
  public static String token(RowClass row, boolean dated) {
    return type(row, dated) + ".class";
  }

  /** The name of that class. */
  public static String type(RowClass row, boolean dated) {
    return dated ? row.withDates() : row.name();
  }

  /** Makes a record of these values, with the weight and the dates of a flow's {@code r}. */
  public static String derived(RowClass row, boolean dated, List<?> values, RowFlow from) {
    return derived(row, dated, values, from, from.row().weight("r"));
  }

  /** Makes a record of these values and this weight, with the dates of a flow's {@code r}. */
  public static String derived(
      RowClass row, boolean dated, List<?> values, RowFlow from, String weight) {
    return dated
        ? row.createDated(values, weight, from.dated() ? dates(from) : "null")
        : row.create(values, weight);
  }

  /** The code of a dated flow's changes, which keep their dates. */
  public static String withoutRenewals(RowFlow flow) {
    return "%s.filter(r -> %s == null || !%2$s.renews())".formatted(flow, dates(flow));
  }

  /** The code of a dated flow's changes as plain rows. */
  public static String undated(RowFlow flow) {
    return "%s.map(%s, r -> %s)".formatted(withoutRenewals(flow), flow.row().token(), row(flow));
  }

  private static String row(RowFlow flow) {
    return derived(flow.row(), false, flow.row().values("r"), flow);
  }

  private static String dates(RowFlow flow) {
    return "r." + flow.row().datesAccessor() + "()";
  }
}
