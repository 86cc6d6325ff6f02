package dev.reprise.engine.kernel;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.data.batch.Cells;
import dev.reprise.data.codec.Kind;
import dev.reprise.engine.graph.CarriedType;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.OwnCopy;
import dev.reprise.engine.kernel.Value.Role;
import dev.reprise.engine.output.EmitterChain;
import dev.reprise.formats.Formats;
import dev.reprise.state.KeyedState;
import dev.reprise.state.memory.OpenValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Plays the engine's part in one way through an event: its input, its state and its steps. */
final class EventModel {
  private final Interpreter interpreter;
  private final Way way;
  private final Formulas formulas;
  private final EmitterChain chain;
  private Value state = Value.Known.NULL;
  private boolean changed;
  private @Nullable Formula wake;
  private Formula time;

  EventModel(Interpreter interpreter, EmitterChain chain) {
    this.interpreter = interpreter;
    this.way = interpreter.way;
    this.formulas = way.formulas;
    this.chain = chain;
    this.time = formulas.call(Exits.class, "time", formulas.exits);
  }

  /** The type of an edge's rows, if they have a column for each of its scalars. */
  static FlatType rowsOf(CarriedType<?> carried, Class<?> keyType) {
    FlatType type = FlatType.inRows(carried.classes().getFirst(), keyType);
    if (!(carried instanceof CarriedType.One)
        || !Cells.areAlike(Cells.layoutOf(type.kinds), carried.rows(keyType).layout())) {
      throw new Untranslatable("an edge's records are not flat");
    }
    return type;
  }

  void onLine(Logic.Source<?> source) {
    Value record = Decoding.ofRow(interpreter, FlatType.inLines(source.inputType()));
    Logic.EventTime<?> eventTime = source.eventTime();
    if (eventTime != null) {
      time = (Formula) interpreter.apply(ToLongFunction.class, eventTime.timeMillis(), record);
      if (way.holds(formulas.less(formulas.constant(Logic.MAX_TIME), time))
          || way.holds(formulas.less(time, formulas.constant(-Logic.MAX_TIME)))) {
        throw new Untranslatable("its time is out of range");
      }
      way.add(new Targets.ToExits("time"), List.of(time));
    }
    emit(chain.stage.steps(), record);
    way.result = Kernel.KEPT;
  }

  void onRecord(Logic.Processed<?, ?, ?, ?> process) {
    Value record = Decoding.ofRow(interpreter, rowsOf(process.input(), process.keyType()));
    handle(process, KeyedFlow.OnRecord.class, process.onRecord(), record);
  }

  void onTimer(Logic.Processed<?, ?, ?, ?> process) {
    Formula key = formulas.call(OpenValue.class, "key", formulas.entry);
    Value itsKey = Decoding.ofStored(interpreter, FlatType.of(process.keyType()), key);
    handle(process, KeyedFlow.OnTimer.class, process.onTimer(), itsKey);
    Formula latest = formulas.call(Exits.class, "latestChained", formulas.exits);
    if (wake != null && !wake.equals(noWake()) && !way.holds(formulas.less(latest, wake))) {
      throw new Untranslatable("its timer sets another that is due");
    }
  }

  private void handle(
      Logic.Processed<?, ?, ?, ?> process, Class<?> type, Object function, Value argument) {
    if (!way.holds(
        formulas.less(
            formulas.call(OpenValue.class, "length", formulas.entry), formulas.constant(0)))) {
      state = Decoding.ofStored(interpreter, FlatType.of(process.stateType()), formulas.entry);
    }
    var keyState = new Role(KeyState.class, this::useState);
    interpreter.apply(type, function, argument, keyState, emitter(chain.stage.steps()));
    way.result = !changed ? Kernel.KEPT : state.isNull() ? Kernel.REMOVED : Kernel.SET;
    if (wake != null) {
      way.effects.addFirst(new Way.Effect(new Targets.ToExits("wakeAt"), List.of(wake)));
    }
    if (way.result == Kernel.SET) {
      // First, so that its stores have landed by the time that the value is copied.
      FlatType flat = FlatType.of(process.stateType());
      way.effects.addFirst(
          new Way.Effect(new Targets.ToState(flat.kinds), flat.formulas(interpreter, state)));
    }
  }

