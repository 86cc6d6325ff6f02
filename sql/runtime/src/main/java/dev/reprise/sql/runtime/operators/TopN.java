package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.sql.runtime.RowKind;
import dev.reprise.sql.runtime.SortKey;
import dev.reprise.sql.runtime.Sorting;
import dev.reprise.sql.runtime.Weighted;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first {@code limit} records of each key in some order. If the records are {@link
 * Weighted}, all of them are kept, since any may rise into the top.
 *
 * @param resends whether a top that is renewed is retracted and added again, and not sent with a
 *     weight of 0
 */
public record TopN<T>(
    Class<T> type,
    Sorting<T> sorting,
    long limit,
    boolean laterWinsTies,
    StateTtl ttl,
    boolean resends) {
  private static final Cutoff NO_RECORDS = new Cutoff(0, null);

  public TopN {
    if (limit < 1) {
      throw new IllegalArgumentException("a top-N needs a limit of at least 1, not " + limit);
    }
  }

  /** A top-N in which a tie goes to the record that arrived first. */
  public TopN(Class<T> type, Sorting<T> sorting, long limit) {
    this(type, sorting, limit, false, StateTtl.NONE, false);
  }

  /** Makes a result, or null to leave that change out. Ranks start at 1. */
  @FunctionalInterface
  public interface Result<T, O> {
    @Nullable O of(T record, long rank, RowKind kind);
  }

  /**
   * A key's value, which is all that is read for a record that misses the top.
   *
   * @param arrivals how many records have been stored, which tells ties apart
   * @param last the place of the top's last record, or null until the top is full
   */
  @SuppressWarnings("ArrayRecordComponent") // It is stored, and never compared.
  record Cutoff(long arrivals, byte @Nullable [] last) {
    boolean admits(byte[] place) {
      return last == null || Arrays.compareUnsigned(place, last) <= 0;
    }
  }

  /** Inserts each record that enters the top, and deletes each that leaves it. */
  public <K, O> Flow<O> members(
      KeyedFlow<K, T> records,
      String name,
      Class<O> resultType,
      Deduplication.Result<T, O> result) {
    return members(records, null, name, resultType, result);
  }

  /** The same, with more records that only renew a key which has an equal one. */
  public <K, O> Flow<O> members(
      KeyedFlow<K, T> records,
      @Nullable KeyedFlow<K, T> repeats,
      String name,
      Class<O> resultType,
      Deduplication.Result<T, O> result) {
    return tracking(
        records,
        repeats,
        name,
        resultType,
        (record, _, kind) -> result.of(record, kind),
        (_, _, entered, left, _, out) -> {
          if (left != null) {
            Weights.emit(out, result.of(left, RowKind.DELETE));
          }
          if (entered != null) {
            Weights.emit(out, result.of(entered, RowKind.INSERT));
          }
        });
  }

  /** Updates each rank whose record has changed. So one record may change {@code limit} results. */
  public <K, O> Flow<O> ranked(
      KeyedFlow<K, T> records, String name, Class<O> resultType, Result<T, O> result) {
    return ranked(records, null, name, resultType, result);
  }

  /** The same, with more records that only renew a key which has an equal one. */
  public <K, O> Flow<O> ranked(
      KeyedFlow<K, T> records,
      @Nullable KeyedFlow<K, T> repeats,
      String name,
      Class<O> resultType,
      Result<T, O> result) {
    return tracking(
        records,
        repeats,
        name,
        resultType,
        result,
        (moved, size, entered, left, inserted, out) -> {
          List<T> now = new ArrayList<>();
          moved.forEach(entry -> now.add(entry.getValue()));
          // Each is read anew, since the result's function may change it.
          List<T> before = new ArrayList<>();
          moved.forEach(entry -> before.add(entry.getValue()));
          if (entered != null) {
            before.remove(inserted ? 0 : before.size() - 1);
          }
          if (left != null) {
            before.add(inserted ? before.size() : 0, left);
          }
          long firstRank = size - now.size() + 1;
          for (int i = 0; i < Math.max(now.size(), before.size()); i++) {
            if (i == before.size()) {
              Weights.emit(out, result.of(now.get(i), firstRank + i, RowKind.INSERT));
            } else if (i == now.size()) {
              Weights.emit(out, result.of(before.get(i), firstRank + i, RowKind.DELETE));
            } else if (!Weights.cancel(before.get(i), now.get(i))) {
              Weights.emit(out, result.of(before.get(i), firstRank + i, RowKind.UPDATE_BEFORE));
              Weights.emit(out, result.of(now.get(i), firstRank + i, RowKind.UPDATE_AFTER));
            }
          }
        });
  }

  /**
   * Inserts the top once, when the watermark reaches {@code closesAt}, and then forgets the key. It
   * is for keys that include a window. A record that comes after that is counted as late.
   */
  public <K, O> Flow<O> atClose(
      KeyedFlow<K, T> records,
      String name,
      ToLongFunction<T> closesAt,
      Class<O> resultType,
      Result<T, O> result) {
    StateField<SortedMapState<byte[], T>> field = field();
    Watcher<T, O> nobody = (_, _, _, _, _, _) -> {};
    return records
        .keeping(field)
        .process(
            name,
            Cutoff.class,
            resultType,
            (record, state, out) -> {
              if (WindowAggregates.wakesOnTime(state, closesAt.applyAsLong(record))) {
                apply(record, state, field, nobody, out);
              }
            },
            (_, state, out) -> {
              long rank = 0;
              for (Map.Entry<byte[], T> entry : state.get(field)) {
                if (++rank > limit) {
                  break;
                }
                Weights.emit(out, result.of(entry.getValue(), rank, RowKind.INSERT));
              }
              state.get(field).clear();
              state.remove();
            });
  }

  @FunctionalInterface
  private interface Watcher<T, O> {
    /**
     * Takes a change of the top, once it has been made.
     *
     * @param moved the top's records, from the place of the change to the last
     * @param size how many records the top has
     * @param inserted whether the cause was an insertion, and not a retraction
     */
    void changed(
        Iterable<Map.Entry<byte[], T>> moved,
        long size,
        @Nullable T entered,
        @Nullable T left,
        boolean inserted,
        Emitter<O> out);
  }

  private StateField<SortedMapState<byte[], T>> field() {
    return StateField.sortedMap("rows", byte[].class, type);
  }

  private <K, O> Flow<O> tracking(
      KeyedFlow<K, T> records,
      @Nullable KeyedFlow<K, T> repeats,
      String name,
      Class<O> resultType,
      Result<T, O> result,
      Watcher<T, O> watcher) {
    StateField<SortedMapState<byte[], T>> field = field();
    KeyedFlow.OnRecord<T, Cutoff, O> renew =
        (record, state, out) -> {
          if (placeOf(Weights.inserted(record), state.get(field)) != null && ttl.renew(state)) {
            resend(state.get(field), result, out);
          }
        };
    return ttl.process(
        records,
        repeats,
        List.of(field),
        name,
        Cutoff.class,
        resultType,
        (record, state, out) -> {
          if (Weights.onlyRenews(record)) {
            renew.handle(record, state, out);
            return;
          }
          Cutoff before = state.get();
          apply(record, state, field, watcher, out);
          if (before != null && ttl.prolongs(state, before)) {
            resend(state.get(field), result, out);
          }
        },
        renew,
        null);
  }

  /** The whole top lasts longer now, so later operators' copies of it must too. */
  private <O> void resend(SortedMapState<byte[], T> rows, Result<T, O> result, Emitter<O> out) {
    long rank = 0;
    for (Map.Entry<byte[], T> entry : rows) {
      if (++rank > limit) {
        break;
      }
      if (resends) {
        Weights.emit(out, result.of(entry.getValue(), rank, RowKind.UPDATE_BEFORE));
        Weights.emit(out, result.of(entry.getValue(), rank, RowKind.UPDATE_AFTER));
      } else {
        Weights.renew(out, result.of(entry.getValue(), rank, RowKind.UPDATE_AFTER));
      }
    }
  }

  private <O> void apply(
      T record,
      KeyState<Cutoff> state,
      StateField<SortedMapState<byte[], T>> field,
      Watcher<T, O> watcher,
      Emitter<O> out) {
    if (Weights.of(record) < 0) {
      retract(Weights.inserted(record), state, state.get(field), watcher, out);
      return;
    }
    Cutoff cutoff = state.orElse(NO_RECORDS);
    byte[] place =
        sorting
            .keyOf(record)
            .ascending(laterWinsTies ? -cutoff.arrivals() : cutoff.arrivals())
            .toBytes();
    boolean keepsAll = record instanceof Weighted<?>;
    if (!cutoff.admits(place)) {
      if (keepsAll) {
        state.get(field).put(place, record);
        state.set(new Cutoff(cutoff.arrivals() + 1, cutoff.last()));
      }
      return;
    }
    SortedMapState<byte[], T> rows = state.get(field);
    rows.put(place, record);
    byte[] last = cutoff.last();
    T left = null;
    if (last != null) {
      left = keepsAll ? rows.get(last) : rows.remove(last);
      last = Objects.requireNonNull(rows.lowerEntry(last)).getKey();
    } else if (rows.size() == limit) {
      last = Objects.requireNonNull(rows.lastEntry()).getKey();
    }
    state.set(new Cutoff(cutoff.arrivals() + 1, last));
    watcher.changed(
        from(rows, place, last), last == null ? rows.size() : limit, record, left, true, out);
  }

  /** A retraction of a record that is not there is ignored. */
  private <O> void retract(
      T record,
      KeyState<Cutoff> state,
      SortedMapState<byte[], T> rows,
      Watcher<T, O> watcher,
      Emitter<O> out) {
    byte[] place = placeOf(record, rows);
    if (place == null) {
      return;
    }
    rows.remove(place);
    Cutoff cutoff = state.orElse(NO_RECORDS);
    if (!cutoff.admits(place)) {
      return;
    }
    Map.Entry<byte[], T> next = cutoff.last() == null ? null : rows.higherEntry(cutoff.last());
    byte[] last = next == null ? null : next.getKey();
    long size = next == null ? rows.size() : limit;
    if (size == 0) {
      state.remove();
    } else {
      state.set(new Cutoff(cutoff.arrivals(), last));
    }
    watcher.changed(
        from(rows, place, last), size, next == null ? null : next.getValue(), record, false, out);
  }

  private byte @Nullable [] placeOf(T record, SortedMapState<byte[], T> rows) {
    SortKey key = sorting.keyOf(record);
    byte[] firstTie = key.toBytes();
    for (Map.Entry<byte[], T> tie :
        rows.subMap(firstTie, true, key.ascending(Long.MAX_VALUE).toBytes(), true)) {
      if (tie.getValue().equals(record)) {
        return tie.getKey();
      }
    }
    return null;
  }

  private static <T> Iterable<Map.Entry<byte[], T>> from(
      SortedMapState<byte[], T> rows, byte[] first, byte @Nullable [] last) {
    return () ->
        (last == null ? rows.tailMap(first, true) : rows.subMap(first, true, last, true))
            .iterator();
  }
}
