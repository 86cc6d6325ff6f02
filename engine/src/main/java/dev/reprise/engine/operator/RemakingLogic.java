package dev.reprise.engine.operator;

import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.values.Remaking;
import org.jspecify.annotations.Nullable;

/**
 * Handles an event again, from its row and its key's stored state, whenever one of its records has
 * to be made again. Whatever an operator changes outside its {@link EventSlot} must be undone here.
 */
public final class RemakingLogic implements KeyedLogic {
  private final KeyedLogic logic;
  private final Remaking remaking;
  private final EventSlot slot;
  private final Outbox outbox;
  private final ByteWriter movedTimers;
  private final Runnable rewind = this::rewind;

  // How things stood as the event began.
  private long wake;
  private long time;
  private long late;
  private long droppedTimers;
  private int movedBytes;

  public RemakingLogic(KeyedLogic logic, Remaking remaking, EventSlot slot, Outbox outbox) {
    ClockTimers clockTimers = logic.clockTimers();
    this.logic = logic;
    this.remaking = remaking;
    this.slot = slot;
    this.outbox = outbox;
    this.movedTimers = clockTimers == null ? new ByteWriter() : clockTimers.moved;
  }

  @Override
  public void onRecord(Rows row) {
    run(() -> logic.onRecord(row));
  }

  @Override
  public void onTimer() {
    run(logic::onTimer);
  }

  @Override
  public void onDueKey() {
    run(logic::onDueKey);
  }

  @Override
  public @Nullable ClockTimers clockTimers() {
    return logic.clockTimers();
  }

  private void run(Runnable event) {
    wake = slot.wake;
    time = outbox.time();
    late = outbox.late();
    droppedTimers = outbox.droppedTimers();
    movedBytes = movedTimers.size();
    remaking.run(event, rewind);
  }

  private void rewind() {
    slot.dropChanges();
    slot.wake = wake;
    outbox.time(time);
    outbox.resetCounts(late, droppedTimers);
    movedTimers.size(movedBytes);
  }
}
