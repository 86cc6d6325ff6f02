package dev.reprise.engine.operator;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.engine.graph.Logic;

/**
 * What a process operator's timers see of time, and the timers that they set in turn.
 *
 * <p>Normally the watermark limits a timer that keeps setting another. Nothing does once the input
 * has ended, or if the new timer is no later than the old. Such a chain is followed to its end
 * within one event, so that one with no end fails before any of its output is committed.
 */
final class TimerChain {
  private static final int MOST_LINKS = 1_000_000;

  private final EventSlot slot;
  private boolean firing;
  private long time;
  private int links;

  TimerChain(EventSlot slot) {
    this.slot = slot;
  }

  /** Starts the event of a timer. */
  void begin(long timerTime) {
    firing = !slot.oldRules;
    time = timerTime;
    links = 0;
  }

  void end() {
    firing = false;
  }

  /** Whether a timer that was set during this event must fire in it too. */
  boolean reaches(long next) {
    return firing && next != NO_WAKE && next <= slot.latestChained(time);
  }

  /** Counts one more timer that has set another. */
  void link() {
    if (++links > MOST_LINKS) {
      throw new IllegalStateException(
          ended()
              ? "the input has ended, and this timer keeps setting another, so the pipeline would"
                  + " never finish. Set none once state.watermark() is Long.MAX_VALUE"
              : "this timer keeps setting another that is no later, so time would never move on");
    }
  }

  boolean hasLinks() {
    return links > 0;
  }

  /** How far the watermark is beyond a timer depends on the speed of reading, so none is told. */
  long watermark() {
    return !firing ? slot.watermark : ended() ? Long.MAX_VALUE : time;
  }

  /** An operator that runs its last timers passes on watermarks just short of the highest. */
  private boolean ended() {
    return slot.watermark > Logic.MAX_TIME;
  }
}
