package dev.reprise.sql.runtime.operators;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.values.LongValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A key's rows in the order that they came, from which any can be removed cheaply.
 *
 * <p>They start in a list, which each removal rewrites. A removal that finds a long list moves them
 * to two maps, where they stay until none is left.
 */
record LiveRows<R>(
    StateField<ListState<R>> few,
    StateField<SortedMapState<Long, R>> byNumber,
    StateField<SortedMapState<Copy, Boolean>> byDigest) {
  private static final int MOST_REWRITTEN = 16;

  /** One of the copies of a row. The number says when it came. */
  record Copy(String digest, long number) {}

  LiveRows(String name, Class<R> type) {
    this(
        StateField.list(name, type),
        StateField.sortedMap(Scripted.OPTIONAL_FIELD + name + "_rows", Long.class, type),
        StateField.sortedMap(
            Scripted.OPTIONAL_FIELD + name + "_copies", Copy.class, Boolean.class));
  }

  List<StateField<?>> fields() {
    return List.of(few, byNumber, byDigest);
  }

  void add(KeyState<?> state, R row) {
    Map.Entry<Long, R> last = state.get(byNumber).lastEntry();
    if (last == null) {
      state.get(few).add(row);
    } else {
      index(state, last.getKey() + 1, row);
    }
  }

  /** Removes the row's oldest copy, or returns false if it has none. */
  boolean remove(KeyState<?> state, R row) {
    if (!isIndexed(state)) {
      List<R> rows = takeList(state);
      boolean found = rows.remove(row);
      rows.forEach(state.get(few)::add);
      return found;
    }
    String digest = LongValues.digest(row);
    Map.Entry<Copy, Boolean> oldest = state.get(byDigest).ceilingEntry(new Copy(digest, 0));
    if (oldest == null || !oldest.getKey().digest().equals(digest)) {
      return false;
    }
    state.get(byDigest).remove(oldest.getKey());
    state.get(byNumber).remove(oldest.getKey().number());
    return true;
  }

  /** Removes the newest row and returns it, or null if there is none. */
  @Nullable R removeLast(KeyState<?> state) {
    if (!isIndexed(state)) {
      List<R> rows = takeList(state);
      R last = rows.isEmpty() ? null : rows.removeLast();
      rows.forEach(state.get(few)::add);
      return last;
    }
    Map.Entry<Long, R> last = requireNonNull(state.get(byNumber).pollLastEntry());
    state.get(byDigest).remove(new Copy(LongValues.digest(last.getValue()), last.getKey()));
    return last.getValue();
  }

  /** The newest row, or null if there is none. */
  @Nullable R last(KeyState<?> state) {
    if (isIndexed(state)) {
      return requireNonNull(state.get(byNumber).lastEntry()).getValue();
    }
    R last = null;
    for (R row : state.get(few)) {
      last = row;
    }
    return last;
  }

  /** Whether the rows are in the maps, to which it first moves a long list. */
  private boolean isIndexed(KeyState<?> state) {
    ListState<R> list = state.get(few);
    if (list.size() > MOST_REWRITTEN) {
      long number = 0;
      for (R row : list) {
        index(state, number++, row);
      }
      list.clear();
    }
    return !state.get(byNumber).isEmpty();
  }

  private void index(KeyState<?> state, long number, R row) {
    state.get(byNumber).put(number, row);
    state.get(byDigest).put(new Copy(LongValues.digest(row), number), true);
  }

  private List<R> takeList(KeyState<?> state) {
    ListState<R> list = state.get(few);
    List<R> rows = new ArrayList<>();
    if (list.size() > 0) {
      list.forEach(rows::add);
      list.clear();
    }
    return rows;
  }
}
