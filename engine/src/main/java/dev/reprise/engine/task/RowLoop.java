package dev.reprise.engine.task;

import dev.reprise.data.batch.Rows;
import dev.reprise.engine.operator.EventSlot;
import dev.reprise.engine.operator.KeyedLogic;
import dev.reprise.engine.output.Outbox;

/**
 * The loop over a batch's rows. Each operator has its own copy, which sees one kind of logic, so
 * the JIT compiles the loop, the codecs and the operator's function as one piece.
 */
final class RowLoop implements KeyedTask.RowHandler {
  private final KeyedLogic logic;
  private final EventSlot slot;
  private final Outbox outbox;

  RowLoop(KeyedLogic logic, EventSlot slot, Outbox outbox) {
    this.logic = logic;
    this.slot = slot;
    this.outbox = outbox;
  }

  @Override
  public void handle(Rows rows, int first, int count, long[] hashes) {
    for (int i = 0; i < count; i++) {
      rows.moveTo(first + i);
      outbox.time(rows.time());
      slot.open(i, rows.keys(), rows.keyOffset(), rows.keyLength(), hashes[i]);
      try {
        logic.onRecord(rows);
        slot.checkSize();
      } catch (Throwable e) {
        throw new RowFailed(e);
      }
      slot.endEvent(outbox);
    }
  }
}
