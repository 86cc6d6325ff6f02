package dev.reprise.sql.plan.steps;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;

/** Leaves out the columns that nothing needs, so that they are neither read, sent nor stored. */
public final class Pruner {
  private Pruner() {}

  /**
   * A step that has only some of the columns of another: those whose old indexes are {@code kept}.
   */
  private record Pruned(PlanStep step, List<Integer> kept) {
    int at(int old) {
      return kept.indexOf(old);
    }

    List<Integer> at(List<Integer> old) {
      return old.stream().map(this::at).toList();
    }

    RexNode in(RexNode old) {
      return Rex.renumber(old, this::at);
    }

    /**
     * Names each expression that is aggregated after its result, so that a fix to it keeps its
     * name.
     */
    PlanStep namedFor(List<Integer> keys, List<PlanStep.Call> old) {
      List<String> names = new ArrayList<>(Calcs.names(step));
      for (int i = 0; i < keys.size(); i++) {
        if (Calcs.isGenerated(names.get(at(keys.get(i))))) {
          names.set(at(keys.get(i)), "key_" + (i + 1));
        }
      }
      for (PlanStep.Call call : calls(old)) {
        String result =
            Calcs.isGenerated(call.result().name())
                ? call.function().toLowerCase(Locale.ROOT)
                : call.result().name();
        usedBy(call).stream()
            .filter(it -> Calcs.isGenerated(names.get(it)))
            .forEach(it -> names.set(it, result + (it == call.filter() ? "_filter" : "_input")));
      }
      return Calcs.rename(step, names);
    }

    List<PlanStep.Order> order(List<PlanStep.Order> old) {
      return old.stream()
          .map(it -> new PlanStep.Order(at(it.column()), it.descending(), it.nullsLast()))
          .toList();
    }

    List<PlanStep.Call> calls(List<PlanStep.Call> old) {
      return old.stream()
          .map(it ->
              new PlanStep.Call(
                  it.place(),
                  it.operator(),
                  it.arguments().stream().map(this::in).toList(),
                  it.distinct(),
                  it.ignoreNulls(),
                  at(it.filter()),
                  it.result()))
          .toList();
    }
  }

  public static PlanStep prune(PlanStep root) {
    return Calcs.rename(exactly(root, Rex.range(0, root.fields().size())).step, Calcs.names(root));
  }

  static List<Integer> usedBy(PlanStep.Call call) {
    return PlanStep.concat(
        List.copyOf(Rex.used(call.arguments())),
        call.filter() < 0 ? List.of() : List.of(call.filter()));
  }

  private static List<Integer> usedBy(List<PlanStep.Call> calls) {
    return calls.stream().flatMap(it -> usedBy(it).stream()).toList();
  }

  private static List<Integer> sortedBy(List<PlanStep.Order> order) {
    return order.stream().map(PlanStep.Order::column).toList();
  }

  /** Keeps just the step's columns that are in any of the lists. Higher indexes are passed over. */
  @SafeVarargs
  private static Pruned exactly(PlanStep step, Collection<Integer>... lists) {
    SortedSet<Integer> all = new TreeSet<>();
    for (Collection<Integer> list : lists) {
      all.addAll(list);
    }
    List<Integer> needed = List.copyOf(all.subSet(0, step.fields().size()));
    Pruned pruned = atLeast(step, needed);
    return new Pruned(Calcs.select(pruned.step, pruned.at(needed)), needed);
  }

