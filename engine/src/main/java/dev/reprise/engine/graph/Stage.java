package dev.reprise.engine.graph;

import dev.reprise.api.Format;
import dev.reprise.api.internal.RecordTimes;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.Formats;
import dev.reprise.store.manifest.Plan;
import dev.reprise.types.Mutability;
import dev.reprise.types.StandIn;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operator as the pipeline's code defined it: its logic, and the steps fused behind it. */
public final class Stage {
  private String name;
  private Logic logic;
  private final StateDescription state;
  private final List<FusedStep> steps = new ArrayList<>();
  private final List<Plan.Port> ports = new ArrayList<>();
  private final List<TableHandle<?, ?>> tables = new ArrayList<>();
  private final IdentityHashMap<List<FusedStep>, Class<?>> types = new IdentityHashMap<>();
  private Predicate<Class<?>> mayChange = type -> Mutability.of(type).asDecoded();

  Stage(String name, Logic logic) {
    this(name, logic, new StateDescription(logic));
  }

  private Stage(String name, Logic logic, StateDescription state) {
    this.name = name;
    this.logic = logic;
    this.state = state;
  }

  /** The stage as one task runs it. */
  public Stage runBy(LogHeader start) {
    var own = new Stage(name, new SavedState(start).in(logic), state);
    own.steps.addAll(steps);
    own.ports.addAll(ports);
    own.tables.addAll(tables);
    own.types.putAll(types);
    if (types.containsKey(steps)) {
      own.types.put(own.steps, types.get(steps));
    }
    own.mayChange =
        start.follows(Rule.COPIES)
            ? type -> Mutability.of(type, start.follows(Rule.HIDDEN_CHANGES)).asDecoded()
            : StandIn::isMutable;
    return own;
  }

  boolean feeds(Stage other) {
    return ports.stream().anyMatch(it -> !it.sink() && it.target().equals(other.name));
  }

  boolean isUntimedSource() {
    return logic instanceof Logic.Source<?> it && it.eventTime() == null;
  }

  /** As {@link RecordTimes#needLag}. */
  void needLag() {
    if (logic instanceof Logic.Source<?> source) {
      logic = source.withLagOfAtLeast(1);
    }
  }

  /** Whether its functions must not share values of this type. */
  public boolean mayChange(Class<?> type) {
    return mayChange.test(type);
  }

  /** Whether its functions must not share a record of its input. */
  public boolean inputMayChange() {
    return logic.input().classes().stream().anyMatch(mayChange);
  }

  /** Notes the declared type of the records that some of its steps take. */
  void declare(List<FusedStep> takers, Class<?> type) {
    types.put(takers, type);
  }

  /** Returns null for steps that the engine added, which leave their records alone. */
  @Nullable Class<?> typeOf(List<FusedStep> takers) {
    return types.get(takers);
  }

  public String name() {
    return name;
  }

  public Logic logic() {
    return logic;
  }

  /** What its state means. */
  public StateDescription state() {
    return state;
  }

  /** The steps that take each of the logic's results, in order. */
  public List<FusedStep> steps() {
    return steps;
  }

  /** The steps that take late records, for each input that can have any. */
  public List<List<FusedStep>> lateSteps() {
    return switch (logic) {
      case Logic.Processed<?, ?, ?, ?> it ->
          it.outOfOrder() == null ? List.of() : List.of(it.outOfOrder());
      case Logic.Windowed<?, ?, ?> it -> List.of(it.lateSteps());
      case Sessions<?, ?, ?> it -> List.of(it.lateSteps());
      case Joined<?, ?, ?, ?> it -> List.of(it.lateLeft(), it.lateRight());
      case Logic.Source<?> _, BroadcastTable<?, ?, ?> _ -> List.of();
    };
  }

  /** The steps that write its results, or its late records, to an output. */
  List<FusedStep.ToSink<?>> sinks() {
    return leaves()
        .<FusedStep.ToSink<?>>flatMap(
            it -> it instanceof FusedStep.ToSink<?> sink ? Stream.of(sink) : Stream.empty())
        .toList();
  }

  /** Whether it sends that operator records by their keys, and not to a task of its choice. */
  boolean sendsByKeyTo(String operator) {
    return leaves()
        .anyMatch(
            it -> it instanceof FusedStep.ToEdge edge && target(edge.port()).equals(operator));
  }

  private Stream<FusedStep> leaves() {
    return Stream.concat(Stream.of(steps), lateSteps().stream())
        .flatMap(it -> FusedStep.leaves(it).stream());
  }

  /** The broadcast tables that its functions read. */
  public List<TableHandle<?, ?>> tables() {
    return tables;
  }

  void read(TableHandle<?, ?> table) {
    table.owner.portTo(name);
    tables.add(table);
  }

  void rename(Map<String, String> names) {
    name = names.getOrDefault(name, name);
    ports.replaceAll(
        it -> it.sink() ? it : new Plan.Port(false, names.getOrDefault(it.target(), it.target())));
  }

  /** Adds a port, and returns its number. */
  int addPort(Plan.Port port) {
    DataflowBuilder.checkName(port.target());
    ports.add(port);
    return ports.size() - 1;
  }

  boolean writesBareValues(String output) {
    return sinks().stream()
        .filter(it -> !(it.format() instanceof Format.Enveloped))
        .map(it -> ports.get(it.port()))
        .anyMatch(it -> it.target().equals(output) && it.rows() == null);
  }

  /** The output or operator that a port leads to. */
  String target(int port) {
    return ports.get(port).target();
  }

  /** The operators that it feeds. */
  List<String> targets() {
    return ports.stream().filter(it -> !it.sink()).map(Plan.Port::target).toList();
  }

  /** The port to an operator. All that a stage sends to one shares it, and so stays in order. */
  int portTo(String operator) {
    int port = ports.indexOf(new Plan.Port(false, operator));
    return port < 0 ? addPort(new Plan.Port(false, operator)) : port;
  }

  Plan.Operator describe(int parallelism, List<Plan.Partition> partitions) {
    Logic.Keyed keyed = logic instanceof Logic.Keyed it ? it : null;
    return new Plan.Operator(
        name,
        switch (logic) {
          case Logic.Source<?> _ -> Plan.Kind.SOURCE;
          case Logic.Processed<?, ?, ?, ?> _ -> Plan.Kind.PROCESS;
          case Logic.Windowed<?, ?, ?> _ -> Plan.Kind.WINDOW;
          case Sessions<?, ?, ?> _ -> Plan.Kind.SESSION;
          case Joined<?, ?, ?, ?> _ -> Plan.Kind.JOIN;
          case BroadcastTable<?, ?, ?> _ -> Plan.Kind.BROADCAST;
        },
        parallelism,
        logic.input().schema().toString(),
        keyed == null ? null : Codecs.of(keyed.keyType()).schema().toString(),
        keyed == null ? null : keyed.stateSchema().toString(),
        List.copyOf(ports),
        partitions,
        logic instanceof Logic.Source<?> source
            ? Formats.describe(source.format(), source.inputType(), name)
            : null,
        Rule.CURRENT,
        keyed == null ? null : TypeChecks.unsignedIn(keyed));
  }
}
