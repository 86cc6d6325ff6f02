package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.Windows;
import dev.reprise.sql.runtime.functions.Micros;
import dev.reprise.sql.runtime.functions.Zones;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/**
 * Aggregates that give one result for each window, when it closes. A window whose rows have all
 * been retracted gives none. A row that misses a window is counted as late.
 */
public final class WindowAggregates {
  private static final StateField<TimerState<Boolean>> CLOCK =
      StateField.clockTimers("clock", Boolean.class);

  private WindowAggregates() {}

  /** Makes a window's result. */
  @FunctionalInterface
  public interface Result<K, A, O> {
    O of(K key, long start, long end, A totals);
  }

  /** Sorts windows in the order that they close. */
  record OpenWindow(long end, long start) {}

  /** The engine's own windows, for rows that only append. Their bounds are epoch milliseconds. */
  public static <K, T, A, O> Flow<O> inPanes(
      KeyedFlow<K, T> rows,
      String name,
      Windows windows,
      Aggregator.Merging<T, A> aggregator,
      Class<O> resultType,
      Result<K, A, O> result) {
    Aggregate<T, A> totals =
        new Aggregate<>(
            aggregator.type(),
            row -> aggregator.add(aggregator.empty(), row, 1, null),
            aggregator::merge);
    return rows.window(windows)
        .aggregate(
            name,
            resultType,
            totals,
            (key, window, total) -> result.of(key, window.start(), window.end(), total));
  }

  /**
   * For rows whose key includes their window.
   *
   * @param closesAt the watermark that closes a row's window
   */
  public static <K, T, A, O> Flow<O> assigned(
      KeyedFlow<K, T> rows,
      String name,
      ToLongFunction<T> closesAt,
      Aggregator<T, A> aggregator,
      Class<O> resultType,
      BiFunction<K, A, O> result) {
    return aggregator
        .keptBy(rows)
        .process(
            name,
            aggregator.type(),
            resultType,
            (row, state, out) -> {
              if (wakesOnTime(state, closesAt.applyAsLong(row))) {
                state.set(
                    aggregator.add(state.orElse(aggregator.empty()), row, Weights.of(row), state));
              }
            },
            (key, state, out) -> {
              A totals = Objects.requireNonNull(state.remove());
              aggregator.clearFields(state);
              if (aggregator.rows(totals) > 0) {
                out.emit(result.apply(key, totals));
              }
            });
  }

  /**
   * CUMULATE, for rows whose key includes their {@link WindowCuts#cycleStart}. Each row is added
   * once, however many windows it is in.
   *
   * @param closesAt gives the watermark that closes a window, from its end
   */
  public static <K, T, A, O> Flow<O> cumulating(
      KeyedFlow<K, T> rows,
      String name,
      WindowCuts cuts,
      ToLongFunction<T> time,
      LongUnaryOperator closesAt,
      Aggregator<T, A> aggregator,
      Class<O> resultType,
      Result<K, A, O> result) {
    StateField<SortedMapState<Long, A>> stepsField =
        StateField.sortedMap("steps", Long.class, aggregator.type());
    TimeQueue<T> waiting = new TimeQueue<>("waiting", aggregator.rowType());
    return aggregator
        .keptBy(rows)
        .keeping(stepsField, waiting.field())
        .process(
            name,
            aggregator.type(),
            resultType,
            (row, state, out) -> {
              long at = time.applyAsLong(row);
              long lastEnd = cuts.cycleStart(at) + cuts.size();
              long end = cuts.stepEnd(at);
              if (closesAt.applyAsLong(end) <= state.watermark()) {
                state.countLate();
                if (closesAt.applyAsLong(lastEnd) <= state.watermark()) {
                  return;
                }
                while (closesAt.applyAsLong(end) <= state.watermark()) {
                  end += cuts.step();
                }
              }
              SortedMapState<Long, A> steps = state.get(stepsField);
              A before = steps.get(end);
              A step = before == null ? aggregator.empty() : before;
              if (aggregator instanceof Aggregator.Merging<T, A>) {
                step = aggregator.add(step, row, Weights.of(row), null);
              } else {
                waiting.add(state, end, row);
              }
              steps.put(end, step);
              if (before == null) {
                state.wakeAt(
                    closesAt.applyAsLong(Objects.requireNonNull(steps.firstEntry()).getKey()));
              }
            },
            (key, state, out) -> {
              SortedMapState<Long, A> steps = state.get(stepsField);
              Map.Entry<Long, A> step = Objects.requireNonNull(steps.pollFirstEntry());
              long end = step.getKey();
              long start = cuts.cycleStart(end - 1);
              A totals = state.orElse(aggregator.empty());
              if (aggregator instanceof Aggregator.Merging<T, A> merging) {
                totals = merging.merge(totals, step.getValue());
              }
              for (T row = waiting.poll(state, end); row != null; row = waiting.poll(state, end)) {
                totals = aggregator.add(totals, row, Weights.of(row), state);
              }
              if (aggregator.rows(totals) > 0) {
                out.emit(result.of(key, start, end, totals));
              }
              if (end == start + cuts.size()) {
                state.remove();
                aggregator.clearFields(state);
                return;
              }
              state.set(totals);
              if (steps.get(end + cuts.step()) == null) {
                steps.put(end + cuts.step(), aggregator.empty());
              }
              state.wakeAt(closesAt.applyAsLong(end + cuts.step()));
            });
  }

