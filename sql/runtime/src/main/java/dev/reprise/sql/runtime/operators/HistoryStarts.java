package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Weighted;
import org.jspecify.annotations.Nullable;

/**
 * Tells a keyed output which row a key of a folder had before the script's start. Only the key's
 * earliest change shows that, and it may lie in a file that is read later.
 */
public enum HistoryStarts {
  /** Every output knows what to do if no change shows it. */
  AT_ONCE,
  /** An output would stop to ask, so the folder's other files are read first. */
  AT_THE_END,
  /** An output would stop to ask, and the folder has no end. */
  AFTER_A_WHILE;

  private static final long WHILE_MILLIS = 60_000;

  static final StateField<TimerState<Boolean>> TIMER =
      StateField.clockTimers(Scripted.OPTIONAL_FIELD + "start", Boolean.class);

  /**
   * Follows the results of a change that is its key's earliest so far.
   *
   * @param row the key's, or null if it is deleted
   */
  <R extends Weighted<R>> void note(
      boolean replacesUnknown, @Nullable R row, KeyState<?> state, Emitter<R> out) {
    state.get(TIMER).clear();
    if (!replacesUnknown || row == null) {
      return;
    }
    switch (this) {
      case AT_ONCE -> out.emit(row.withWeight(Weighted.UNSEEN_REPLACED));
      case AT_THE_END -> state.get(TIMER).set(true, Scripted.UNSETTLED);
      case AFTER_A_WHILE -> state.get(TIMER).set(true, System.currentTimeMillis() + WHILE_MILLIS);
    }
  }
}
