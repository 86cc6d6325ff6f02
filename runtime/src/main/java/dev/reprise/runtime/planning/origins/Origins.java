package dev.reprise.runtime.planning.origins;

import static dev.reprise.runtime.planning.origins.ValueOrigin.Mark.OUT;
import static dev.reprise.runtime.planning.origins.ValueOrigin.Mark.UNKNOWN;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Either;
import dev.reprise.api.Format;
import dev.reprise.api.JoinedFlow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.StateField;
import dev.reprise.api.WindowedFlow;
import dev.reprise.engine.graph.BroadcastTable;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Joined;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Sessions;
import dev.reprise.engine.graph.Stage;
import dev.reprise.runtime.planning.origins.ValueOrigin.Made;
import dev.reprise.runtime.planning.origins.ValueOrigin.Named;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the keys and totals of one version come from. A key that is copied or computed from an
 * input's fields, the same on every way through the code, is known as that expression. Any other is
 * known by a digest of all the code before it, and so changes when any of that does.
 */
final class Origins {
  /** Past so many kinds of record at one point, they are taken as one that is unknown. */
  private static final int MOST_KINDS = 32;

  private static final int KEY_LEVELS = 5;

  /**
   * All that lies before a point of the graph.
   *
   * @param code a digest of the functions that make its values
   * @param routes the same, with the filters that only choose among them
   * @param written the fields that any of those may set in an existing object
   */
  record Past(String code, String routes, Set<String> written) {
    static Past of(Collection<Past> all) {
      Set<String> written = new HashSet<>();
      all.forEach(it -> written.addAll(it.written));
      return new Past(
          CodeDigest.of(all.stream().map(Past::code).sorted().distinct().toList().toString()),
          CodeDigest.of(all.stream().map(Past::routes).toList().toString()),
          written);
    }
  }

  /** What an operator is sent. */
  static final class Arrivals {
    final Set<ValueOrigin> keys = new LinkedHashSet<>();
    final List<Set<ValueOrigin>> keysByEdge = new ArrayList<>();
    final Set<ValueOrigin> values = new LinkedHashSet<>();
    final List<Past> pasts = new ArrayList<>();

    /** By input, the keys that its records can get, and the routes by which they do. */
    final Map<String, Ways> ways = new TreeMap<>();
  }

  /** If there are several keys, then any code on the routes may choose among them. */
  record Ways(Set<ValueOrigin> keys, Set<String> routes) {}

  private record Point(Past past, Set<ValueOrigin> records) {}

  private final Inspected version;
  private final Dataflow dataflow;
  private final Plan plan;
  private final Map<String, Arrivals> arrivals = new HashMap<>();
  private final Map<String, Past> tables = new HashMap<>();

  /** By operator, all that it is sent or reads. */
  final Map<String, Past> befores = new HashMap<>();

  /** The inputs whose records each origin may stand for. */
  private final Map<ValueOrigin, Set<String>> inputs = new HashMap<>();

  Origins(Inspected version, Dataflow dataflow) {
    this.version = version;
    this.dataflow = dataflow;
    this.plan = dataflow.plan(1, Map.of());
    plan.operators().forEach(this::follow);
  }

  Arrivals at(String operator) {
    return arrivals.computeIfAbsent(operator, _ -> new Arrivals());
  }

  /** By the names of their classes, digests of the converters of the operator's state. */
  Map<String, String> convertersOf(String operator) {
    Map<String, String> digests = new TreeMap<>();
    for (Object each : dataflow.stage(operator).state().converters()) {
      digests.merge(
          each.getClass().getSimpleName(),
          digestOf(each).finish(),
          (one, other) -> one.contains(other) ? one : one + other);
    }
    return digests;
  }

