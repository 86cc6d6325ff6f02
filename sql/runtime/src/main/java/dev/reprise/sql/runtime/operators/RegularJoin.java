package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Either;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.sql.runtime.Dates;
import dev.reprise.sql.runtime.operators.DatedRows.Copies;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A join with no bound in time, which keeps every row of both sides. A row of an outer side is
 * given alone while it has no partner, and that result is retracted when one comes.
 *
 * <p>A pair has the earlier of its rows' deadlines, and is renewed when that moves.
 */
public final class RegularJoin {
  private static final Dates NEVER_EXPIRES = new Dates(0, 0, 0);

  private RegularJoin() {}

  /**
   * One side's rows.
   *
   * @param canPair false for a row that needn't be kept, such as one whose key is NULL
   * @param distinct whether no two of its rows are equal, and none is retracted
   */
  public record Input<K, I, R>(Incoming<K, I, R> rows, Predicate<R> canPair, boolean distinct) {}

  /** Either side may update. A retraction of a row that is not there is ignored. */
  public static <K, A, B, L, R, O, D> Flow<D> of(
      Input<K, A, L> lefts,
      Input<K, B, R> rights,
      String name,
      JoinRule<L, R, O> rule,
      StateTtl lifetime,
      Outgoing<O, D> results) {
    boolean dated = lefts.rows.dated() || rights.rows.dated();
    StateTtl ttl = lifetime.dated(dated);
    SideRows<L> leftRows = rows("left", lefts, rule, dated, results.dated(), ttl);
    SideRows<R> rightRows = rows("right", rights, rule.mirrored(), dated, results.dated(), ttl);
    var left = new Side<>(lefts, leftRows.current(), rightRows.current(), rule, ttl, results);
    var right =
        new Side<>(rights, rightRows.current(), leftRows.current(), rule.mirrored(), ttl, results);
    return ttl.sweeping(
        lefts
            .rows
            .records()
            .connect(rights.rows.records())
            .keeping(leftRows.fields())
            .keeping(rightRows.fields()),
        name,
        Boolean.class,
        results.type(),
        (either, state, out) -> {
          leftRows.adopt(state);
          rightRows.adopt(state);
          switch (either) {
            case Either.Left<A, B>(A record) -> left.take(record, state, out);
            case Either.Right<A, B>(B record) -> right.take(record, state, out);
          }
        },
        (state, now) -> Math.min(leftRows.expire(state, now), rightRows.expire(state, now)));
  }

  private static <R> SideRows<R> rows(
      String name,
      Input<?, ?, R> input,
      JoinRule<R, ?, ?> rule,
      boolean dated,
      boolean givesDates,
      StateTtl ttl) {
    return new SideRows<>(
        JoinedRows.of(name, rule.leftType(), isCounted(rule), ttl, dated || givesDates),
        DatedRows.of(name, rule.leftType(), ttl),
        input.rows.dated() || (dated && isCounted(rule)),
        input.rows.graceMillis(ttl));
  }

  /** Whether a left row is ever looked for again. An equal row then renews it. */
  private static boolean isCounted(JoinRule<?, ?, ?> rule) {
    return rule.leftOuter() || Weights.updates(rule.leftType());
  }

