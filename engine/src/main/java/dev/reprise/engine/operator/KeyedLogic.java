package dev.reprise.engine.operator;

import dev.reprise.data.batch.Rows;
import org.jspecify.annotations.Nullable;

/** Handles the events of a keyed operator, reading and changing its task's {@link EventSlot}. */
public interface KeyedLogic {
  /** Handles the row at the cursor. */
  void onRecord(Rows row);

  /** The slot's timer has been cleared. */
  void onTimer();

  /** Visits a key out of turn, and fires those of its timers that are due, of either kind. */
  default void onDueKey() {}

  /** Null unless the operator has such timers. */
  default @Nullable ClockTimers clockTimers() {
    return null;
  }
}
