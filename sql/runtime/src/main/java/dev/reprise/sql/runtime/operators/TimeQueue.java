package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A field of state in which each key's rows wait in order of time. */
record TimeQueue<R>(StateField<SortedMapState<Arrival, R>> field) {
  /** The first time of an empty queue. */
  static final long NEVER = Long.MAX_VALUE;

  TimeQueue(String name, Class<R> type) {
    this(StateField.sortedMap(name, Arrival.class, type));
  }

  Arrival add(KeyState<?> state, long time, R row) {
    SortedMapState<Arrival, R> rows = state.get(field);
    Map.Entry<Arrival, R> before = rows.isEmpty() ? null : rows.floorEntry(Arrival.lastAt(time));
    boolean tied = before != null && before.getKey().time() == time;
    Arrival arrival =
        new Arrival(time, tied ? Objects.requireNonNull(before).getKey().number() + 1 : 0);
    rows.put(arrival, row);
    return arrival;
  }

  /** Adds a row and sets the timer for the first, unless the row is late, which is counted. */
  void holdUntilDue(KeyState<?> state, long time, R row) {
    if (time <= state.watermark()) {
      state.countLate();
    } else {
      add(state, time, row);
      state.wakeAt(firstTime(state));
    }
  }

  long firstTime(KeyState<?> state) {
    Map.Entry<Arrival, R> first = state.get(field).firstEntry();
    return first == null ? NEVER : first.getKey().time();
  }

  /** Removes and returns the first row, or returns null if there is none at or before this time. */
  @Nullable R poll(KeyState<?> state, long until) {
    SortedMapState<Arrival, R> rows = state.get(field);
    Map.Entry<Arrival, R> first = rows.firstEntry();
    if (first == null || first.getKey().time() > until) {
      return null;
    }
    return rows.remove(first.getKey());
  }

  /** Both times are included. */
  Iterable<Map.Entry<Arrival, R>> between(KeyState<?> state, long from, long to) {
    SortedMapState<Arrival, R> rows = state.get(field);
    return rows.isEmpty()
        ? List.of()
        : rows.subMap(Arrival.firstAt(from), true, Arrival.lastAt(to), true);
  }

  /** Brings the timer forward to this time, for a key whose value is its timer's time. */
  static void wakeBy(long time, KeyState<Long> state) {
    if (time < state.orElse(Long.MAX_VALUE)) {
      state.wakeAt(state.set(time));
    }
  }
}
