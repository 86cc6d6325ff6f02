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
import java.util.function.BiFunction;
import java.util.function.Function;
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
   * How a script's join goes by its times.
   *
   * @param leadMillis how long before its time a record may be joined, since the versions'
   *     watermark is held back that far
   * @param undatedDeletions whether a deletion's time is only the earliest that it can have. It
   *     then comes after all of its key's versions, and one that arrives later overrides it
   */
  public record Timing(long leadMillis, boolean undatedDeletions) {}

  /**
   * Gives each record with its key's latest version at or before its own time, once the watermark
   * has reached that time. A {@code Weighted} version of weight -1 deletes the key from its time
   * on. A late record or version is counted. Such a record is joined at once with the versions that
   * are still kept.
   */
  public static <K, L, R, O> Flow<O> asOf(
      Timed<K, L> records,
      Timed<K, R> versions,
      String name,
      Class<O> resultType,
      Result<L, R, O> result) {
    return Described.as("a temporal join")
        .<Either<L, R>>placing(
            "time function",
            either ->
                switch (either) {
                  case Either.Left<L, R>(L it) -> "left " + records.timeMillis().applyAsLong(it);
                  case Either.Right<L, R>(R it) -> "right " + versions.timeMillis().applyAsLong(it);
                })
        .behind(asOf(records, versions, new Timing(0, false), name, resultType, result));
  }

  /** A temporal join with a script's own {@link Timing}. */
  public static <K, L, R, O> Flow<O> asOf(
      Timed<K, L> records,
      Timed<K, R> versions,
      Timing timing,
      String name,
      Class<O> resultType,
      Result<L, R, O> result) {
    long lead = timing.leadMillis;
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
                  if (timing.undatedDeletions) {
                    time = placeAmong(state.get(history), time, version);
                  }
                  if (time == TimeQueue.NEVER) {
                    return;
                  } else if (time - lead <= state.watermark()) {
                    state.countLate();
                  }
                  state.get(history).put(time, version);
                }
              }
              TimeQueue.wakeBy(time - lead, state);
            },
            (_, state, out) -> {
              state.remove();
              long now = state.time() + lead;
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
              long due =
                  Math.min(
                      waiting.firstTime(state), next == null ? TimeQueue.NEVER : next.getKey());
              if (due != TimeQueue.NEVER) {
                TimeQueue.wakeBy(due - lead, state);
              }
            });
  }

  /**
   * Removes the undated deletions that a version overrides. Returns the time from which the change
   * counts, or {@link TimeQueue#NEVER} if it deletes nothing.
   */
  private static <R> long placeAmong(SortedMapState<Long, R> history, long time, R change) {
    if (Weights.of(change) < 0) {
      Map.Entry<Long, R> last = history.lastEntry();
      return last == null || Weights.of(last.getValue()) < 0
          ? TimeQueue.NEVER
          : Math.max(time, last.getKey() + 1);
    }
    for (Map.Entry<Long, R> later : history.tailMap(time, false)) {
      if (Weights.of(later.getValue()) < 0) {
        history.remove(later.getKey());
      }
    }
    return time;
  }

  /**
   * Gives each deletion the highest time that its partition has had, which no watermark has yet
   * reached, however the partitions merge.
   *
   * @param changes keyed by their partitions
   * @param timeOf a change's time, which a deletion may lack
   * @param withTime makes a change's result with such a time, or null for none
   */
  public static <K, R, O> Flow<O> datingDeletions(
      KeyedFlow<K, R> changes,
      String name,
      Function<R, @Nullable Long> timeOf,
      Class<O> resultType,
      BiFunction<R, @Nullable Long, @Nullable O> withTime) {
    return changes.process(
        name,
        Long.class,
        resultType,
        (change, highest, out) -> {
          Long own = timeOf.apply(change);
          if (own != null && own > highest.orElse(Long.MIN_VALUE)) {
            highest.set(own);
          }
          Weights.emit(out, withTime.apply(change, Weights.of(change) < 0 ? highest.get() : own));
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