  /** One side's view of the join, in which it is the left. */
  private record Side<I, L, R, O, D>(
      Input<?, I, L> input,
      JoinedRows<L> own,
      JoinedRows<R> others,
      JoinRule<L, R, O> rule,
      StateTtl ttl,
      Outgoing<O, D> results) {
    void take(I record, KeyState<?> state, Emitter<D> out) {
      L change = input.rows.row().apply(record);
      Dates given = input.rows.dates().apply(record);
      int weight = Weights.of(change);
      L row = Weights.inserted(change);
      if (!input.canPair.test(row)) {
        if (rule.leftOuter() && (results.dated() || given == null || !given.renews())) {
          out.emit(results.record().of(rule.result().of(row, null, weight), given));
        }
        return;
      }
      long now = ttl.expires() ? StateTtl.now(state) : 0;
      Dates dates = ttl.expires() ? ttl.dates(given, now) : NEVER_EXPIRES;
      if (own instanceof DatedRows<L> rows
          && weight > 0
          && onlyRenews(rows, row, given, dates, now, state, out)) {
        return;
      }
      long deadline = weight > 0 ? dates.deadline() : own.find(state, row, dates.deadline());
      if (deadline == JoinedRows.ABSENT) {
        return;
      }
      long[] partners = {0};
      others.forEach(
          state,
          (other, counts) -> {
            if (rule.condition().test(row, other)) {
              partners[0] += counts.copies();
              pair(row, weight, dates.written(), deadline, other, counts, state, out);
            }
          });
      own.add(state, row, weight, rule.leftOuter() ? partners[0] : 0, dates, now);
      if (rule.leftOuter() && partners[0] == 0) {
        emit(rule.result().of(row, null, weight), dates.written(), deadline, out);
      }
    }

    private void pair(
        L row,
        int weight,
        long written,
        long deadline,
        R other,
        JoinedRows.Counts counts,
        KeyState<?> state,
        Emitter<D> out) {
      boolean outer = rule.rightOuter();
      long earlier = Math.min(deadline, counts.deadline());
      for (int i = 0; i < counts.copies(); i++) {
        if (outer && counts.partners() == 0) {
          emit(rule.result().of(null, other, -1), written, counts.deadline(), out);
        }
        emit(rule.result().of(row, other, weight), written, earlier, out);
        if (outer && counts.partners() + weight == 0) {
          emit(rule.result().of(null, other, 1), written, counts.deadline(), out);
        }
      }
      if (outer) {
        others.setPartners(state, other, counts.partners() + weight);
      }
    }

    private void emit(O result, long written, long deadline, Emitter<D> out) {
      Dates dates = results.dated() ? new Dates(written, deadline, 0) : null;
      out.emit(results.record().of(result, dates));
    }

    /**
     * Renews the copies that an insertion or a renewal stands for, and returns whether that is all.
     * A {@link Dates#REPEAT} that finds no copy counts as a new row.
     */
    private boolean onlyRenews(
        DatedRows<L> rows,
        L row,
        @Nullable Dates given,
        Dates dates,
        long now,
        KeyState<?> state,
        Emitter<D> out) {
      boolean all = given == null ? isCounted(rule) : given.equals(Dates.REPEAT);
      DatedRows.Held held = all || dates.renews() || input.distinct ? rows.get(state, row) : null;
      if (held == null) {
        boolean lost = dates.renews() && !all;
        if (lost && !Weights.updates(rule.resultType())) { // No retraction will miss its pairs.
          rows.add(state, row, 1, 0, dates, now);
          renewResults(row, new Copies(1, dates.former(), 0), 0, dates, state, out);
        }
        return lost;
      }
      long former = held.nearest(dates.former()).deadline();
      if (!all && !dates.renews() && former <= dates.written()) {
        return false;
      }
      List<Copies> moved =
          (all ? held.copies() : List.of(new Copies(1, former, 0)))
              .stream().filter(it -> it.deadline() != dates.deadline()).toList();
      if (!moved.isEmpty()) {
        rows.renew(state, row, moved, dates.deadline(), now);
        moved.forEach(it -> renewResults(row, it, held.partners(), dates, state, out));
      }
      return given != null;
    }

    private void renewResults(
        L row, Copies moved, long partners, Dates dates, KeyState<?> state, Emitter<D> out) {
      if (!results.dated()) {
        return;
      } else if (rule.leftOuter() && partners == 0) {
        var renewal = new Dates(dates.written(), dates.deadline(), moved.deadline());
        repeat(rule.result().of(row, null, 1), renewal, moved.count(), out);
        return;
      }
      others.forEach(
          state,
          (other, counts) -> {
            long former = Math.min(moved.deadline(), counts.deadline());
            long deadline = Math.min(dates.deadline(), counts.deadline());
            if (deadline != former && rule.condition().test(row, other)) {
              var renewal = new Dates(dates.written(), deadline, former);
              repeat(
                  rule.result().of(row, other, 1),
                  renewal,
                  (long) moved.count() * counts.copies(),
                  out);
            }
          });
    }

    private void repeat(O result, Dates renewal, long times, Emitter<D> out) {
      for (long i = 0; i < times; i++) {
        out.emit(results.record().of(result, renewal));
      }
    }
  }
}