  /**
   * By name, what each of the operator's totals and orders makes of one record and of two totals.
   */
  Map<String, List<ValueOrigin>> foldsOf(String operator) {
    Stage stage = dataflow.stage(operator);
    Map<String, Aggregate<?, ?>> folds = new TreeMap<>(stage.state().totals());
    folds.putAll(stage.state().placings());
    if (stage.logic() instanceof Logic.Processed<?, ?, ?, ?> it) {
      for (StateField<?> field : it.fields()) {
        if (field instanceof StateField.OfTotal<?, ?> total) {
          folds.put("total " + total.name(), total.aggregate());
        }
      }
    }
    // A window that spreads wraps the aggregates of its adder, and has no others.
    Plan.Operator adder =
        plan.feeding(operator).stream()
            .filter(it -> plan.spreadBy(it) != null)
            .findAny()
            .orElse(null);
    if (adder != null) {
      return foldsOf(adder.name());
    }
    Map<String, List<ValueOrigin>> origins = new TreeMap<>();
    folds.forEach((name, fold) ->
        origins.put(
            name,
            List.of(
                alone(fold, fold.ofOne(), Function.class, List.of(new Named("record"))),
                alone(
                    fold,
                    fold.merge(),
                    BiFunction.class,
                    List.of(new Named("a"), new Named("b"))))));
    return origins;
  }

  private ValueOrigin alone(
      Aggregate<?, ?> fold, Object function, Class<?> kind, List<ValueOrigin> arguments) {
    Past past = then(Past.of(List.of()), function);
    Set<ValueOrigin> results = apply(past, function, kind, arguments);
    if (results.size() != 1 || !past.written.isEmpty()) {
      return new Named(past.code, false);
    }
    ValueOrigin whole =
        new Calls(version, past.written)
            .spelledOut(results.iterator().next(), fold.type(), KEY_LEVELS);
    return ValueOrigin.settled(whole, past.code);
  }

  private CodeDigest digestOf(@Nullable Object... functions) {
    var digest = new CodeDigest(version);
    Stream.of(functions).forEach(digest::value);
    return digest;
  }

  private Past then(Past past, @Nullable Object... functions) {
    return after(past, digestOf(functions));
  }

  private static Past after(Past past, CodeDigest digest) {
    String own = digest.finish();
    Set<String> written = new HashSet<>(digest.written);
    written.addAll(past.written);
    return new Past(CodeDigest.of(past.code + own), CodeDigest.of(past.routes + own), written);
  }

  private Set<ValueOrigin> apply(
      Past past, Object function, Class<?> kind, List<ValueOrigin> arguments) {
    Set<ValueOrigin> results = new LinkedHashSet<>();
    new Calls(version, past.written)
        .resultsOf(function, kind, arguments)
        .forEach((type, it) -> results.add(ValueOrigin.settled(it, past.code + type)));
    return results;
  }

  /** Calls a function with each of some origins as its first argument. */
  private Set<ValueOrigin> applyToEach(
      Past past, Object function, Class<?> kind, Set<ValueOrigin> firsts, ValueOrigin... others) {
    Set<ValueOrigin> results = new LinkedHashSet<>();
    for (ValueOrigin first : firsts) {
      List<ValueOrigin> arguments = Stream.concat(Stream.of(first), Stream.of(others)).toList();
      apply(past, function, kind, arguments).forEach(it -> results.add(from(arguments, it)));
    }
    return results.size() > MOST_KINDS
        ? Set.of(from(results, new Named(past.code, false)))
        : results;
  }

  /**
   * Notes that a result stands for the records of the same inputs as its causes, and returns it.
   */
  private ValueOrigin from(Collection<ValueOrigin> causes, ValueOrigin result) {
    inputsOf(result).addAll(causes.stream().flatMap(it -> inputsOf(it).stream()).toList());
    return result;
  }

  private Set<String> inputsOf(ValueOrigin origin) {
    return origin instanceof ValueOrigin.Mark
        ? new HashSet<>()
        : inputs.computeIfAbsent(origin, _ -> new HashSet<>());
  }

  /** Records that count as those of an input with this name. */
  private Set<ValueOrigin> recordsOf(String input, String origin) {
    var records = new Named(origin);
    inputsOf(records).add(input);
    return Set.of(records);
  }

