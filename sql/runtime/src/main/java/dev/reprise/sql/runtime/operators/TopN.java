package dev.reprise.sql.runtime.operators;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.sql.runtime.RowKind;
import dev.reprise.sql.runtime.ScriptRow;
import dev.reprise.sql.runtime.SortKey;
import dev.reprise.sql.runtime.Sorting;
import dev.reprise.sql.runtime.Weighted;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first {@code limit} records of each key in some order. If the records are {@link
 * Weighted}, all of them are kept, since any may rise into the top.
 */
public record TopN<T>(
    Class<T> type, Sorting<T> sorting, long limit, boolean laterWinsTies, StateTtl ttl) {
  private static final Cutoff NO_RECORDS = new Cutoff(0, null);

  public TopN {
    if (limit < 1) {
      throw new IllegalArgumentException("a top-N needs a limit of at least 1, not " + limit);
    }
  }

  /** A top-N in which a tie goes to the record that arrived first. */
  public TopN(Class<T> type, Sorting<T> sorting, long limit) {
    this(type, sorting, limit, false, StateTtl.NONE);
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
    return members(Incoming.plain(records), name, Outgoing.plain(resultType), result);
  }

  /** Gives the top's members, for records and results that may have dates. */
  public <K, I, O, D> Flow<D> members(
      Incoming<K, I, T> records,
      String name,
      Outgoing<O, D> results,
      Deduplication.Result<T, O> result) {
    return tracking(
        records,
        name,
        results,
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
    return ranked(Incoming.plain(records), name, Outgoing.plain(resultType), result);
  }

  /** Gives the top's ranks, for records and results that may have dates. */
  public <K, I, O, D> Flow<D> ranked(
      Incoming<K, I, T> records, String name, Outgoing<O, D> results, Result<T, O> result) {
    return tracking(
        records,
        name,
        results,
        result,
        (moved, size, entered, left, inserted, out) -> {
          List<T> now = new ArrayList<>();
          moved.forEach(entry -> now.add(entry.getValue()));
          List<T> before = new ArrayList<>(now.size() + 1);
          if (ScriptRow.class.isAssignableFrom(type)) {
            before.addAll(now);
          } else { // Each is read anew, since a pipeline's own function may change it.
            moved.forEach(entry -> before.add(entry.getValue()));
          }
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
    Flow<O> results =
        records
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
                  emitTop(state.get(field), result, out);
                  state.get(field).clear();
                  state.remove();
                });
    return described(" at a close")
        .<T>placing("order", it -> placeInWords(it) + " at " + closesAt.applyAsLong(it))
        .behind(results);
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

  private <K, I, O, D> Flow<D> tracking(
      Incoming<K, I, T> records,
      String name,
      Outgoing<O, D> results,
      Result<T, O> result,
      Watcher<T, O> watcher) {
    StateField<SortedMapState<byte[], T>> field = field();
    KeyedFlow.OnRecord<T, Cutoff, O> take =
        (record, state, out) -> apply(record, state, field, watcher, out);
    Flow<D> changes =
        new ExpiringKeys<>(records, results, ttl, take)
            .keeping(List.of(field))
            .renewedIf((record, state) -> placeOf(record, state.get(field)) != null)
            .showing((_, state, out) -> emitTop(state.get(field), result, out))
            .process(name, Cutoff.class);
    return described("")
        .<I>placing("order", it -> placeInWords(records.row().apply(it)))
        .behind(changes);
  }

  private Described described(String when) {
    return Described.as("a top " + limit + when + (laterWinsTies ? " whose later ties win" : ""));
  }

  private String placeInWords(T record) {
    return HexFormat.of().formatHex(sorting.keyOf(record).toBytes());
  }

  private <O> void emitTop(SortedMapState<byte[], T> rows, Result<T, O> result, Emitter<O> out) {
    long rank = 0;
    for (Map.Entry<byte[], T> entry : rows) {
      if (++rank > limit) {
        break;
      }
      Weights.emit(out, result.of(entry.getValue(), rank, RowKind.INSERT));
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
    SortKey key = sorting.keyOf(record);
    int sortedBy = key.size();
    byte[] place = key.ascending(laterWinsTies ? -cutoff.arrivals() : cutoff.arrivals()).toBytes();
    boolean keepsAll = record instanceof Weighted<?>;
    if (!cutoff.admits(place)) {
      if (keepsAll) {
        state.get(field).put(place, record);
        state.set(new Cutoff(cutoff.arrivals() + 1, cutoff.last()));
      } else if (ttl.expires()
          && Arrays.mismatch(place, requireNonNull(cutoff.last())) >= sortedBy
          && record.equals(state.get(field).get(cutoff.last()))) {
        // It ties with the top's last record and equals it, so it renews the top.
        state.set(new Cutoff(cutoff.arrivals(), cutoff.last()));
      }
      return;
    }
    SortedMapState<byte[], T> rows = state.get(field);
    rows.put(place, record);
    byte[] last = cutoff.last();
    T left = null;
    if (last != null) {
      left = keepsAll ? rows.get(last) : rows.remove(last);
      last = requireNonNull(rows.lowerEntry(last)).getKey();
    } else if (rows.size() == limit) {
      last = requireNonNull(rows.lastEntry()).getKey();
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
