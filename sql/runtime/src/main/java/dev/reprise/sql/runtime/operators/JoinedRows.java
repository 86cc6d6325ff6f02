package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Dates;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** The rows that one side of a {@link RegularJoin} keeps for each key. */
sealed interface JoinedRows<R> permits JoinedRows.Listed, JoinedRows.Counted, DatedRows {
  long ABSENT = -1;

  /**
   * How often a row is there, and how many rows of the other side it pairs with. Only an outer side
   * keeps the second up to date.
   */
  record Counts(int copies, long partners, long deadline) {}

  /**
   * A list is cheaper, and does if no row is ever looked for again.
   *
   * @param showsDeadlines whether {@link #forEach} must give each row's deadline
   */
  static <R> JoinedRows<R> of(
      String name, Class<R> type, boolean counted, StateTtl ttl, boolean showsDeadlines) {
    return counted
        ? new Counted<>(RowMap.of(name, type, Counts.class))
        : new Listed<>(
            StateField.list(name, type),
            StateField.list(name + "_deadlines", Long.class),
            StateField.list(Scripted.OPTIONAL_FIELD + name + "_order", Order.class),
            ttl.expires(),
            showsDeadlines);
  }

  StateField<?>[] fields();

  boolean isEmpty(KeyState<?> state);

  /** The deadline of the copy that a retraction with this one takes, or {@link #ABSENT}. */
  long find(KeyState<?> state, R row, long deadline);

  /** Adds a copy of a row, or takes away one that {@link #find} has found. */
  void add(KeyState<?> state, R row, int weight, long partners, Dates dates, long now);

  void setPartners(KeyState<?> state, R row, long partners);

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
      boolean expires,
      boolean showsDeadlines)
      implements JoinedRows<R> {
    private static final Counts ONE = new Counts(1, 0, 0);

    @Override
    public StateField<?>[] fields() {
      return expires ? new StateField<?>[] {field, deadlines, order} : new StateField<?>[] {field};
    }

    @Override
    public boolean isEmpty(KeyState<?> state) {
      return state.get(field).size() == 0;
    }

    @Override
    public long expire(KeyState<?> state, long now) {
      ListState<Long> due = state.get(deadlines);
      Order known = state.get(order).first();
      if (known != null && !known.sorted()) {
        sort(state);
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

    private void sort(KeyState<?> state) {
      List<Map.Entry<Long, R>> all = new ArrayList<>();
      Iterator<Long> due = state.get(deadlines).iterator();
      state.get(field).forEach(row -> all.add(Map.entry(due.next(), row)));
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
    public long find(KeyState<?> state, R row, long deadline) {
      throw new UnsupportedOperationException("a listed row is never retracted");
    }

    @Override
    public void add(KeyState<?> state, R row, int weight, long partners, Dates dates, long now) {
      state.get(field).add(row);
      if (expires) {
        addDeadline(state, dates.deadline());
      }
    }

    @Override
    public void setPartners(KeyState<?> state, R row, long partners) {
      throw new UnsupportedOperationException("an outer side is never listed");
    }

    @Override
    public void forEach(KeyState<?> state, BiConsumer<R, Counts> each) {
      ListState<R> rows = state.get(field);
      if (showsDeadlines) {
        Iterator<Long> due = state.get(deadlines).iterator();
        rows.forEach(row -> each.accept(row, new Counts(1, 0, due.next())));
      } else if (rows.size() == 1) { // As on a side with a unique key. It needs no iterator.
        each.accept(Objects.requireNonNull(rows.first()), ONE);
      } else if (rows.size() > 1) {
        rows.forEach(row -> each.accept(row, ONE));
      }
    }
  }

  /** Each distinct row, with its counts. Its copies have the deadline of the last to come. */
  record Counted<R>(RowMap<R, Counts> rows) implements JoinedRows<R> {
    @Override
    public StateField<?>[] fields() {
      return rows.fields();
    }

    @Override
    public boolean isEmpty(KeyState<?> state) {
      return rows.isEmpty(state);
    }

    @Override
    public long find(KeyState<?> state, R row, long deadline) {
      Counts counts = rows.get(state, row);
      return counts == null ? ABSENT : counts.deadline;
    }

    @Override
    public void add(KeyState<?> state, R row, int weight, long partners, Dates dates, long now) {
      rows.update(
          state,
          row,
          before -> {
            int copies = (before == null ? 0 : before.copies) + weight;
            long deadline = before == null || weight > 0 ? dates.deadline() : before.deadline;
            return copies == 0 ? null : new Counts(copies, partners, deadline);
          });
    }

    @Override
    public void setPartners(KeyState<?> state, R row, long partners) {
      rows.update(
          state, row, it -> it == null ? null : new Counts(it.copies, partners, it.deadline));
    }

    @Override
    public long expire(KeyState<?> state, long now) {
      long[] next = {Long.MAX_VALUE};
      rows.forEach(
          state,
          (row, counts) -> {
            if (counts.deadline > now) {
              next[0] = Math.min(next[0], counts.deadline);
            } else {
              rows.remove(state, row);
            }
          });
      return next[0];
    }

    @Override
    public void forEach(KeyState<?> state, BiConsumer<R, Counts> each) {
      rows.forEach(state, each);
    }
  }
}
