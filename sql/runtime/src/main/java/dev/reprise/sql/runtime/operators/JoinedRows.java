package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.values.LongValues;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows that one side of a {@link RegularJoin} keeps for each key. */
sealed interface JoinedRows<R> {
  /**
   * How often a row is there, and how many rows of the other side it pairs with. Only an outer side
   * keeps the second up to date.
   */
  record Counts(int copies, long partners, long deadline) {}

  /** A list is cheaper, and does if no row is ever looked for again. */
  static <R> JoinedRows<R> of(String name, Class<R> type, boolean outer, StateTtl ttl) {
    return outer || Weights.updates(type)
        ? new Counted<>(
            StateField.map(name, type, Counts.class),
            StateField.map(name + "_long", String.class, type),
            StateField.map(name + "_long_counts", String.class, Counts.class),
            ttl)
        : new Listed<>(
            StateField.list(name, type),
            StateField.list(name + "_deadlines", Long.class),
            StateField.list(Scripted.OPTIONAL_FIELD + name + "_order", Order.class),
            ttl);
  }

  StateField<?>[] fields();

  /** Returns false for a retraction of a row that is not there. */
  boolean accepts(KeyState<?> state, R row, int weight);

  void add(KeyState<?> state, R row, int weight, long partners);

  /** Gives a row a new deadline, or returns false if it is not there. */
  boolean renew(KeyState<?> state, R row);

  void forEach(KeyState<?> state, BiConsumer<R, Counts> each);

  /** As {@link StateTtl.Sweep#remove}. */
  long expire(KeyState<?> state, long now);

  /** How a list's deadlines stand. They are sorted unless an upgrade has shortened the time. */
  record Order(long latest, boolean sorted) {}

  /** Rows in the order that they came, or that they expire. */
  record Listed<R>(
      StateField<ListState<R>> field,
      StateField<ListState<Long>> deadlines,
      StateField<ListState<Order>> order,
      StateTtl ttl)
      implements JoinedRows<R> {
    private static final Counts ONE = new Counts(1, 0, 0);

    @Override
    public StateField<?>[] fields() {
      return ttl.millis() == 0
          ? new StateField<?>[] {field}
          : new StateField<?>[] {field, deadlines, order};
    }

    @Override
    public long expire(KeyState<?> state, long now) {
      ListState<Long> due = state.get(deadlines);
      Order known = state.get(order).first();
      if (known != null && !known.sorted()) {
        sort(state, null);
      }
      for (Long first = due.first(); first != null; first = due.first()) {
        if (first > now) {
          return first;
        }
        due.removeFirst();
        state.get(field).removeFirst();
      }
      state.get(order).clear();
      return Long.MAX_VALUE;
    }

    @Override
    public boolean renew(KeyState<?> state, R row) {
      for (R each : state.get(field)) {
        if (each.equals(row)) {
          sort(state, row);
          return true;
        }
      }
      return false;
    }

    private void sort(KeyState<?> state, @Nullable R renewed) {
      List<Map.Entry<Long, R>> all = new ArrayList<>();
      Iterator<Long> due = state.get(deadlines).iterator();
      state.get(field).forEach(row -> all.add(Map.entry(due.next(), row)));
      all.replaceAll(
          it -> it.getValue().equals(renewed) ? Map.entry(ttl.deadline(), it.getValue()) : it);
      all.sort(Map.Entry.comparingByKey());
      note(state, new Order(all.getLast().getKey(), true));
      state.get(deadlines).clear();
      state.get(field).clear();
      for (Map.Entry<Long, R> each : all) {
        state.get(deadlines).add(each.getKey());
        state.get(field).add(each.getValue());
      }
    }

    private void note(KeyState<?> state, Order known) {
      state.get(order).clear();
      state.get(order).add(known);
    }

    private void addDeadline(KeyState<?> state, long deadline) {
      Order before = state.get(order).first();
      state.get(deadlines).add(deadline);
      Order after = before == null ? new Order(0, true) : before;
      for (long each : before == null ? state.get(deadlines) : List.of(deadline)) {
        after = new Order(Math.max(after.latest(), each), after.sorted() && each >= after.latest());
      }
      if (!after.equals(before)) {
        note(state, after);
      }
    }

    @Override
    public boolean accepts(KeyState<?> state, R row, int weight) {
      return true;
    }

    @Override
    public void add(KeyState<?> state, R row, int weight, long partners) {
      state.get(field).add(row);
      if (ttl.millis() > 0) {
        addDeadline(state, ttl.deadline());
      }
    }

    @Override
    public void forEach(KeyState<?> state, BiConsumer<R, Counts> each) {
      ListState<R> rows = state.get(field);
      if (rows.size() == 1) { // As on a side with a unique key. It needs no iterator.
        each.accept(Objects.requireNonNull(rows.first()), ONE);
      } else if (rows.size() > 1) {
        rows.forEach(row -> each.accept(row, ONE));
      }
    }
  }

