package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Dates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a join's side that can be renewed. Equal rows may stand for different ones of an
 * earlier operator, so each copy has its own deadline, by which a renewal finds it.
 */
record DatedRows<R>(RowMap<R, Held> rows, StateTtl ttl) implements JoinedRows<R> {
  /** Those copies of a row that have one deadline. */
  record Copies(int count, long deadline, long erasure) {}

  /** A row's copies, and how many rows of the other side it pairs with if its own is outer. */
  record Held(List<Copies> copies, long partners) {
    private static final Held NONE = new Held(List.of(), 0);

    /** Only rows that an upgrade carried over lack the exact deadline that they were sent with. */
    Copies nearest(long deadline) {
      return copies.stream()
          .min(Comparator.comparingLong(it -> Math.abs(it.deadline - deadline)))
          .orElseThrow();
    }

    /** Adds copies, or with a negative count takes them away. */
    Held plus(int count, long deadline, long erasure) {
      List<Copies> all = new ArrayList<>(copies.size() + 1);
      var merged = new Copies(count, deadline, erasure);
      for (Copies each : copies) {
        if (each.deadline == deadline) {
          merged = new Copies(each.count + count, deadline, Math.max(each.erasure, erasure));
        } else {
          all.add(each);
        }
      }
      if (merged.count > 0) {
        all.add(merged);
      }
      return new Held(all, partners);
    }

    @Nullable Held unlessEmpty() {
      return copies.isEmpty() ? null : this;
    }
  }

  static <R> DatedRows<R> of(String name, Class<R> type, StateTtl ttl) {
    return new DatedRows<>(
        RowMap.of(Scripted.OPTIONAL_FIELD + name + "_dated", type, Held.class), ttl);
  }

  @Override
  public StateField<?>[] fields() {
    return rows.fields();
  }

  /** Adds these rows, each with a deadline that is later by so much. */
  void copyFrom(JoinedRows<R> plain, long graceMillis, KeyState<?> state) {
    plain.forEach(
        state,
        (row, old) -> {
          long deadline = old.deadline() + graceMillis;
          rows.update(
              state,
              row,
              held ->
                  new Held(held == null ? List.of() : held.copies, old.partners())
                      .plus(old.copies(), deadline, deadline + ttl.step()));
        });
  }

  /** Adds each copy to those rows, where it is due when it would be erased here. */
  void copyTo(JoinedRows<R> plain, KeyState<?> state) {
    rows.forEach(
        state,
        (row, held) ->
            held.copies.stream()
                .sorted(Comparator.comparingLong(Copies::erasure))
                .flatMap(it -> Collections.nCopies(it.count, new Dates(0, it.erasure, 0)).stream())
                .forEach(dates -> plain.add(state, row, 1, held.partners, dates, 0)));
  }

  @Nullable Held get(KeyState<?> state, R row) {
    return rows.get(state, row);
  }

  /** Gives these copies of a row a new deadline. */
  void renew(KeyState<?> state, R row, List<Copies> renewed, long deadline, long now) {
    rows.update(
        state,
        row,
        held -> {
          Held after = held == null ? Held.NONE : held;
          int count = 0;
          for (Copies each : renewed) {
            after = after.plus(-each.count, each.deadline, 0);
            count += each.count;
          }
          return after.plus(count, deadline, ttl.erasure(deadline, now));
        });
  }

  @Override
  public boolean isEmpty(KeyState<?> state) {
    return rows.isEmpty(state);
  }

  @Override
  public long find(KeyState<?> state, R row, long deadline) {
    Held held = rows.get(state, row);
    return held == null ? ABSENT : held.nearest(deadline).deadline;
  }

  @Override
  public void add(KeyState<?> state, R row, int weight, long partners, Dates dates, long now) {
    rows.update(
        state,
        row,
        held -> {
          var before = new Held(held == null ? List.of() : held.copies, partners);
          if (weight < 0) {
            return before.plus(-1, before.nearest(dates.deadline()).deadline, 0).unlessEmpty();
          }
          long earliest = held == null ? Long.MAX_VALUE : before.nearest(0).deadline;
          return (earliest <= dates.written() ? before.plus(-1, earliest, 0) : before)
              .plus(1, dates.deadline(), ttl.erasure(dates.deadline(), now));
        });
  }

  @Override
  public void setPartners(KeyState<?> state, R row, long partners) {
    rows.update(state, row, held -> held == null ? null : new Held(held.copies, partners));
  }

  @Override
  public void forEach(KeyState<?> state, BiConsumer<R, Counts> each) {
    rows.forEach(
        state,
        (row, held) -> {
          for (Copies copies : held.copies) {
            each.accept(row, new Counts(copies.count, held.partners, copies.deadline));
          }
        });
  }

  @Override
  public long expire(KeyState<?> state, long now) {
    long[] next = {Long.MAX_VALUE};
    rows.forEach(
        state,
        (row, held) -> {
          List<Copies> left = held.copies.stream().filter(it -> it.erasure > now).toList();
          left.forEach(it -> next[0] = Math.min(next[0], it.erasure));
          if (left.size() < held.copies.size()) {
            rows.update(state, row, _ -> new Held(left, held.partners).unlessEmpty());
          }
        });
    return next[0];
  }
}
