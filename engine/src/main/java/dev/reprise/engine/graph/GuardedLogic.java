package dev.reprise.engine.graph;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.WindowedFlow;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Rule;
import dev.reprise.types.DeepCopy;
import dev.reprise.types.StandIn;
import dev.reprise.types.forks.HeldByCode;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Wraps an operator's functions, by the rules of one task, so that they may change the objects that
 * they are given. They get copies of what the engine uses again, and a key's value is stored.
 */
record GuardedLogic(LogHeader start) {
  Logic of(Logic logic) {
    return switch (logic) {
      case Logic.Processed<?, ?, ?, ?> it when mayChange(it.stateType()) -> saving(it);
      case Logic.Windowed<?, ?, ?> it when start.follows(Rule.COPIES) -> onCopies(it);
      case Sessions<?, ?, ?> it when start.follows(Rule.COPIES) -> onCopies(it);
      case Joined<?, ?, ?, ?> it when start.follows(Rule.COPIES) && mayChange(it.input()) ->
          onCopies(it);
      default -> logic;
    };
  }

  boolean mayChange(Class<?> type) {
    return start.follows(Rule.COPIES) ? DeepCopy.mayChange(type) : StandIn.isMutable(type);
  }

  private boolean mayChange(CarriedType<?> type) {
    return type.classes().stream().anyMatch(this::mayChange);
  }

  private <K, T, S, R> Logic saving(Logic.Processed<K, T, S, R> it) {
    BiConsumer<KeyState<S>, Runnable> call =
        it.lifetimeMillis() > 0 && start.follows(Rule.STATE_RENEWAL)
            ? savingChanges(Codecs.of(it.stateType()))
            : GuardedLogic::savingAlways;
    KeyedFlow.OnTimer<K, S, R> onEnd = it.onEnd();
    HeldByCode code =
        start.follows(Rule.COPIES) ? DeepCopy.heldBy(List.of(it)) : HeldByCode.NOTHING;
    return new Logic.Processed<K, T, S, R>(
        it.keyType(),
        it.input(),
        it.stateType(),
        it.fields(),
        it.lifetimeMillis(),
        it.outOfOrder(),
        (record, state, out) ->
            call.accept(
                state,
                () -> it.onRecord().handle(record, state, apart(it.stateType(), state, code, out))),
        it.hasTimerFunction()
            ? (key, state, out) ->
                call.accept(
                    state,
                    () -> it.onTimer().handle(key, state, apart(it.stateType(), state, code, out)))
            : it.onTimer(),
        onEnd != null
            ? (key, state, out) -> onEnd.handle(key, state, apart(it.stateType(), state, code, out))
            : null);
  }

  /** The steps behind an operator must not reach its state through what it emits. */
  private <R> Emitter<R> apart(Class<?> type, KeyState<?> state, HeldByCode code, Emitter<R> out) {
    return start.follows(Rule.COPIES)
        ? result -> out.emit(DeepCopy.apartFrom(type, state::get, code, result))
        : out;
  }

  private static <S> void savingAlways(KeyState<S> state, Runnable function) {
    function.run();
    S value = state.get();
    if (value != null) {
      state.set(value);
    }
  }

  /** Setting a value prolongs its life, so one that was only read is left alone. */
  private static <S> BiConsumer<KeyState<S>, Runnable> savingChanges(Codec<S> codec) {
    return (state, function) -> {
      byte[] before = bytes(codec, state.get());
      function.run();
      S value = state.get();
      if (before != null && value != null && !Arrays.equals(before, bytes(codec, value))) {
        state.set(value);
      }
    };
  }

  private static <S> byte @Nullable [] bytes(Codec<S> codec, @Nullable S value) {
    if (value == null) {
      return null;
    }
    var out = new ByteWriter();
    codec.write(value, out);
    return out.toArray();
  }

  private <K, T, R> Logic onCopies(Logic.Windowed<K, T, R> it) {
    return new Logic.Windowed<>(
        it.keyType(),
        it.input(),
        it.windows(),
        it.latenessMillis(),
        onCopies(it.aggregates(), it.input()),
        it.result() instanceof Logic.PassingLate
            ? it.result()
            : onCopies(it.result(), it.aggregates()),
        it.lateSteps());
  }

  private <K, T, R> Logic onCopies(Sessions<K, T, R> it) {
    return new Sessions<K, T, R>(
        it.keyType(),
        it.input(),
        mayChange(it.input())
            ? record -> it.gapMillis().applyAsLong(DeepCopy.of(record))
            : it.gapMillis(),
        it.latenessMillis(),
        onCopies(it.aggregates(), it.input()),
        onCopies(it.result(), it.aggregates()),
        it.lateSteps());
  }

  private static <K, A, B, R> Logic onCopies(Joined<K, A, B, R> it) {
    return new Joined<K, A, B, R>(
        it.keyType(),
        it.input(),
        it.reach(),
        it.latenessMillis(),
        it.outer(),
        (a, b, window) -> it.result().of(DeepCopy.of(a), DeepCopy.of(b), window),
        it.lateLeft(),
        it.lateRight());
  }

  private <K, T, R> WindowedFlow.Result<K, List<Object>, R> onCopies(
      WindowedFlow.Result<K, List<Object>, R> result, List<Aggregate<T, ?>> aggregates) {
    return aggregates.stream().noneMatch(it -> mayChange(it.type()))
        ? result
        : (key, window, totals) -> result.of(key, window, DeepCopy.of(totals));
  }

  private <T> List<Aggregate<T, ?>> onCopies(List<Aggregate<T, ?>> all, CarriedType<T> input) {
    return all.stream().<Aggregate<T, ?>>map(it -> onCopies(it, mayChange(input))).toList();
  }

  @SuppressWarnings(
      "unchecked") // An unboxed function takes the aggregate's records, and gives its longs.
  private <T, A> Aggregate<T, A> onCopies(Aggregate<T, A> it, boolean copiesRecords) {
    Function<T, A> ofOne = it.ofOne();
    if (copiesRecords && ofOne instanceof Aggregate.LongOf<?> longOf) {
      var unboxed = (ToLongFunction<T>) longOf.unboxed();
      ofOne =
          (Function<T, A>)
              new Aggregate.LongOf<T>(record -> unboxed.applyAsLong(DeepCopy.of(record)));
    } else if (copiesRecords) {
      ofOne = record -> it.ofOne().apply(DeepCopy.of(record));
    }
    BinaryOperator<A> merge =
        mayChange(it.type())
            ? (earlier, later) -> it.merge().apply(DeepCopy.of(earlier), DeepCopy.of(later))
            : it.merge();
    return new Aggregate<>(it.type(), ofOne, merge);
  }
}
