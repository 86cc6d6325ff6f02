package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.KeyAlarm;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Dates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs an operator in which all of a key's state expires together, once its value has not been set
 * or renewed for a lifetime. Each of the key's results has the key's deadline.
 */
final class ExpiringKeys<K, I, T, S, O, D> {
  /** The deadline that a key's results were given, and when its state goes. */
  record Term(long deadline, long erasure) {}

  private static final StateField<ListState<Term>> TERM =
      StateField.list(Scripted.OPTIONAL_FIELD + "term", Term.class);

  private final Incoming<K, I, T> input;
  private final Outgoing<O, D> output;
  private final KeyedFlow.OnRecord<T, S, O> onRow;
  private StateTtl ttl;
  private KeyedFlow<K, I> records;
  private List<? extends StateField<?>> fields = List.of();
  private BiPredicate<T, KeyState<S>> holds = (_, _) -> true;
  private KeyedFlow.OnRecord<T, S, O> results = (_, _, _) -> {};
  private @Nullable BiConsumer<T, KeyState<S>> restore;
  private KeyedFlow.@Nullable OnTimer<K, S, O> onTimer;
  private @Nullable RowDeadlines deadlines;

  ExpiringKeys(
      Incoming<K, I, T> input,
      Outgoing<O, D> output,
      StateTtl ttl,
      KeyedFlow.OnRecord<T, S, O> onRow) {
    this.input = input;
    this.output = output;
    this.ttl = ttl.dated(input.dated() || output.dated());
    this.onRow = onRow;
    this.records = input.records();
  }

  /** Gives the lists and maps that expire with the value. */
  ExpiringKeys<K, I, T, S, O, D> keeping(List<? extends StateField<?>> expiring) {
    fields = expiring;
    records = records.keeping(expiring.toArray(StateField<?>[]::new));
    return this;
  }

  /** Has a renewal count only if its row is one that the key keeps. */
  ExpiringKeys<K, I, T, S, O, D> renewedIf(BiPredicate<T, KeyState<S>> kept) {
    holds = kept;
    return this;
  }

  /** Gives what emits all of a key's results as insertions. It gets any of the key's rows. */
  ExpiringKeys<K, I, T, S, O, D> showing(KeyedFlow.OnRecord<T, S, O> all) {
    results = all;
    return this;
  }

  /**
   * Gives what brings a key back if a renewal finds none. Otherwise that renewal is ignored, unless
   * it is a {@link Dates#REPEAT}, which then counts as a new row.
   */
  ExpiringKeys<K, I, T, S, O, D> restoring(@Nullable BiConsumer<T, KeyState<S>> fromOneRow) {
    restore = fromOneRow;
    return this;
  }

  /**
   * Has the dates noted of each row that comes with some. Their field must expire with the value.
   */
  ExpiringKeys<K, I, T, S, O, D> noting(RowDeadlines ofRows) {
    deadlines = ofRows;
    return this;
  }

  /** Adds a timer of event time, which does not expire. */
  ExpiringKeys<K, I, T, S, O, D> onTimer(KeyedFlow.OnTimer<K, S, O> function) {
    onTimer = function;
    ttl = ttl.withoutAlarms();
    return this;
  }

  @SuppressWarnings("unchecked") // With no lifetime nothing has dates, so records are rows.
  Flow<D> process(String name, Class<S> stateType) {
    if (ttl.expires()) {
      return records
          .keeping(StateTtl.TIMER, TERM)
          .process(name, stateType, output.type(), this::take, this::wake);
    }
    var rows = (KeyedFlow<K, T>) records;
    var type = (Class<O>) output.type();
    return (Flow<D>)
        (onTimer == null
            ? rows.process(name, stateType, type, onRow)
            : rows.process(name, stateType, type, onRow, onTimer));
  }