  private Formula noWake() {
    return formulas.constant(KeyedState.NO_WAKE);
  }

  private Value useState(String method, List<Value> arguments) {
    Value before = state;
    switch (method + "/" + arguments.size()) {
      case "get/0" -> {}
      case "time/0" -> {
        return time;
      }
      case "set/1" -> {
        state = present(arguments.getFirst());
        changed = true;
        return state;
      }
      case "remove/0" -> {
        state = Value.Known.NULL;
        changed = true;
      }
      case "wakeAt/1" ->
          wake = formulas.call(Exits.class, "wakeTime", (Formula) arguments.getFirst());
      case "cancelWake/0" -> wake = noWake();
      default -> throw new Untranslatable("it calls state." + method);
    }
    return before;
  }

  private static Value present(Value value) {
    if (value.isNull()) {
      throw new Untranslatable("a function gives null");
    }
    return value;
  }

  private Role emitter(List<FusedStep> steps) {
    return new Role(
        Emitter.class,
        (_, arguments) -> {
          emit(steps, arguments.getFirst());
          return Value.Known.NULL;
        });
  }

  private void emit(List<FusedStep> steps, Value record) {
    for (FusedStep step : steps) {
      switch (step) {
        // No way that changes an object is translated.
        case FusedStep.Mapped<?, ?> it when it.function() instanceof OwnCopy ->
            emit(it.next(), record);
        case FusedStep.Mapped<?, ?> it ->
            emit(it.next(), interpreter.apply(Function.class, it.function(), record));
        case FusedStep.Filtered<?> it -> {
          Formula keep = (Formula) interpreter.apply(Predicate.class, it.keep(), present(record));
          if (!way.holds(formulas.equal(keep, formulas.constant(0)))) {
            emit(it.next(), record);
          }
        }
        case FusedStep.FlatMapped<?, ?> it ->
            interpreter.apply(BiConsumer.class, it.function(), record, emitter(it.next()));
        case FusedStep.ToEdge it -> toEdge(it, record);
        case FusedStep.ToSink<?> it -> toSink(it, record);
        default -> throw new Untranslatable("it forwards records to another operator");
      }
    }
  }

  private void toEdge(FusedStep.ToEdge edge, Value record) {
    FusedStep.Keying<?, ?, ?> keying = edge.keying();
    FlatType keyType = FlatType.of(keying.keyType());
    FlatType type = rowsOf(keying.type(), keying.keyType());
    Value itsKey = interpreter.apply(Function.class, keying.key(), record);
    List<Formula> key = keyType.formulas(interpreter, itsKey);
    Value itsValue = interpreter.apply(Function.class, keying.value(), record);
    List<Formula> value = type.formulas(interpreter, itsValue);
    int keyAt = -1;
    if (keyType.kinds.equals(List.of(Kind.STRING))) {
      keyAt = FlatType.byScalar(type.kinds, value).indexOf(key);
    } else if (itsKey instanceof Value.Words && type.isRecord()) {
      keyAt = type.parts(interpreter, itsValue).indexOf(itsKey);
    }
    if (keyAt >= 0 && !type.types.get(keyAt).isLike(new EncodedType(keyType.type, keyType.shape))) {
      keyAt = -1;
    }
    List<Formula> values = new ArrayList<>(key);
    values.addAll(value);
    way.add(
        new Targets.ToRoute(
            keyType.kinds,
            type.kinds,
            keyAt,
            chain.firstRoute(edge.port()),
            chain.consumers(edge.port()),
            chain.keyGroups),
        values);
  }

  private void toSink(FusedStep.ToSink<?> sink, Value record) {
    FlatType type = FlatType.of(sink.type());
    if (!Formats.isStagedAsJson(sink.format()) || !type.isRecord()) {
      throw new Untranslatable("an output is not of records in JSON");
    }
    var line = new LineTarget(type, chain.sinkRoute(sink.port()));
    way.add(line, line.valuesOf(interpreter, record));
  }
}
