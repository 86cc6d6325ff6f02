package dev.reprise.sql.runtime.operators;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Puts rows back in order after an operator that divided them among tasks by another key. */
public final class InKeyOrder {
  /** Rows are numbered in this many groups, and all rows of a key are in one. */
  private static final long GROUPS = 256;

  private InKeyOrder() {}

  /** Makes a copy of a row that has its number, and the watermark when it got that. */
  @FunctionalInterface
  public interface Numbering<T, N> {
    N of(T row, long number, long watermark);
  }

  /** One of the results of a numbered row, or word that it has none. */
  public interface Result<O> {
    /** Null for a row that was already waiting when an upgrade began to number them. */
    @Nullable Long number();

    @Nullable Long watermark();

    @Nullable O row();

    boolean last();
  }

  /** Gives each key's rows in the order of the timers that emitted them. */
  public static <K, T> Flow<T> byTime(KeyedFlow<K, T> rows, String name, Class<T> type) {
    TimeQueue<T> waiting = new TimeQueue<>("waiting", type);
    return rows.keeping(waiting.field())
        .process(
            name,
            Long.class,
            type,
            (row, state, _) -> {
              waiting.add(state, state.time(), row);
              TimeQueue.wakeBy(state.time(), state);
            },
            (_, state, out) -> {
              long now = requireNonNull(state.remove());
              for (T row = waiting.poll(state, now); row != null; row = waiting.poll(state, now)) {
                out.emit(row);
              }
              TimeQueue.wakeBy(waiting.firstTime(state), state);
            });
  }

  /** Numbers rows for {@link #byNumber}. Those with equal hashes will keep their order. */
  public static <T, N> Flow<N> numbered(
      Flow<T> rows, ToIntFunction<T> hash, String name, Class<N> type, Numbering<T, N> numbering) {
    Function<T, Long> group = row -> Math.floorMod(hash.applyAsInt(row), GROUPS);
    return rows.keyBy(Long.class, group)
        .process(
            name,
            Long.class,
            type,
            (row, state, out) -> {
              long number = state.orElse(group.apply(row));
              state.set(number + GROUPS);
              out.emit(numbering.of(row, number, state.watermark()));
            });
  }

  /**
   * Gives results in the order in which their rows were numbered. A dropped operator may leave a
   * gap in the numbers, so no result waits once the watermark shows that all earlier ones have
   * come.
   */
  public static <O, P extends Result<O>> Flow<O> byNumber(
      Flow<P> results, String name, Class<P> type, Class<O> rowType) {
    var turns = new Turns<O, P>(new TimeQueue<>("waiting", type));
    return results
        .keyBy(Long.class, it -> requireNonNullElse(it.number(), 0L) % GROUPS)
        .keeping(turns.waiting.field())
        .process(name, Long.class, rowType, turns::take, (_, state, out) -> turns.skip(state, out));
  }

  /** A group's results that came early, by number. Its value is the number whose turn it is. */
  private record Turns<O, P extends Result<O>>(TimeQueue<P> waiting) {
    void take(P result, KeyState<Long> state, Emitter<O> out) {
      Long number = result.number();
      long turn = number == null ? 0 : state.orElse(number % GROUPS);
      if (number == null || number < turn) {
        Weights.emit(out, result.row());
      } else if (number == turn) {
        giveFrom(result, state, out);
      } else {
        waiting.add(state, number, result);
        setTimer(state);
      }
    }

    void skip(KeyState<Long> state, Emitter<O> out) {
      giveFrom(requireNonNull(waiting.poll(state, Long.MAX_VALUE)), state, out);
    }

    private void giveFrom(P first, KeyState<Long> state, Emitter<O> out) {
      long turn = requireNonNull(first.number());
      for (P result = first; result != null; result = waiting.poll(state, turn)) {
        Weights.emit(out, result.row());
        turn += result.last() ? GROUPS : 0;
      }
      state.set(turn);
      setTimer(state);
    }

    private void setTimer(KeyState<Long> state) {
      Map.Entry<Arrival, P> first = state.get(waiting.field()).firstEntry();
      if (first == null) {
        state.cancelWake();
      } else {
        long numberedAt = requireNonNull(first.getValue().watermark());
        state.wakeAt(numberedAt == Long.MAX_VALUE ? numberedAt : numberedAt + 1);
      }
    }
  }
}
