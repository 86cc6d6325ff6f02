package dev.reprise.flink;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Either;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.StateField;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.FlatMapFunction;

/**
 * The records on their way to a keyed operator, which this adds.
 *
 * @param unwrap turns what the flow carries into what the function is given
 */
record KeyedInput<K, T>(
    FlinkJob job,
    KeyedFlow<Object, ?> flow,
    StoredForm<K> keyType,
    Function<Object, T> unwrap,
    Function<T, K> key,
    Timing timing,
    DeclaredStates declared) {

  interface OnRecord<T> {
    void handle(T record) throws Exception;
  }

  KeyedInput<K, T> with(DeclaredStates more) {
    return new KeyedInput<>(job, flow, keyType, unwrap, key, timing, more);
  }

  KeyedInput<K, T> reading(Broadcast<?, ?> table) {
    return new KeyedInput<>(job, flow.reading(table), keyType, unwrap, key, timing, declared);
  }

  <B> KeyedInput<K, Either<T, B>> connect(KeyedInput<K, B> right) {
    if (!keyType.shape().equals(right.keyType.shape())) {
      throw new IllegalArgumentException("connected streams need one type of key");
    }
    if (!right.declared.equals(DeclaredStates.NONE)) {
      throw new IllegalArgumentException(
          "storing and keeping go on the stream that connect is called on");
    }
    return new KeyedInput<>(
        job,
        flow.connect(right.flow),
        keyType,
        carried ->
            switch ((Either<?, ?>) carried) {
              case Either.Left<?, ?> first -> new Either.Left<>(unwrap.apply(first.value()));
              case Either.Right<?, ?> second ->
                  new Either.Right<>(right.unwrap.apply(second.value()));
            },
        either ->
            switch (either) {
              case Either.Left<T, B> first -> key.apply(first.value());
              case Either.Right<T, B> second -> right.key.apply(second.value());
            },
        timing.with(right.timing),
        declared);
  }

  <R> KeyedCall<K, R> open(Object function, FlinkType<R> resultType) {
    return new KeyedCall<>(job, function, resultType, timing, declared);
  }

  /** Adds an operator for a function that has neither timers nor side outputs. */
  <R> FlinkStream<R> flatMap(
      String name, FlinkType<R> resultType, Object function, FlatMapFunction<T, R> body) {
    KeyedCall<K, R> call = open(function, resultType);
    Flow<R> results =
        add(
            name,
            call,
            resultType.carried(),
            List.of(),
            record -> body.flatMap(record, call),
            () -> {});
    return new FlinkStream<>(job, resultType, results, timing.behindOperator());
  }

  <R> FlinkStream<R> process(
      String name, KeyedCall<K, R> call, OnRecord<T> onRecord, KeyedCall.OnTimer onTimer) {
    return FlinkStream.ofMixed(call, mixed(name, call, onRecord, onTimer), timing.behindOperator());
  }

  /** Adds an operator for a process function, and returns its results among its side outputs. */
  Flow<Object> mixed(
      String name, KeyedCall<K, ?> call, OnRecord<T> onRecord, KeyedCall.OnTimer onTimer) {
    return add(name, call, Object.class, call.timerFields(), onRecord, () -> call.fire(onTimer));
  }

  /**
   * @param fields those that the operator has beside the function's own state
   */
  <O> Flow<O> add(
      String name,
      KeyedCall<K, ? extends O> call,
      Class<O> results,
      List<StateField<?>> fields,
      OnRecord<T> onRecord,
      UserCode.Action onTimer) {
    var all =
        Stream.concat(fields.stream(), call.states.fields().stream()).toArray(StateField<?>[]::new);
    KeyedFlow.OnTimer<Object, Object, O> timed =
        (storedKey, state, out) ->
            call.run(
                keyType.load(storedKey),
                state,
                out,
                () -> {
                  if (!call.states.sweep()) {
                    onTimer.run();
                  }
                });
    Meaning meaning =
        settings -> {
          keyType.nameIn(type -> settings.all().setting("type of keys", type));
          call.states.tell(settings);
        };
    return meaning.describe(
        flow.keeping(all)
            .process(
                name,
                call.states.valueType(),
                results,
                (carried, state, out) -> {
                  T record = unwrap.apply(carried);
                  call.run(key.apply(record), state, out, () -> onRecord.handle(record));
                },
                Stream.of(all).anyMatch(StateField.OfTimers.class::isInstance)
                    ? timed
                    : KeyedFlow.OnTimer.none()));
  }
}
