package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.WindowSpec;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * Translates TUMBLE, HOP, CUMULATE and SESSION of the column {@code time}, alone or with an
 * aggregate.
 */
record WindowTranslator(Translation t, RowFlow input, WindowSpec spec, int time) {
  WindowTranslator {
    if (!input.has(time, TimeRole.EVENT_TIME) && !input.has(time, TimeRole.PROCESSING_TIME)) {
      throw input.noTime("a window", time);
    } else if (spec.kind() == WindowSpec.Kind.SESSION
        && input.has(time, TimeRole.PROCESSING_TIME)) {
      throw SqlRefused.unsupported(Place.UNKNOWN, "a SESSION of processing time");
    }
  }

  RowFlow assign(PlanStep.Window step) {
    return assign(step.partition());
  }

  RowFlow aggregate(PlanStep.WindowAggregate step) {
    AggregateCode totals = AggregateCode.of(t, input, step.calls(), input.updates());
    if (input.has(time, TimeRole.PROCESSING_TIME)) {
      return onTheClock(step, totals);
    } else if (spec.kind() == WindowSpec.Kind.CUMULATE) {
      return cumulating(step, totals);
    } else if (isSession() && totals.merges()) {
      return inOrder(step, sessions(step, totals));
    } else if (totals.merges()
        && role().exact()
        && !isZoned()
        && !input.updates()
        && spec.slideMillis() <= spec.sizeMillis()) {
      return inOrder(step, inPanes(step, totals));
    }
    int start = input.row().fields().size();
    return GroupTranslator.inWindows(
        t,
        new WindowColumns(assign(step.keys()), start, start + 1),
        PlanStep.concat(step.keys(), Rex.range(start, start + 3)),
        step.calls(),
        step.fields());
  }

  private RowFlow inOrder(PlanStep.WindowAggregate step, RowFlow results) {
    return new Reordering(t).ofTimers(results, Rex.range(0, step.keys().size()));
  }

  /** Gives each row once for each of its windows. */
  private RowFlow assign(List<Integer> partition) {
    RowClass row = input.row();
    List<Field> fields = PlanStep.concat(row.fields(), WindowSpec.fields(timeType()));
    ResultRow result =
        ResultRow.of(
            t.source(),
            fields,
            PlanStep.concat(row.values("r"), isSession() ? boundsFromMillis() : bounds()),
            input.updates());
    String created = result.type().create(result.values(), row.weight("r"));
    Map<Integer, TimeRole> roles = input.withArrivals(roles(row.fields().size(), false));
    if (isSession()) {
      roles.put(time, TimeRole.HELD_EVENT_TIME);
      return t.flow(
              result.type(),
              "SessionWindows.assign(%s, %s, %s, %dL, %s, %s, (r, start, end) -> %s)"
                  .formatted(
                      RowKey.keyBy(input, partition),
                      t.operator("session", "the rows of each open session"),
                      input.dueAt(time),
                      spec.sizeMillis(),
                      row.token(),
                      result.token(),
                      created))
          .withRoles(roles, spec);
    }

    roles.put(
        time,
        role().isOfWindow()
            ? TimeRole.EVENT_TIME.behind(role().delayMillis(), role().exact())
            : role());
    return t.flow(
            result.type(),
            "%s.flatMap(%s, (r, out) -> %s.forEach(%s, (start, end) -> out.emit(%s)))"
                .formatted(input, result.token(), cuts(), localTime(), created))
        .withRoles(roles, spec);
  }

  /** Uses the engine's own windows, which add a row once however many windows it is in. */
  private RowFlow inPanes(PlanStep.WindowAggregate step, AggregateCode totals) {
    ResultRow result = result(step, RowKey.type(input, step.keys()), boundsFromMillis(), totals);
    return closing(
        step,
        result,
        "WindowAggregates.inPanes(%s, %s, new Windows(%dL, %dL, %dL, null), %s"
            .formatted(
                RowKey.keyByWhole(input, step.keys()),
                operator(totals),
                spec.sizeMillis(),
                spec.slideMillis(),
                spec.offsetMillis() % spec.slideMillis(),
                totals));
  }

  private RowFlow cumulating(PlanStep.WindowAggregate step, AggregateCode totals) {
    List<JavaValue> keys =
        step.keys().stream()
            .map(it -> RowKey.canonical(t.source(), input.row().get("r", it)))
            .toList();
    JavaValue start =
        JavaValue.notNull(
            "%s.cycleStart(%s)".formatted(cuts(), localTime()),
            SqlTypes.of(SqlTypeName.TIMESTAMP, 3));
    ResultRow key =
        ResultRow.of(t.source(), step.fields(), PlanStep.concat(keys, List.of(start)), false);
    RowFlow results =
        closing(
            step,
            result(step, key.type(), bounds(), totals),
            "WindowAggregates.cumulating(%s.keyBy(%s, r -> %s), %s, %s, r -> %s, end -> %s + %dL, %s"
                .formatted(
                    input,
                    key.token(),
                    key.inserted(),
                    operator(totals),
                    cuts(),
                    localTime(),
                    WindowColumns.lastMillis(t, "end", isZoned()),
                    role().delayMillis(),
                    totals));
    return new Reordering(t).ofWindows(results, Rex.range(0, keys.size()));
  }

