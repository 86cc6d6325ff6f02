package dev.reprise.sql.compile;

import static dev.reprise.sql.compile.flow.OrderNeed.Kind.ALWAYS;
import static dev.reprise.sql.compile.flow.OrderNeed.Kind.BY_TIME;
import static dev.reprise.sql.compile.flow.OrderNeed.Kind.IF_APPENDED;
import static dev.reprise.sql.compile.flow.OrderNeed.Kind.OF_OUTPUT;
import static dev.reprise.sql.compile.flow.OrderNeed.Kind.SLIGHT;
import static java.util.stream.Collectors.toSet;

import dev.reprise.sql.compile.flow.OrderNeed;
import dev.reprise.sql.compile.flow.OrderNeed.Kind;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.functions.FlinkOperators;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Repeatable;
import dev.reprise.sql.plan.steps.UniqueKey;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds the steps of whose rows some later step or output needs each key's in order. */
final class OrderNeeds {
  private static final String AT_MOST_ROUNDED_BY_ORDER =
      "STDDEV(_POP|_SAMP)?|VAR(IANCE|_POP|_SAMP)|COLLECT|APPROX_COUNT_DISTINCT";

  private final StepIdentities identities;
  private final Map<String, Set<OrderNeed>> needs = new HashMap<>();

  /** Whether every step keeps an order, so that needs go on beneath totals and tops. */
  private final boolean throughAll;

  OrderNeeds(StepIdentities identities, boolean throughAll) {
    this.identities = identities;
    this.throughAll = throughAll;
  }

  /** {@code merged} is whether one more shuffle lies before the output. */
  void add(InsertPlan insert, boolean merged) {
    Table table = insert.target();
    List<String> columns = table.written().stream().map(it -> it.name().text()).toList();
    Set<Integer> key =
        Stream.concat(
                table.primaryKey().stream().map(it -> table.stored().get(it).name().text()),
                Stream.of(table.options().get("key.fields", "").split(";", -1)).map(String::strip))
            .filter(columns::contains)
            .map(columns::indexOf)
            .collect(toSet());
    var need = new OrderNeed(key, merged ? IF_APPENDED : OF_OUTPUT);
    add(insert.query(), key.isEmpty() ? List.of() : List.of(need));
  }

  Set<OrderNeed> of(PlanStep step) {
    return needs.computeIfAbsent(identities.of(step), _ -> new HashSet<>());
  }

  private void add(PlanStep step, List<OrderNeed> given) {
    boolean losesTimes =
        step instanceof PlanStep.Join
            || (step instanceof PlanStep.Aggregate it && !it.calls().isEmpty());
    List<OrderNeed> keys = losesTimes ? changed(given, BY_TIME, IF_APPENDED) : given;
    of(step).addAll(keys);
    switch (step) {
      case PlanStep.Calc it -> {
        boolean timed = it.values().stream().anyMatch(FlinkOperators::isProcessingTime);
        add(
            it.input(),
            beneath(
                timed ? changed(keys, BY_TIME, ALWAYS) : keys,
                column -> UniqueKey.source(it.values().get(column))));
      }
      case PlanStep.Union it -> it.inputs().forEach(input -> add(input, keys));
      case PlanStep.Aggregate it when it.calls().isEmpty() ->
          add(it.input(), beneath(shuffled(keys, false), it.keys()::get));
      case PlanStep.Aggregate it -> {
        List<OrderNeed> later =
            beneath(
                through(keys, true),
                column -> column < it.keys().size() ? it.keys().get(column) : -1);
        add(it.input(), PlanStep.concat(later, ofTotals(it.keys(), it.calls())));
      }
      case PlanStep.WindowAggregate it -> add(it.input(), ofTotals(it.keys(), it.calls()));
      case PlanStep.Rank it -> {
        boolean byTime =
            it.order().stream()
                .allMatch(by -> SqlTypes.isTimestamp(it.fields().get(by.column()).type()));
        boolean first =
            byTime && it.last() == 1 && it.order().stream().noneMatch(PlanStep.Order::descending);
        var own = new OrderNeed(Set.copyOf(it.partition()), byTime ? BY_TIME : IF_APPENDED);
        add(
            it.input(),
            PlanStep.concat(within(through(keys, !first), 0, it.input()), List.of(own)));
      }
      case PlanStep.Over it ->
          add(
              it.input(),
              PlanStep.concat(
                  within(shuffled(keys, false), 0, it.input()),
                  List.of(new OrderNeed(Set.copyOf(it.partition()), ALWAYS))));
      default -> {
        List<OrderNeed> passed =
            switch (step) {
              case PlanStep.Join it -> shuffled(keys, it.type().isOuterJoin());
              case PlanStep.TemporalJoin _ -> shuffled(keys, false);
              default -> keys;
            };
        int first = 0;
        for (PlanStep input : step.inputs()) {
          // The versions that a row is joined with decide nothing of its place.
          boolean versions = step instanceof PlanStep.TemporalJoin && first > 0;
          add(input, within(versions ? slight(passed) : passed, first, input));
          first += input.fields().size();
        }
      }
    }
  }

  private List<OrderNeed> through(List<OrderNeed> keys, boolean updates) {
    return shuffled(keys, updates).stream()
        .filter(it -> throughAll && it.kind() != SLIGHT)
        .toList();
  }

  /** The needs beneath a step that divides rows among tasks. */
  private static List<OrderNeed> shuffled(List<OrderNeed> keys, boolean updates) {
    List<OrderNeed> all = changed(keys, OF_OUTPUT, IF_APPENDED);
    return updates ? changed(all, IF_APPENDED, SLIGHT) : all;
  }

  private static List<OrderNeed> slight(List<OrderNeed> keys) {
    return keys.stream().map(it -> new OrderNeed(it.columns(), SLIGHT)).toList();
  }

  private static List<OrderNeed> changed(List<OrderNeed> keys, Kind from, Kind to) {
    return keys.stream()
        .map(it -> it.kind() == from ? new OrderNeed(it.columns(), to) : it)
        .toList();
  }

  private static List<OrderNeed> ofTotals(List<Integer> key, List<PlanStep.Call> calls) {
    List<PlanStep.Call> telling =
        calls.stream().filter(it -> !it.function().matches(AT_MOST_ROUNDED_BY_ORDER)).toList();
    return Repeatable.inAnyOrder(calls)
        ? List.of()
        : List.of(new OrderNeed(Set.copyOf(key), Repeatable.inAnyOrder(telling) ? SLIGHT : ALWAYS));
  }

  /** For a step that has an input's columns, from this one on. */
  private static List<OrderNeed> within(List<OrderNeed> keys, int first, PlanStep input) {
    int count = input.fields().size();
    return beneath(keys, column -> column - first < count ? column - first : -1);
  }

  private static List<OrderNeed> beneath(List<OrderNeed> keys, UnaryOperator<Integer> source) {
    return keys.stream()
        .map(key ->
            new OrderNeed(
                key.columns().stream().map(source).filter(it -> it >= 0).collect(toSet()),
                key.kind()))
        .toList();
  }
}