  private static Pruned atLeast(PlanStep step, List<Integer> needed) {
    int width = step.fields().size();
    StepOrigin origin = step.origin();
    return switch (step) {
      case PlanStep.Scan it ->
          scan(it, needed.stream().map(Rex.columns(it.fields())::get).toList());
      case PlanStep.Values _ -> new Pruned(step, Rex.range(0, width));
      case PlanStep.Shared it -> {
        Pruned in = exactly(it.input(), Rex.range(0, width));
        yield new Pruned(new PlanStep.Shared(origin, in.step), in.kept);
      }
      case PlanStep.Calc it -> {
        List<RexNode> values = needed.stream().map(it.values()::get).toList();
        List<RexNode> all = PlanStep.concat(values, List.of(it.condition()));
        Pruned in =
            it.input() instanceof PlanStep.Scan scan
                ? scan(scan, all)
                : exactly(it.input(), Rex.used(all));
        yield new Pruned(
            Calcs.of(
                origin,
                in.step,
                in.in(it.condition()),
                values.stream().map(in::in).toList(),
                needed.stream().map(i -> lastingName(it, i)).toList()),
            needed);
      }
      case PlanStep.Union it ->
          new Pruned(
              new PlanStep.Union(
                  origin,
                  it.inputs().stream().map(in -> exactly(in, needed).step).toList(),
                  needed.stream().map(it.fields()::get).toList()),
              needed);
      case PlanStep.Normalize it
          when it.need() == PlanStep.Normalize.Need.METADATA
              && it.input() instanceof PlanStep.Scan scan
              && needed.stream().map(scan.columns()::get).noneMatch(scan.table()::isOfTheChange) ->
          exactly(scan, needed);
      case PlanStep.Normalize it -> {
        Pruned in = exactly(it.input(), needed, PlanStep.concat(it.key(), it.folders()));
        yield new Pruned(
            new PlanStep.Normalize(origin, in.step, in.at(it.key()), it.need()), in.kept);
      }
      case PlanStep.Unnest it -> {
        Pruned in = exactly(it.input(), needed, Rex.used(List.of(it.collection())));
        yield extending(
            it,
            in,
            new PlanStep.Unnest(
                origin, in.step, in.in(it.collection()), it.ordinality(), it.outer(), it.added()));
      }
      case PlanStep.Window it -> {
        Pruned in = exactly(it.input(), needed, it.partition(), List.of(it.time()));
        yield extending(
            it,
            in,
            new PlanStep.Window(
                origin, in.step, it.window(), in.at(it.time()), in.at(it.partition())));
      }
      case PlanStep.Aggregate it -> {
        Pruned in = exactly(it.input(), it.keys(), usedBy(it.calls()));
        yield new Pruned(
            new PlanStep.Aggregate(
                origin,
                FilteredArguments.guarded(
                    in.namedFor(it.keys(), it.calls()), in.calls(it.calls()), in.at(it.keys())),
                in.at(it.keys()),
                in.calls(it.calls())),
            Rex.range(0, width));
      }
      case PlanStep.WindowAggregate it -> {
        Pruned in = exactly(it.input(), it.keys(), usedBy(it.calls()), List.of(it.time()));
        yield new Pruned(
            new PlanStep.WindowAggregate(
                origin,
                FilteredArguments.guarded(
                    in.namedFor(it.keys(), it.calls()), in.calls(it.calls()), in.at(it.keys())),
                it.window(),
                in.at(it.time()),
                in.at(it.keys()),
                in.calls(it.calls())),
            Rex.range(0, width));
      }
      case PlanStep.Rank it -> {
        Pruned in = exactly(it.input(), needed, it.partition(), sortedBy(it.order()));
        String rankName = needed.contains(it.input().fields().size()) ? it.rankName() : null;
        yield extending(
            it,
            in,
            new PlanStep.Rank(
                origin,
                in.step,
                in.at(it.partition()),
                in.order(it.order()),
                it.first(),
                it.last(),
                rankName));
      }
      case PlanStep.Over it -> {
        Pruned in =
            exactly(it.input(), needed, it.partition(), sortedBy(it.order()), usedBy(it.calls()));
        yield extending(
            it,
            in,
            new PlanStep.Over(
                origin,
                in.step,
                in.at(it.partition()),
                in.order(it.order()),
                it.rows(),
                it.preceding(),
                in.calls(it.calls())));
      }
      case PlanStep.Join it -> {
        Sides sides =
            Sides.of(it, PlanStep.concat(needed, List.copyOf(Rex.used(List.of(it.condition())))));
        yield new Pruned(
            new PlanStep.Join(
                origin,
                sides.left,
                sides.right,
                it.type(),
                Rex.renumber(it.condition(), sides.kept::indexOf)),
            sides.kept);
      }
      case PlanStep.TemporalJoin it -> {
        // The right side keeps its key and its time, which no expression need mention.
        List<Integer> used = new ArrayList<>(Rex.range(it.left().fields().size(), width));
        used.addAll(needed);
        used.addAll(Rex.used(List.of(it.condition())));
        used.add(it.time());
        Sides sides = Sides.of(it, used);
        yield new Pruned(
            new PlanStep.TemporalJoin(
                origin,
                sides.left,
                sides.right,
                it.type(),
                Rex.renumber(it.condition(), sides.kept::indexOf),
                sides.kept.indexOf(it.time())),
            sides.kept);
      }
    };
  }

  /**
   * A column that is only passed on keeps its name, so that stored rows don't depend on its alias.
   */
  private static String lastingName(PlanStep.Calc calc, int column) {
    int source = Rex.column(calc.values().get(column));
    String own = source < 0 ? null : Calcs.names(calc.input()).get(source);
    return own == null || Calcs.isGenerated(own) ? calc.names().get(column) : own;
  }

  private record Sides(PlanStep left, PlanStep right, List<Integer> kept) {
    static Sides of(PlanStep join, List<Integer> used) {
      int split = join.inputs().getFirst().fields().size();
      Pruned left = exactly(join.inputs().getFirst(), used);
      Pruned right = exactly(join.inputs().getLast(), used.stream().map(it -> it - split).toList());
      return new Sides(
          left.step,
          right.step,
          PlanStep.concat(left.kept, right.kept.stream().map(it -> it + split).toList()));
    }
  }

  /** For a step whose rows are its input's columns and then some of its own. */
  private static Pruned extending(PlanStep.Unary old, Pruned in, PlanStep now) {
    int from = old.input().fields().size();
    return new Pruned(
        now,
        PlanStep.concat(in.kept, Rex.range(from, from + now.fields().size() - in.kept.size())));
  }

  private static Pruned scan(PlanStep.Scan scan, List<RexNode> uses) {
    List<Integer> needed = List.copyOf(Rex.used(uses));
    Set<List<Integer>> paths = new LinkedHashSet<>();
    uses.forEach(it -> addPaths(it, List.of(), scan, paths));
    return new Pruned(
        new PlanStep.Scan(
            scan.origin(),
            scan.table(),
            needed.stream().map(scan.columns()::get).toList(),
            List.copyOf(paths)),
        needed);
  }

  private static void addPaths(
      RexNode node, List<Integer> within, PlanStep.Scan scan, Set<List<Integer>> paths) {
    switch (node) {
      case RexInputRef ref ->
          paths.add(PlanStep.concat(List.of(scan.columns().get(ref.getIndex())), within));
      case RexFieldAccess access ->
          addPaths(
              access.getReferenceExpr(),
              PlanStep.concat(List.of(access.getField().getIndex()), within),
              scan,
              paths);
      case RexCall call -> call.getOperands().forEach(it -> addPaths(it, List.of(), scan, paths));
      default -> {}
    }
  }
}
