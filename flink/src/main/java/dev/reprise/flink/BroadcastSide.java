package dev.reprise.flink;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Flow;
import java.util.Objects;
import java.util.function.Function;

/**
 * The operator that gives a function its broadcast records, and the table by which the function's
 * other operator sees what they did.
 *
 * @param emits whether the wiring says that {@code processBroadcastElement} gives results
 */
record BroadcastSide<B>(FlinkStream<B> stream, boolean emits) {
  /** The only key of the operator and of the table. */
  private static final String KEY = "all";

  BroadcastSide<B> emitting() {
    return new BroadcastSide<>(stream, true);
  }

  /**
   * @param reader adds the other operator, and returns its results among its side outputs
   */
  <R> FlinkStream<R> add(
      String name,
      HostedCall<R> call,
      SharedMaps shared,
      KeyedInput.OnRecord<B> onBroadcast,
      Function<Broadcast<?, ?>, Flow<Object>> reader) {
    // An untimed stream would hold back the watermark of all that takes its results.
    boolean merged = emits || stream.timing != Timing.UNTIMED;
    StoredForm<B> form = stream.job.formOf(stream.type);
    Flow<Object> changes =
        stream
            .records()
            .keyBy(_ -> KEY)
            .mapValues(form.stored(), form::send)
            .process(
                name + "-changes",
                SharedMaps.Version.class,
                Object.class,
                (stored, state, out) -> {
                  SharedMaps.Version before = state.orElse(SharedMaps.Version.EMPTY);
                  shared.beginChange(before);
                  call.begin(state, stream.timing);
                  call.run(
                      merged ? out : _ -> refuseResult(name),
                      () -> onBroadcast.handle(form.receive(stored)));
                  SharedMaps.Version after = shared.endChange();
                  if (!after.equals(before)) {
                    out.emit(new Change(state.set(after)));
                  }
                });
    Broadcast<String, SharedMaps.Version> table =
        shared
            .meaning()
            .describe(changes)
            .only(Change.class)
            .map(SharedMaps.Version.class, Change::version)
            .keyBy(_ -> KEY)
            .broadcast(name + "-table");
    shared.readFrom(() -> Objects.requireNonNullElse(table.get(KEY), SharedMaps.Version.EMPTY));
    Flow<Object> results = reader.apply(table);
    return FlinkStream.ofMixed(
        call,
        merged ? results.union(changes.filter(it -> !(it instanceof Change))) : results,
        call.timing.behindOperator());
  }

  private record Change(SharedMaps.Version version) {}

  private static void refuseResult(String operator) {
    throw new IllegalArgumentException(
        "processBroadcastElement of %s gave a result: add emittingOnBroadcast() before process"
            .formatted(operator));
  }
}
