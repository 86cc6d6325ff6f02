package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Dates;
import dev.reprise.sql.runtime.values.LongValues;
import java.util.List;

/**
 * When each of a key's live rows expires where it came from. No retraction comes for it after that,
 * so it may have been deleted, and must not be shown again.
 *
 * @param dated whether the rows come with dates. Otherwise nothing is kept
 */
record RowDeadlines(StateTtl ttl, boolean dated) {
  /** Its component is called {@link Scripted#FINGERPRINT_FIELD}. */
  record Fingerprint(long reprise_row) {}

  record Copies(int count, long deadline) {}

  private static final StateField<MapState<Fingerprint, Copies>> FIELD =
      StateField.map(Scripted.OPTIONAL_FIELD + "deadlines", Fingerprint.class, Copies.class);

  List<StateField<?>> fields() {
    return dated ? List.of(FIELD) : List.of();
  }

  /** Takes the dates of an insertion, a renewal or a retraction. */
  void note(Object change, Dates dates, KeyState<?> state) {
    Fingerprint row = fingerprint(change);
    if (Weights.of(change) < 0) {
      forget(row, state);
      return;
    }
    Copies held = state.get(FIELD).get(row);
    // A row that comes when it is due may yet have to be shown, if others have overtaken it.
    long now = StateTtl.now(state);
    long deadline = dates.deadline() > now ? dates.deadline() : now + ttl.step();
    state
        .get(FIELD)
        .put(
            row,
            held == null
                ? new Copies(1, deadline)
                : new Copies(
                    held.count + (dates.renews() ? 0 : 1), Math.max(deadline, held.deadline)));
  }

  /** Forgets a copy of the row if its deadline has passed, and returns whether it has. */
  boolean lapses(Object row, KeyState<?> state) {
    Copies held = dated ? state.get(FIELD).get(fingerprint(row)) : null;
    if (held == null || held.deadline > StateTtl.now(state)) {
      return false;
    }
    forget(fingerprint(row), state);
    return true;
  }

  private static void forget(Fingerprint row, KeyState<?> state) {
    Copies held = state.get(FIELD).get(row);
    if (held != null && held.count > 1) {
      state.get(FIELD).put(row, new Copies(held.count - 1, held.deadline));
    } else if (held != null) {
      state.get(FIELD).remove(row);
    }
  }

  private static Fingerprint fingerprint(Object change) {
    return new Fingerprint(LongValues.fingerprint(Weights.inserted(change)));
  }
}
