package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * OVER: gives each row with the totals of a frame that ends at it. The input must only append.
 *
 * @param byRows whether the frame counts rows. Otherwise it counts milliseconds, and rows of one
 *     time are all in each other's frames
 * @param preceding how far back the frame reaches, or {@link #UNBOUNDED}
 */
public record OverAggregate<T, A>(
    Aggregator<T, A> aggregator, boolean byRows, long preceding, StateTtl ttl) {
  public static final long UNBOUNDED = -1;

  /** Makes a row's result from the totals of its frame, and from those just after it entered. */
  @FunctionalInterface
  public interface Result<T, A, O> {
    O of(T row, A ofFrame, A upToRow);
  }

  /** Orders rows as they arrive. Only a frame of rows can be bounded. */
  public <K, O> Flow<O> byArrival(
      KeyedFlow<K, T> rows, String name, Class<O> resultType, Result<T, A, O> result) {
    StateField<ListState<T>> frame = frame();
    KeyedFlow.OnRecord<T, A, O> take =
        (row, state, out) -> {
          A totals = enter(row, state, frame);
          out.emit(result.of(row, totals, totals));
        };
    return new ExpiringKeys<>(Incoming.plain(rows), Outgoing.plain(resultType), ttl, take)
        .keeping(withFrame())
        .process(name, aggregator.type());
  }

  /** Holds each row until the watermark reaches its time. A late row is counted and dropped. */
  public <K, O> Flow<O> byTime(
      KeyedFlow<K, T> rows,
      String name,
      ToLongFunction<T> time,
      Class<O> resultType,
      Result<T, A, O> result) {
    StateField<ListState<T>> frame = frame();
    TimeQueue<T> waiting = new TimeQueue<>("waiting", aggregator.rowType());
    boolean expires = !byRows && preceding != UNBOUNDED;
    KeyedFlow.OnRecord<T, A, O> hold =
        (row, state, _) -> waiting.holdUntilDue(state, time.applyAsLong(row), row);
    return new ExpiringKeys<>(
            Incoming.plain(rows.keeping(waiting.field())),
            Outgoing.plain(resultType),
            expires ? StateTtl.NONE : ttl,
            hold)
        .keeping(withFrame())
        .onTimer((_, state, out) -> {
          long now = waiting.firstTime(state);
          if (now == TimeQueue.NEVER) { // No frame can reach the key's rows any more.
            state.remove();
            state.get(frame).clear();
            aggregator.clearFields(state);
            return;
          }
          while (expires && isBefore(state.get(frame).first(), time, now - preceding)) {
            leave(state, frame);
          }
          List<Map.Entry<T, A>> peers = new ArrayList<>();
          for (T row = waiting.poll(state, now); row != null; row = waiting.poll(state, now)) {
            A totals = enter(row, state, frame);
            if (byRows) {
              out.emit(result.of(row, totals, totals));
            } else {
              peers.add(Map.entry(row, totals));
            }
          }
          for (Map.Entry<T, A> peer : peers) {
            out.emit(result.of(peer.getKey(), state.orElse(aggregator.empty()), peer.getValue()));
          }
          long next = waiting.firstTime(state);
          if (next != TimeQueue.NEVER || expires) {
            state.wakeAt(next != TimeQueue.NEVER ? next : now + preceding);
          }
        })
        .process(name, aggregator.type());
  }

  private StateField<ListState<T>> frame() {
    return StateField.list("frame", aggregator.rowType());
  }

  private List<StateField<?>> withFrame() {
    return Stream.<StateField<?>>concat(aggregator.fields().stream(), Stream.of(frame())).toList();
  }

  private A enter(T row, KeyState<A> state, StateField<ListState<T>> frame) {
    if (preceding != UNBOUNDED) {
      if (byRows && state.get(frame).size() > preceding) {
        leave(state, frame);
      }
      state.get(frame).add(row);
    }
    return state.set(aggregator.add(state.orElse(aggregator.empty()), row, 1, state));
  }

  private void leave(KeyState<A> state, StateField<ListState<T>> frame) {
    T oldest = Objects.requireNonNull(state.get(frame).removeFirst());
    state.set(aggregator.add(state.orElse(aggregator.empty()), oldest, -1, state));
  }

  private boolean isBefore(@Nullable T row, ToLongFunction<T> time, long bound) {
    return row != null && time.applyAsLong(row) < bound;
  }
}
