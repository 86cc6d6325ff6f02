package dev.reprise.runtime.exchange;

import dev.reprise.engine.task.RelayingSteps;

/** How the own sender of a task of one of the {@link RelayingSteps} stands. */
public final class Relay {
  private final int channel;
  private boolean spoken;
  private boolean idle;
  private boolean ended;
  private long last = Long.MIN_VALUE;

  public Relay(int channel) {
    this.channel = channel;
  }

  /** Notes a batch that the task is about to handle, and returns whether that shows it awake. */
  public boolean wakesWith(Inbox.Arrival arrival) {
    long said = arrival.batch().watermark();
    boolean wakes =
        arrival.channel() == channel
            && (arrival.batch().length() > 0 || (!Idleness.is(said) && said != Long.MAX_VALUE));
    spoken |= wakes;
    idle &= !wakes;
    return wakes;
  }

  /** Notes a batch all of whose results are in the outbox. */
  public void handled(Inbox.Arrival arrival) {
    if (arrival.channel() == channel) {
      long said = arrival.batch().watermark();
      spoken = true;
      ended |= said == Long.MAX_VALUE;
      idle = !ended && Idleness.is(said);
      last = ended || idle ? last : Math.max(last, said);
    }
  }

  /** Consumers take a task's first word for whether it has input, so until this it says nothing. */
  public boolean hasSpoken() {
    return spoken;
  }

  /** The watermark to pass on, where the task's own is {@code emitted}. */
  public long watermark(long emitted) {
    return ended ? Long.MAX_VALUE : idle ? last : Math.max(last, emitted);
  }

  /** The sender's highest, short of the end. */
  public long lastWatermark() {
    return last;
  }

  public long idleness() {
    return idle ? Batch.IDLE : Idleness.AWAKE;
  }
}
