package dev.reprise.engine.task;

import dev.reprise.engine.bytes.ByteReader;

/** Handles the events of a keyed operator, reading and changing its task's {@link Slot}. */
interface KeyedLogic {
  void onRecord(ByteReader record);

  /** The slot's timer has been cleared. */
  void onTimer();
}