  /**
   * Each distinct row, with its counts. One that is too long for a map's key goes by its digest.
   */
  record Counted<R>(
      StateField<MapState<R, Counts>> rows,
      StateField<MapState<String, R>> longRows,
      StateField<MapState<String, Counts>> longCounts,
      StateTtl ttl)
      implements JoinedRows<R> {
    @Override
    public StateField<?>[] fields() {
      return new StateField<?>[] {rows, longRows, longCounts};
    }

    @Override
    public boolean accepts(KeyState<?> state, R row, int weight) {
      return weight > 0
          || (LongValues.isLong(row)
              ? state.get(longCounts).containsKey(LongValues.digest(row))
              : state.get(rows).containsKey(row));
    }

    @Override
    public void add(KeyState<?> state, R row, int weight, long partners) {
      if (!LongValues.isLong(row)) {
        count(state.get(rows), row, weight, partners);
        return;
      }
      String digest = LongValues.digest(row);
      if (count(state.get(longCounts), digest, weight, partners) == 0) {
        state.get(longRows).remove(digest);
      } else if (weight > 0) {
        state.get(longRows).put(digest, row);
      }
    }

    @Override
    public long expire(KeyState<?> state, long now) {
      return Math.min(
          expire(state.get(rows), now, _ -> {}),
          expire(state.get(longCounts), now, state.get(longRows)::remove));
    }

    @Override
    public boolean renew(KeyState<?> state, R row) {
      return LongValues.isLong(row)
          ? renew(state.get(longCounts), LongValues.digest(row))
          : renew(state.get(rows), row);
    }

    private <K> boolean renew(MapState<K, Counts> counts, K key) {
      Counts known = counts.get(key);
      if (known != null) {
        counts.put(key, new Counts(known.copies(), known.partners(), ttl.deadline()));
      }
      return known != null;
    }

    private static <K> long expire(MapState<K, Counts> counts, long now, Consumer<K> removed) {
      long next = Long.MAX_VALUE;
      for (Map.Entry<K, Counts> entry : counts) {
        if (entry.getValue().deadline() > now) {
          next = Math.min(next, entry.getValue().deadline());
        } else {
          counts.remove(entry.getKey());
          removed.accept(entry.getKey());
        }
      }
      return next;
    }

    /** Returns how many copies there then are. */
    private <K> int count(MapState<K, Counts> counts, K key, int weight, long partners) {
      Counts before = counts.get(key);
      int copies = (before == null ? 0 : before.copies()) + weight;
      if (copies == 0) {
        counts.remove(key);
      } else {
        counts.put(
            key,
            new Counts(
                copies,
                partners,
                before == null || weight > 0 ? ttl.deadline() : before.deadline()));
      }
      return copies;
    }

    @Override
    public void forEach(KeyState<?> state, BiConsumer<R, Counts> each) {
      for (Map.Entry<R, Counts> entry : state.get(rows)) {
        each.accept(entry.getKey(), entry.getValue());
      }
      if (state.get(longCounts).isEmpty()) {
        return;
      }
      for (Map.Entry<String, Counts> entry : state.get(longCounts)) {
        each.accept(
            Objects.requireNonNull(state.get(longRows).get(entry.getKey())), entry.getValue());
      }
    }
  }
}