  /**
   * Tumbling windows of processing time, by the clock of the task that has the key, so that no row
   * is late. A key has one open window, since a timer that is due fires before its next row.
   */
  public static <K, T, A, O> Flow<O> tumblingOnTheClock(
      KeyedFlow<K, T> rows,
      String name,
      WindowCuts cuts,
      ZoneRules zone,
      Aggregator<T, A> aggregator,
      Class<O> resultType,
      Result<K, A, O> result) {
    StateField<TimerState<Long>> ends = StateField.clockTimers("window_end", Long.class);
    return aggregator
        .keptBy(rows)
        .keeping(ends)
        .process(
            name,
            aggregator.type(),
            resultType,
            (row, state, _) -> {
              A totals = state.get();
              if (totals == null) {
                totals = aggregator.empty();
                long end =
                    cuts.stepEnd(Zones.toLocal(System.currentTimeMillis() * Micros.MILLI, zone));
                state.get(ends).set(end, Zones.lastMillisBefore(end, zone) + 1);
              }
              state.set(aggregator.add(totals, row, Weights.of(row), state));
            },
            (key, state, out) -> {
              long end = Objects.requireNonNull(state.get(ends).firing());
              A totals = Objects.requireNonNull(state.remove());
              aggregator.clearFields(state);
              if (aggregator.rows(totals) > 0) {
                out.emit(result.of(key, end - cuts.size(), end, totals));
              }
            });
  }

  /** The same for windows that overlap. The aggregator must have no fields. */
  public static <K, T, A, O> Flow<O> onTheClock(
      KeyedFlow<K, T> rows,
      String name,
      WindowCuts cuts,
      ZoneRules zone,
      Function<T, K> keyOf,
      Aggregator<T, A> aggregator,
      Class<O> resultType,
      Result<K, A, O> result) {
    StateField<SortedMapState<OpenWindow, A>> field =
        StateField.sortedMap("windows", OpenWindow.class, aggregator.type());
    class Closer {
      void closeUntil(long now, K key, KeyState<Boolean> state, Emitter<O> out) {
        for (Map.Entry<OpenWindow, A> entry : state.get(field)) {
          OpenWindow window = entry.getKey();
          if (Zones.lastMillisBefore(window.end(), zone) >= now) {
            break;
          }
          if (aggregator.rows(entry.getValue()) > 0) {
            out.emit(result.of(key, window.start(), window.end(), entry.getValue()));
          }
          state.get(field).remove(window);
          aggregator.clearFields(state);
        }
      }

      void setTimer(KeyState<Boolean> state) {
        Map.Entry<OpenWindow, A> next = state.get(field).firstEntry();
        if (next != null) {
          state.get(CLOCK).set(true, Zones.lastMillisBefore(next.getKey().end(), zone) + 1);
        }
      }
    }
    Closer closer = new Closer();
    return aggregator
        .keptBy(rows)
        .keeping(field, CLOCK)
        .process(
            name,
            Boolean.class,
            resultType,
            (row, state, out) -> {
              long now = System.currentTimeMillis();
              closer.closeUntil(now, keyOf.apply(row), state, out);
              SortedMapState<OpenWindow, A> open = state.get(field);
              cuts.forEach(
                  Zones.toLocal(now * Micros.MILLI, zone),
                  (start, end) -> {
                    OpenWindow window = new OpenWindow(end, start);
                    A totals = Objects.requireNonNullElse(open.get(window), aggregator.empty());
                    open.put(window, aggregator.add(totals, row, Weights.of(row), state));
                  });
              closer.setTimer(state);
            },
            (key, state, out) -> {
              // At the end of input the timer fires early, so the window decides and not the clock.
              long end = Objects.requireNonNull(state.get(field).firstEntry()).getKey().end();
              closer.closeUntil(Zones.lastMillisBefore(end, zone) + 1, key, state, out);
              closer.setTimer(state);
            });
  }

  /** Sets the timer for a window's close. If that has passed, counts the row as late instead. */
  static boolean wakesOnTime(KeyState<?> state, long closesAt) {
    if (closesAt <= state.watermark()) {
      state.countLate();
      return false;
    }
    state.wakeAt(closesAt);
    return true;
  }
}