  private void follow(Plan.Operator operator) {
    Stage stage = dataflow.stage(operator.name());
    Arrivals given = at(stage.name());
    List<Past> pasts = new ArrayList<>(given.pasts);
    stage.tables().stream()
        .filter(it -> tables.containsKey(it.name()))
        .forEach(it -> pasts.add(tables.get(it.name())));
    Past reached = Past.of(pasts);
    befores.put(stage.name(), reached);
    Past before = withSettings(reached, stage);
    if (stage.logic() instanceof BroadcastTable<?, ?, ?> table) {
      tables.put(stage.name(), then(before, table.update()));
    } else if (operator.ports().stream().anyMatch(it -> !it.sink())) {
      follow(operator, stage.steps(), resultsOf(operator, stage.logic(), before));
      for (List<FusedStep> late : stage.lateSteps()) {
        follow(
            operator,
            late,
            new Point(before, recordsOf(stage.name() + " late", before.code + " late")));
      }
      if (stage.logic() instanceof Logic.Source<?> source && source.deadLetters() != null) {
        Past past = then(before, stage.name());
        follow(
            operator,
            source.deadLetters().steps(),
            new Point(past, recordsOf(stage.name() + " dead", past.code + " dead")));
      }
    }
  }

  /** An operator's settings, and the class that an input is read as, decide what is sent at all. */
  private Past withSettings(Past past, Stage stage) {
    CodeDigest own =
        switch (stage.logic()) {
          case Logic.Source<?> it -> digestOf(it.inputType(), it.deadLetters() != null);
          case Logic.Processed<?, ?, ?, ?> it -> digestOf(it.stateType(), it.lifetimeMillis());
          default -> digestOf();
        };
    own.value(stage.state().settings());
    return new Past(past.code, CodeDigest.of(past.routes + own.finish()), past.written);
  }

  private Point resultsOf(Plan.Operator operator, Logic logic, Past before) {
    Arrivals given = at(operator.name());
    return switch (logic) {
      case Logic.Source<?> it -> {
        boolean byPlace = it.format() instanceof Format.Csv csv && !csv.header();
        Past read =
            then(before, operator.name(), placeless(it.format()), byPlace ? it.inputType() : null);
        yield new Point(
            then(read, it.eventTime() == null ? null : it.eventTime().timeMillis()),
            recordsOf(operator.name(), read.code));
      }
      case Logic.Processed<?, ?, ?, ?> it -> {
        Past past = then(before, it.onRecord(), it.onTimer(), it.onEnd(), it.fields());
        Set<ValueOrigin> all =
            new LinkedHashSet<>(
                applyToEach(
                    past, it.onRecord(), KeyedFlow.OnRecord.class, given.values, UNKNOWN, OUT));
        all.addAll(
            applyToEach(past, it.onTimer(), KeyedFlow.OnTimer.class, given.keys, UNKNOWN, OUT));
        Object onEnd = it.onEnd();
        if (onEnd != null) {
          all.addAll(applyToEach(past, onEnd, KeyedFlow.OnTimer.class, given.keys, UNKNOWN, OUT));
        }
        yield new Point(past, all);
      }
      case Logic.Windowed<?, ?, ?> it ->
          ofWindows(then(before, it.aggregates(), it.result()), it.result(), given);
      case Sessions<?, ?, ?> it ->
          ofWindows(then(before, it.aggregates(), it.result()), it.result(), given);
      case Joined<?, ?, ?, ?> it -> {
        Past past = then(before, it.result());
        Set<ValueOrigin> all = new LinkedHashSet<>();
        Set<ValueOrigin> lefts = sideOf(given, Either.Left.class);
        for (ValueOrigin right : sideOf(given, Either.Right.class)) {
          all.addAll(
              applyToEach(past, it.result(), JoinedFlow.Result.class, lefts, right, UNKNOWN));
        }
        all.forEach(result -> from(given.values, result));
        yield new Point(past, all);
      }
      case BroadcastTable<?, ?, ?> _ -> new Point(before, Set.of());
    };
  }