  private RowFlow sessions(PlanStep.WindowAggregate step, AggregateCode totals) {
    ResultRow result = result(step, RowKey.type(input, step.keys()), boundsFromMillis(), totals);
    String latest =
        t.source()
            .member(
                "Session",
                "public record #(long start, long end, %s totals) implements SessionWindows.Latest<%1$s> {}"
                    .formatted(totals.type().name()));
    return closing(
        step,
        result,
        "SessionWindows.aggregate(%s, %s, %s, %dL, %s, %s.class, %6$s::new"
            .formatted(
                RowKey.keyByWhole(input, step.keys()),
                operator(totals),
                input.dueAt(time),
                spec.sizeMillis(),
                totals,
                latest));
  }

  private RowFlow onTheClock(PlanStep.WindowAggregate step, AggregateCode totals) {
    if (totals.hasMaps() && spec.kind() != WindowSpec.Kind.TUMBLE) {
      throw SqlRefused.unsupported(
          Place.UNKNOWN,
          "DISTINCT, or MIN or MAX of rows that change, in overlapping windows of processing time");
    }
    RowClass key = RowKey.type(input, step.keys());
    if (spec.kind() == WindowSpec.Kind.TUMBLE) {
      return closing(
          step,
          result(step, key, bounds(), totals),
          "WindowAggregates.tumblingOnTheClock(%s, %s, %s, %s, %s"
              .formatted(
                  RowKey.keyByWhole(input, step.keys()),
                  operator(totals),
                  cuts(),
                  t.casts().zoneRules(),
                  totals));
    }
    return closing(
        step,
        result(step, key, bounds(), totals),
        "WindowAggregates.onTheClock(%s, %s, %s, %s, r -> %s, %s"
            .formatted(
                RowKey.keyByWhole(input, step.keys()),
                operator(totals),
                cuts(),
                t.casts().zoneRules(),
                RowKey.of(input.row(), step.keys(), key),
                totals));
  }

  private ResultRow result(
      PlanStep.WindowAggregate step, RowClass key, List<JavaValue> bounds, AggregateCode totals) {
    List<JavaValue> keys = key.values("k").subList(0, step.keys().size());
    return ResultRow.of(
        t.source(),
        step.fields(),
        PlanStep.concat(PlanStep.concat(keys, bounds), totals.results()),
        false);
  }

  /** Ends a call of a window aggregate with the two arguments that they all end with. */
  private RowFlow closing(PlanStep.WindowAggregate step, ResultRow result, String openCall) {
    return t.flow(
            result.type(),
            "%s, %s, (k, start, end, a) -> %s)"
                .formatted(openCall, result.token(), result.inserted()))
        .withRoles(roles(step.keys().size(), true), spec);
  }

  private String operator(AggregateCode totals) {
    return t.operator("window", GroupTranslator.state(totals, "open window"));
  }

  /** The three window columns, from variables for the bounds in local microseconds. */
  private List<JavaValue> bounds() {
    return columns("start", "end", WindowColumns.lastMillis(t, "end", isZoned()) + " * 1000");
  }

  /**
   * The three window columns, from variables for the bounds in epoch milliseconds, with the delay
   * added.
   */
  private List<JavaValue> boundsFromMillis() {
    UnaryOperator<String> micros =
        bound -> "(%s - %dL) * 1000".formatted(bound, role().delayMillis());
    return columns(
        local(micros.apply("start")), local(micros.apply("end")), micros.apply("end - 1"));
  }

  private List<JavaValue> columns(String... code) {
    List<Field> fields = WindowSpec.fields(timeType());
    return IntStream.range(0, code.length)
        .mapToObj(i -> JavaValue.notNull(code[i], fields.get(i).type()))
        .toList();
  }

  /**
   * The roles of the three window columns. {@code atClose} says that rows are given as their window
   * closes.
   */
  private Map<Integer, TimeRole> roles(int start, boolean atClose) {
    if (input.has(time, TimeRole.PROCESSING_TIME)) {
      return Map.of(start + 2, TimeRole.PROCESSING_TIME);
    }
    // A session waits a millisecond longer, for a row that is exactly one gap after its last.
    long delay = role().delayMillis() + (isSession() ? 1 : 0);
    Function<TimeRole.Kind, TimeRole> role =
        kind -> new TimeRole(kind, delay, atClose && delay == 0, isZoned());
    return Map.of(
        start,
        role.apply(TimeRole.Kind.WINDOW_START),
        start + 1,
        role.apply(TimeRole.Kind.WINDOW_END),
        start + 2,
        role.apply(TimeRole.Kind.WINDOW_TIME));
  }

  private String cuts() {
    return t.source()
        .constant(
            "WindowCuts",
            "new WindowCuts(%dL, %dL, %dL, %s)"
                .formatted(
                    spec.sizeMillis() * 1000,
                    spec.slideMillis() * 1000,
                    spec.offsetMillis() * 1000,
                    spec.kind() == WindowSpec.Kind.CUMULATE));
  }

  private String localTime() {
    return local(input.row().get("r", time).code());
  }

  private String local(String micros) {
    return isZoned() ? "Zones.toLocal(%s, %s)".formatted(micros, t.casts().zoneRules()) : micros;
  }

  /** Whether windows are cut by the clocks of a zone other than UTC. */
  private boolean isZoned() {
    return timeType().getSqlTypeName() == SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE
        && !t.settings().zone().normalized().equals(ZoneOffset.UTC);
  }

  private boolean isSession() {
    return spec.kind() == WindowSpec.Kind.SESSION;
  }

  private RelDataType timeType() {
    return input.row().fields().get(time).type();
  }

  private TimeRole role() {
    return input.role(time);
  }
}
