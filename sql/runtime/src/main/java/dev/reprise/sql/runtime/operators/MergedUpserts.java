package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Weighted;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides each key of a table that several INSERTs update. It keeps each INSERT's row, and deletes
 * the key only when none is left. So it does not matter whether a row reaches one INSERT before it
 * leaves another. It passes on a deletion if it has no row, since the table may have an earlier
 * one.
 *
 * <p>Of several rows, the one that was read last must win, and only the contest between an output's
 * tasks knows which that is. So each of a key's rows has a <em>lane</em>, which another task
 * writes. A key with one row needs only lane 0. A lane's last row can't be taken out of the
 * contest, so a vacant lane repeats the key's other rows, and whichever lane wins has a live one.
 */
public final class MergedUpserts<R extends Weighted<R>> {
  /** A key that has been quiet for so long is taken to have no row in an open epoch. */
  private static final long QUIET_MILLIS = 3_600_000;

  private static final StateField<TimerState<Boolean>> VACANCY =
      StateField.clockTimers("vacancy", Boolean.class);

  /** Reads and sets the two numbers that a row has after its table's columns. */
  public record Numbers<R>(
      ToIntFunction<R> insert, ToIntFunction<R> lane, BiFunction<R, Integer, R> inLane) {}

  private final Class<R> type;
  private final Numbers<R> numbers;
  private final boolean usesLanes;
  private final @Nullable String question;

  /** With the key's value, which comes last: its vacant lanes, and its rows in order of arrival. */
  private final StateField<ListState<R>> hidden;

  /**
   * @param usesLanes false if two rows of a key only meet while one is leaving
   * @param question if given, a key that is {@link Weighted#IN_DOUBT} is not passed on. It fails
   *     unless another INSERT gives it a row, so the operator must be among {@link
   *     Scripted#settledAtBarriers}
   */
  public MergedUpserts(
      Class<R> type, Numbers<R> numbers, boolean usesLanes, @Nullable String question) {
    this.type = type;
    this.numbers = numbers;
    this.usesLanes = usesLanes;
    this.question = question;
    hidden = StateField.list("hidden", type);
  }

  /** Each change must have the lane 0. */
  public <K> Flow<R> of(KeyedFlow<K, R> upserts, String name, StateTtl ttl) {
    boolean timed = usesLanes && !ttl.expires();
    return new ExpiringKeys<K, R, R, R, R, R>(
            Incoming.plain(timed ? upserts.keeping(VACANCY) : upserts),
            Outgoing.plain(type),
            ttl,
            (change, state, out) -> take(change, state, out, timed))
        .keeping(List.of(hidden))
        .onTimer((_, state, _) -> {
          if (!timed || state.get(VACANCY).firing() == null) {
            throw new IllegalArgumentException(question);
          }
          store(packed(takeOut(state)), state);
        })
        .process(name, type);
  }

  /** The operator that writes a lane other than 0. */
  public <K> Flow<R> lane(KeyedFlow<K, R> rows, String name) {
    return rows.process(name, Boolean.class, type, (row, _, out) -> out.emit(row));
  }

  private void take(R change, KeyState<R> state, Emitter<R> out, boolean timed) {
    R shown = state.get();
    boolean empty = shown == null || shown.weight() < 0;
    if (change.weight() == Weighted.UNSEEN_REPLACED) {
      return;
    } else if (empty && change.weight() == Weighted.IN_DOUBT && question != null) {
      state.wakeAt(Scripted.UNSETTLED);
      return;
    } else if (empty && change.weight() < 0) {
      state.cancelWake();
      out.emit(change);
      return;
    } else if (empty) {
      state.cancelWake();
    }
    List<R> all = takeOut(state);
    int insert = numbers.insert.applyAsInt(change);
    R own =
        all.stream()
            .filter(it -> it.weight() > 0 && numbers.insert.applyAsInt(it) == insert)
            .findAny()
            .orElse(null);
    if (own == null ? change.weight() < 0 : change.weight() == Weighted.UNCHANGED) {
      store(all, state);
      return;
    }
    List<R> sent = apply(change, own, all);
    if (!usesLanes) {
      R newest = inLane(all.getLast().weight() > 0 ? all.getLast() : change.withWeight(-1), 0);
      Weights.emit(out, shown != null && newest.equals(inLane(shown, 0)) ? null : newest);
      store(packed(all), state);
      return;
    }
    sent.forEach(out::emit);
    boolean vacant = all.getFirst().weight() < 0;
    if (vacant && all.size() == 1) {
      all.clear();
    } else if (vacant && timed) {
      state.get(VACANCY).set(true, System.currentTimeMillis() + QUIET_MILLIS);
    } else if (timed && all.size() > 1) {
      state.get(VACANCY).clear();
    }
    store(all, state);
  }

  /** Changes a key's entries, and returns what its lanes must say. */
  private List<R> apply(R change, @Nullable R own, List<R> all) {
    R replaced =
        own == null && !all.isEmpty() && all.getFirst().weight() < 0 ? all.getFirst() : own;
    int lane = replaced == null ? all.size() : laneOf(replaced);
    all.removeIf(it -> laneOf(it) == lane);
    List<R> sent = new ArrayList<>();
    if (change.weight() > 0) {
      all.add(inLane(change.withWeight(1), lane));
      sent.add(all.getLast());
    } else {
      all.addFirst(inLane(change.withWeight(-1), lane));
    }
    R said = all.getLast().weight() > 0 ? all.getLast() : change.withWeight(-1);
    all.stream().filter(it -> it.weight() < 0).forEach(it -> sent.add(inLane(said, laneOf(it))));
    return sent;
  }

  /** The live rows, in the lowest lanes. */
  private List<R> packed(List<R> all) {
    List<R> rows = new ArrayList<>();
    all.stream().filter(it -> it.weight() > 0).forEach(it -> rows.add(inLane(it, rows.size())));
    return rows;
  }

  private List<R> takeOut(KeyState<R> state) {
    List<R> all = new ArrayList<>();
    R last = state.get();
    if (last != null) {
      for (R row; (row = state.get(hidden).removeFirst()) != null; ) {
        all.add(row);
      }
      all.add(last);
    }
    return all;
  }

  private void store(List<R> all, KeyState<R> state) {
    if (all.isEmpty()) {
      state.remove();
    } else {
      state.set(all.getLast());
      all.subList(0, all.size() - 1).forEach(it -> state.get(hidden).add(it));
    }
  }

  private int laneOf(R row) {
    return numbers.lane.applyAsInt(row);
  }

  private R inLane(R row, int lane) {
    return laneOf(row) == lane ? row : numbers.inLane.apply(row, lane);
  }
}
