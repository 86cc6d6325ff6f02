package dev.reprise.engine.task;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What each input waits for, so that its records find the broadcast tables loaded.
 *
 * <p>An input waits for whatever is bound to end on the way to a table that its records will meet,
 * and for what the followed inputs there have at the start. It waits for nothing that could in turn
 * be waiting for it, so every input gets its turn.
 */
public final class TableWaits {
  private final Dataflow dataflow;
  private final Plan plan;
  private final Predicate<String> bounded;
  private final Function<String, List<String>> ordered;
  private final Map<String, Boolean> ending = new HashMap<>();

  /**
   * @param bounded says whether an input will end. It is asked only about those of tables, once
   * @param ordered gives the inputs that an input's own options make it wait for
   */
  public TableWaits(
      Dataflow dataflow,
      Plan plan,
      Predicate<String> bounded,
      Function<String, List<String>> ordered) {
    this.dataflow = dataflow;
    this.plan = plan;
    this.bounded = bounded;
    this.ordered = ordered;
  }

  /** The plan's tables, and every operator and input that leads to one. */
  public static Set<String> loaders(Plan plan) {
    return reach(
        names(plan.operators().stream().filter(it -> it.kind() == Plan.Kind.BROADCAST).toList()),
        it -> names(plan.feeding(it)));
  }

  /** The tables of the operators that an input's records reach, other than as a table's rows. */
  public static Set<String> tablesMetBy(Plan plan, String input) {
    Set<String> tables = new TreeSet<>();
    reach(List.of(input), it -> recordsTargets(plan.operator(it)))
        .forEach(reader -> tables.addAll(names(plan.tablesReadBy(reader))));
    return tables;
  }

  /** The inputs and operators that must have given all their results before this input is read. */
  public Set<String> of(String input) {
    Set<String> awaited = new TreeSet<>();
    for (String loader : loadersMetBy(input)) {
      if (ends(loader) && !reach(List.of(loader), this::mayWaitFor).contains(input)) {
        awaited.add(loader);
      }
    }
    return awaited;
  }

  /**
   * The followed inputs that must first have given what they had at the start. Where two inputs
   * would wait for each other, a wait for an end is kept.
   *
   * @param followed says of an input that won't end whether its table's readers wait for it
   */
  public Set<String> followedBefore(String input, Predicate<String> followed) {
    Function<String, List<String>> wanted =
        name ->
            plan.isSource(name)
                ? loadersMetBy(name).stream()
                    .filter(it -> plan.isSource(it) && !ends(it) && followed.test(it))
                    .toList()
                : List.of();
    Function<String, Collection<String>> step =
        name -> Stream.concat(mayWaitFor(name).stream(), wanted.apply(name).stream()).toList();
    Set<String> awaited = new TreeSet<>(wanted.apply(input));
    awaited.removeIf(it -> reach(List.of(it), step).contains(input));
    return awaited;
  }

  private Set<String> loadersMetBy(String input) {
    return reach(tablesMetBy(plan, input), this::heldBy);
  }

  /** All that could keep an input or an operator from ending, one step away. */
  private Collection<String> mayWaitFor(String name) {
    if (!plan.isSource(name)) {
      return heldBy(name);
    }
    Set<String> all = new TreeSet<>(ordered.apply(name));
    loadersMetBy(name).stream().filter(this::ends).forEach(all::add);
    return all;
  }

  /** The senders that hold an operator's watermark back. */
  private List<String> heldBy(String name) {
    List<Plan.Operator> timeless = TableCopies.timeless(dataflow, plan, plan.operator(name));
    return names(plan.feeding(name).stream().filter(it -> !timeless.contains(it)).toList());
  }

  private boolean ends(String name) {
    Boolean known = ending.get(name);
    if (known == null) {
      known = plan.isSource(name) ? bounded.test(name) : heldBy(name).stream().allMatch(this::ends);
      ending.put(name, known);
    }
    return known;
  }

  private static List<String> recordsTargets(Plan.Operator operator) {
    return operator.kind() == Plan.Kind.BROADCAST
        ? List.of()
        : operator.ports().stream().filter(it -> !it.sink()).map(Plan.Port::target).toList();
  }

  private static List<String> names(List<Plan.Operator> operators) {
    return operators.stream().map(Plan.Operator::name).toList();
  }

  /** These, and all that any number of steps leads to. */
  private static Set<String> reach(
      Collection<String> from, Function<String, Collection<String>> step) {
    Set<String> all = new TreeSet<>();
    for (var next = new ArrayDeque<>(from); !next.isEmpty(); ) {
      String name = next.remove();
      if (all.add(name)) {
        next.addAll(step.apply(name));
      }
    }
    return all;
  }
}