  @SuppressWarnings("ReferenceEquality") // Setting an equal value renews it too.
  private void take(I record, KeyState<S> state, Emitter<D> out) {
    T row = input.row().apply(record);
    long now = StateTtl.now(state);
    Dates given = input.dates().apply(record);
    Dates dates = ttl.dates(given, now);
    S before = state.get();
    Term held = term(state);
    if (held != null && !ttl.byAlarms() && StateTtl.alarm(state) != KeyAlarm.NEVER) {
      keepTerm(held, state); // It has had an upgrade, and may now need its wake time.
    }
    if (held != null && input.dated() && !dates.renews() && held.deadline <= dates.written()) {
      erase(state);
      before = null;
      held = null;
    } else if (before == null && dates.renews() && restore != null) {
      held = new Term(dates.former(), 0);
    }
    var change = new Change(held, next(held, dates, now), dates.written(), out);
    if (deadlines != null && given != null && !given.equals(Dates.REPEAT)) {
      deadlines.note(row, given, state);
    }
    boolean renewed = false;
    if (!dates.renews()) {
      onRow.handle(row, state, change);
    } else if (before != null) {
      renewed = !change.next.equals(held) && holds.test(row, state);
    } else if (restore != null) {
      restore.accept(row, state);
    } else if (Dates.REPEAT.equals(given)) {
      onRow.handle(row, state, change);
    }
    if (renewed || state.get() != before) {
      change.keep(state);
      change.renewTheRest(row, state);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Setting an equal value renews it too.
  private void wake(K key, KeyState<S> state, Emitter<D> out) {
    long now = StateTtl.now(state);
    if (StateTtl.alarm(state) != KeyAlarm.NEVER) { // It is ringing, and is never early.
      erase(state);
      return;
    }
    if (onTimer != null && state.get(StateTtl.TIMER).firing() == null) {
      Term held = term(state);
      var change = new Change(held, next(held, ttl.dates(null, now), now), now, out);
      S before = state.get();
      onTimer.handle(key, state, change);
      if (state.get() != before) {
        change.keep(state);
      }
      return;
    }
    Term held = state.get(TERM).first();
    if (held == null) { // Only the timer had its time, which was set before any stop was left out.
      held = carried(Math.min(System.currentTimeMillis(), ttl.deadline(now)));
      state.get(TERM).add(held);
    }
    if (held.erasure > StateTtl.dueUpTo(state)) {
      ttl.wakeAt(state, held.erasure);
    } else {
      erase(state);
    }
  }

  /**
   * A key stores no term if its alarm tells all of it. Up to release 0.6.0, it had only its timer.
   */
  private @Nullable Term term(KeyState<S> state) {
    if (state.get() == null) {
      return null;
    }
    Term stored = state.get(TERM).first();
    if (stored != null) {
      return stored;
    }
    long alarm = StateTtl.alarm(state);
    if (alarm != KeyAlarm.NEVER) {
      return new Term(alarm, alarm);
    }
    Long due = state.get(StateTtl.TIMER).timeOf(true);
    return due == null ? null : carried(due);
  }

  private Term carried(long timerMillis) {
    long deadline = timerMillis + input.graceMillis(ttl);
    return new Term(deadline, input.dated() ? deadline + ttl.step() : deadline);
  }

  /** The key's term if this row writes it. */
  private Term next(@Nullable Term held, Dates dates, long now) {
    long deadline = Math.max(dates.deadline(), dates.renews() ? 0 : ttl.deadline(dates.written()));
    long erasure = input.dated() ? ttl.erasure(deadline, now) : deadline;
    // A term that is far ahead is from before an upgrade shortened the lifetime.
    return held == null || held.erasure > erasure + ttl.step()
        ? new Term(deadline, erasure)
        : new Term(Math.max(deadline, held.deadline), Math.max(erasure, held.erasure));
  }

  private void erase(KeyState<S> state) {
    state.remove();
    forgetTerm(state);
    for (StateField<?> field : fields) {
      if (state.get(field) instanceof ListState<?> list) {
        list.clear();
      } else {
        ((MapState<?, ?>) state.get(field)).clear();
      }
    }
  }

  private void keepTerm(Term term, KeyState<S> state) {
    state.get(TERM).clear();
    if (!ttl.byAlarms() || term.deadline != term.erasure) {
      state.get(TERM).add(term);
    }
    ttl.wakeAt(state, term.erasure);
  }

  private static void forgetTerm(KeyState<?> state) {
    state.get(TERM).clear();
    StateTtl.cancelWake(state);
  }

  /** Dates the results of one event. A retraction has the deadline that its row was given. */
  private final class Change implements Emitter<O> {
    final @Nullable Term held;
    final Term next;
    private final long written;
    private final Emitter<D> out;

    /** How often each result was inserted, if the others will need a renewal. */
    private final @Nullable Map<O, Integer> inserted;

    Change(@Nullable Term held, Term next, long written, Emitter<D> out) {
      this.held = held;
      this.next = next;
      this.written = written;
      this.out = out;
      boolean moves = output.dated() && held != null && held.deadline != next.deadline;
      inserted = moves ? new HashMap<>() : null;
    }

    @Override
    public void emit(O result) {
      Dates dates = null;
      if (output.dated()) {
        boolean retracts = Weights.of(result) < 0;
        dates = new Dates(written, retracts && held != null ? held.deadline : next.deadline, 0);
        if (inserted != null && !retracts) {
          inserted.merge(result, 1, Integer::sum);
        }
      }
      out.emit(output.record().of(result, dates));
    }

    void keep(KeyState<S> state) {
      if (state.get() == null) {
        forgetTerm(state);
      } else if (!next.equals(held)) {
        keepTerm(next, state);
      }
    }

    void renewTheRest(T row, KeyState<S> state) {
      Map<O, Integer> fresh = inserted;
      if (fresh == null || held == null || state.get() == null) {
        return;
      }
      var renewal = new Dates(written, next.deadline, held.deadline);
      results.handle(
          row,
          state,
          result -> {
            if (fresh.merge(result, -1, Integer::sum) < 0) {
              out.emit(output.record().of(result, renewal));
            }
          });
    }
  }
}