  /** A registry may move. */
  private static Object placeless(Format<?> format) {
    return format instanceof Format.RegistryAvro || format instanceof Format.RegistryProtobuf
        ? format.getClass()
        : format;
  }

  private Point ofWindows(Past past, Object result, Arrivals given) {
    return new Point(
        past, applyToEach(past, result, WindowedFlow.Result.class, given.keys, UNKNOWN, UNKNOWN));
  }

  private static Set<ValueOrigin> sideOf(Arrivals given, Class<?> side) {
    Set<ValueOrigin> values = new LinkedHashSet<>();
    for (ValueOrigin each : given.values) {
      if (!(each instanceof Made made)) {
        values.add(UNKNOWN);
      } else if (made.type() == side) {
        values.add(
            ValueOrigin.partOf(made.fields().getOrDefault("value", UNKNOWN), side.getSimpleName()));
      }
    }
    return values;
  }

  private void follow(Plan.Operator operator, List<FusedStep> steps, Point at) {
    for (FusedStep step : steps) {
      if (FusedStep.leaves(List.of(step)).stream().allMatch(FusedStep.ToSink.class::isInstance)) {
        continue;
      }
      switch (step) {
        case FusedStep.Mapped<?, ?> it -> follow(operator, it.next(), mapped(at, it.function()));
        case FusedStep.FlatMapped<?, ?> it -> {
          Past past = then(at.past, it.function());
          follow(
              operator,
              it.next(),
              new Point(past, applyToEach(past, it.function(), BiConsumer.class, at.records, OUT)));
        }
        case FusedStep.Filtered<?> it -> follow(operator, it.next(), filtered(at, it.keep()));
        case FusedStep.ToEdge it -> send(operator, it.port(), it.keying(), at);
        case FusedStep.Nearby it -> send(operator, it.port(), it.keying(), at);
        case FusedStep.Forwarded<?> it -> {
          Arrivals to = at(operator.ports().get(it.port()).target());
          to.values.addAll(at.records);
          to.pasts.add(at.past);
        }
        case FusedStep.ToSink<?> _ -> {}
      }
    }
  }

  private Point mapped(Point at, Object function) {
    Past past = then(at.past, function);
    return new Point(past, applyToEach(past, function, Function.class, at.records));
  }

  private Point filtered(Point at, Object keep) {
    CodeDigest own = digestOf(keep);
    Past past = after(at.past, own);
    Set<ValueOrigin> kept = new LinkedHashSet<>(at.records);
    if (keep instanceof FusedStep.OfClass<?> only) {
      kept.removeIf(it -> it instanceof Made made && !only.type().isAssignableFrom(made.type()));
    }
    boolean changes = !own.written.isEmpty() || own.mayChangeCollections;
    return new Point(changes ? past : new Past(at.past.code, past.routes, past.written), kept);
  }

  private void send(Plan.Operator from, int port, FusedStep.Keying<?, ?, ?> keying, Point at) {
    Arrivals to = at(from.ports().get(port).target());
    if (plan.spreadBy(from) != null) {
      return; // An adder's records have the keys that its window's other records have.
    }
    Point keys = mapped(at, keying.key());
    Set<ValueOrigin> own = new LinkedHashSet<>();
    for (ValueOrigin key : keys.records) {
      ValueOrigin whole =
          new Calls(version, keys.past.written).spelledOut(key, keying.keyType(), KEY_LEVELS);
      ValueOrigin settled = from(List.of(key), ValueOrigin.settled(whole, keys.past.code + " key"));
      own.add(settled);
      for (String input : inputsOf(key)) {
        Ways ways = to.ways.computeIfAbsent(input, _ -> new Ways(new HashSet<>(), new HashSet<>()));
        ways.keys.add(settled);
        ways.routes.add(keys.past.routes);
      }
    }
    to.keys.addAll(own);
    to.keysByEdge.add(own);
    Point values = mapped(at, keying.value());
    to.values.addAll(values.records);
    to.pasts.addAll(List.of(keys.past, values.past));
  }
}
