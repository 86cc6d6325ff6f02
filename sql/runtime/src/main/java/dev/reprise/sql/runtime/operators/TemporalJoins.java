package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Either;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Joins each record with a table as it stood at some time. A later change of the table changes no
 * result. A record that is a retraction gives retractions.
 */
public final class TemporalJoins {
  private TemporalJoins() {}

  /** Makes a record's result, or null for none. The version is null if there was none. */
  @FunctionalInterface
  public interface Result<L, R, O> {
    @Nullable O of(L record, @Nullable R version);
  }

  /** Keyed records, their class, and the time of each in epoch milliseconds. */
  public record Timed<K, T>(KeyedFlow<K, T> records, Class<T> type, ToLongFunction<T> timeMillis) {}

  /**
   * Gives each record with its key's latest version at or before its own time, once the watermark
   * has reached that time. A {@code Weighted} version of weight -1 deletes the key from its time
   * on. A late record is counted, and is joined at once with the versions that are still kept.
   */
  public static <K, L, R, O> Flow<O> asOf(
      Timed<K, L> records,
      Timed<K, R> versions,
      String name,
      Class<O> resultType,
      Result<L, R, O> result) {
    TimeQueue<L> waiting = new TimeQueue<>("waiting", records.type());
    StateField<SortedMapState<Long, R>> history =
        StateField.sortedMap("versions", Long.class, versions.type());
    return records
        .records()
        .connect(versions.records())
        .keeping(waiting.field(), history)
        .process(
            name,
            Long.class,
            resultType,
            (either, state, out) -> {
              long time;
              switch (either) {
                case Either.Left<L, R>(L record) -> {
                  time = records.timeMillis().applyAsLong(record);
                  if (time <= state.watermark()) {
                    state.countLate();
                    Weights.emit(out, result.of(record, versionAt(time, state.get(history))));
                    return;
                  }
                  waiting.add(state, time, record);
                }
                case Either.Right<L, R>(R version) -> {
                  time = versions.timeMillis().applyAsLong(version);
                  state.get(history).put(time, version);
                }
              }
              TimeQueue.wakeBy(time, state);
            },
            (_, state, out) -> {
              state.remove();
              long now = state.time();
              SortedMapState<Long, R> kept = state.get(history);
              for (L record = waiting.poll(state, now);
                  record != null;
                  record = waiting.poll(state, now)) {
                Weights.emit(
                    out,
                    result.of(record, versionAt(records.timeMillis().applyAsLong(record), kept)));
              }
              Map.Entry<Long, R> current = kept.floorEntry(now);
              if (current != null) {
                kept.headMap(current.getKey(), Weights.of(current.getValue()) < 0).clear();
              }
              Map.Entry<Long, R> next = kept.higherEntry(now);
              TimeQueue.wakeBy(
                  Math.min(
                      waiting.firstTime(state), next == null ? TimeQueue.NEVER : next.getKey()),
                  state);
            });
  }

  /**
   * Joins each record with the whole of a table, whose input must be bounded and untimed. Such an
   * input holds the watermark back until it ends, so records wait for the first watermark.
   */
  public static <K, L, R, O> Flow<O> lookup(
      KeyedFlow<K, L> records, KeyedFlow<K, R> table, String name, JoinRule<L, R, O> rule) {
    return withWholeTable(records, table, name, rule, rule.resultType(), rule::joinAll);
  }

  /** Makes a {@link InKeyOrder.Result}. */
  @FunctionalInterface
  public interface Labelling<L, O, P> {
    P of(L record, @Nullable O row, boolean last);
  }

  /** A {@link #lookup} whose results are for {@link InKeyOrder#byNumber}. */
  public static <K, L, R, O, P> Flow<P> numberedLookup(
      KeyedFlow<K, L> records,
      KeyedFlow<K, R> table,
      String name,
      JoinRule<L, R, O> rule,
      Class<P> type,
      Labelling<L, O, P> labelling) {
    return withWholeTable(
        records,
        table,
        name,
        rule,
        type,
        (lefts, rights, out) -> {
          for (L record : lefts) {
            List<O> rows = new ArrayList<>();
            rule.joinAll(List.of(record), rights, rows::add);
            O last = rows.isEmpty() ? null : rows.removeLast();
            rows.forEach(row -> out.emit(labelling.of(record, row, false)));
            out.emit(labelling.of(record, last, true));
          }
        });
  }

  @FunctionalInterface
  private interface Joining<L, R, O> {
    void join(Iterable<L> records, Iterable<R> rows, Emitter<O> out);
  }

  private static <K, L, R, O> Flow<O> withWholeTable(
      KeyedFlow<K, L> records,
      KeyedFlow<K, R> table,
      String name,
      JoinRule<L, R, ?> rule,
      Class<O> resultType,
      Joining<L, R, O> joining) {
    StateField<ListState<L>> waiting = StateField.list("waiting", rule.leftType());
    StateField<ListState<R>> rows = StateField.list("table", rule.rightType());
    return records
        .connect(table)
        .keeping(waiting, rows)
        .process(
            name,
            Boolean.class,
            resultType,
            (either, state, out) -> {
              switch (either) {
                case Either.Left<L, R>(L record) when state.watermark() > Long.MIN_VALUE ->
                    joining.join(List.of(record), state.get(rows), out);
                case Either.Left<L, R>(L record) -> {
                  state.get(waiting).add(record);
                  state.wakeAt(Long.MIN_VALUE);
                }
                case Either.Right<L, R>(R row) -> state.get(rows).add(row);
              }
            },
            (_, state, out) -> {
              joining.join(state.get(waiting), state.get(rows), out);
              state.get(waiting).clear();
            });
  }

  private static <R> @Nullable R versionAt(long time, SortedMapState<Long, R> history) {
    Map.Entry<Long, R> latest = history.floorEntry(time);
    return latest == null || Weights.of(latest.getValue()) < 0 ? null : latest.getValue();
  }
}
