package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;

/**
 * SESSION, by Flink's rules. Rows that are exactly one gap apart share a session, a retraction
 * never splits one, and a row is late only if the session that it would be in has closed. Times are
 * milliseconds, and a session closes when the watermark reaches its end.
 */
public final class SessionWindows {
  private SessionWindows() {}

  /** From a session's first row until one gap after its last. */
  record Span(long start, long end) {}

  /** Adds a session's bounds to one of its rows. */
  @FunctionalInterface
  public interface Result<T, O> {
    O of(T row, long start, long end);
  }

  /** A key's latest session. It is the key's value, so that most rows touch nothing else. */
  public interface Latest<A> {
    long start();

    long end();

    A totals();

    /** The constructor of such a record. */
    @FunctionalInterface
    interface Maker<A, S> {
      S of(long start, long end, A totals);
    }
  }

  /** Gives a result for each session, and keeps only its totals. */
  public static <K, T, A, S extends Latest<A>, O> Flow<O> aggregate(
      KeyedFlow<K, T> rows,
      String name,
      ToLongFunction<T> time,
      long gap,
      Aggregator.Merging<T, A> aggregator,
      Class<S> latestType,
      Latest.Maker<A, S> session,
      Class<O> resultType,
      WindowAggregates.Result<K, A, O> result) {
    StateField<SortedMapState<Span, A>> field =
        StateField.sortedMap("earlier", Span.class, aggregator.type());
    return rows.keeping(field)
        .process(
            name,
            latestType,
            resultType,
            (row, state, _) -> {
              long at = time.applyAsLong(row);
              S latest = state.get();
              if (latest != null && at >= latest.start() && at <= latest.end()) {
                // The timer stays, and moves on when it fires.
                A totals = aggregator.add(latest.totals(), row, Weights.of(row), null);
                state.set(session.of(latest.start(), Math.max(latest.end(), at + gap), totals));
                return;
              }
              A one = aggregator.add(aggregator.empty(), row, Weights.of(row), null);
              if (latest == null && at + gap > state.watermark()) {
                state.wakeAt(state.set(session.of(at, at + gap, one)).end());
                return;
              }
              SortedMapState<Span, A> open = state.get(field);
              if (latest != null) {
                open.put(new Span(latest.start(), latest.end()), latest.totals());
              }
              add(state, open, at, gap, one, aggregator::merge);
              Map.Entry<Span, A> last = open.pollLastEntry();
              if (last != null) {
                state.set(session.of(last.getKey().start(), last.getKey().end(), last.getValue()));
              }
            },
            (key, state, out) -> {
              SortedMapState<Span, A> earlier = state.get(field);
              for (S latest = state.get(); latest != null; latest = state.get()) {
                Map.Entry<Span, A> entry = earlier.firstEntry();
                S first =
                    entry == null
                        ? latest
                        : session.of(
                            entry.getKey().start(), entry.getKey().end(), entry.getValue());
                if (first.end() > state.time()) {
                  state.wakeAt(first.end());
                  return;
                } else if (entry == null) {
                  state.remove();
                } else {
                  earlier.remove(entry.getKey());
                }
                if (aggregator.rows(first.totals()) > 0) {
                  out.emit(result.of(key, first.start(), first.end(), first.totals()));
                }
              }
            });
  }

  /** Keeps each row until its session closes, and then gives it with the session's bounds. */
  public static <K, T, O> Flow<O> assign(
      KeyedFlow<K, T> rows,
      String name,
      ToLongFunction<T> time,
      long gap,
      Class<T> rowType,
      Class<O> resultType,
      Result<T, O> result) {
    StateField<SortedMapState<Span, Long>> field =
        StateField.sortedMap("sessions", Span.class, Long.class);
    TimeQueue<T> waiting = new TimeQueue<>("waiting", rowType);
    return rows.keeping(field, waiting.field())
        .process(
            name,
            Boolean.class,
            resultType,
            (row, state, _) -> {
              if (add(state, state.get(field), time.applyAsLong(row), gap, 1L, Long::sum)) {
                waiting.add(state, time.applyAsLong(row), row);
              }
            },
            (_, state, out) -> {
              Span span = close(state, state.get(field)).getKey();
              for (T row = waiting.poll(state, span.end());
                  row != null;
                  row = waiting.poll(state, span.end())) {
                out.emit(result.of(row, span.start(), span.end()));
              }
            });
  }

  /** Merges a row's own session with those that it touches. Returns false if the row is late. */
  private static <A> boolean add(
      KeyState<?> state,
      SortedMapState<Span, A> open,
      long time,
      long gap,
      A one,
      BinaryOperator<A> merge) {
    Span merged = new Span(time, time + gap);
    A totals = one;
    boolean alone = true;
    for (Map.Entry<Span, A> entry :
        open.headMap(new Span(time + gap, Long.MAX_VALUE), true).descending()) {
      Span span = entry.getKey();
      if (span.end() < time) {
        break;
      }
      merged = new Span(Math.min(merged.start(), span.start()), Math.max(merged.end(), span.end()));
      totals = merge.apply(entry.getValue(), totals);
      open.remove(span);
      alone = false;
    }
    if (alone && merged.end() <= state.watermark()) {
      state.countLate();
      return false;
    }
    open.put(merged, totals);
    wakeForFirst(state, open);
    return true;
  }

  private static <A> Map.Entry<Span, A> close(KeyState<?> state, SortedMapState<Span, A> open) {
    Map.Entry<Span, A> first = Objects.requireNonNull(open.pollFirstEntry());
    wakeForFirst(state, open);
    return first;
  }

  private static <A> void wakeForFirst(KeyState<?> state, SortedMapState<Span, A> open) {
    Map.Entry<Span, A> first = open.firstEntry();
    if (first != null) {
      state.wakeAt(first.getKey().end());
    }
  }
}
