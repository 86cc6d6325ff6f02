package dev.reprise.engine.operator;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.data.record.Rule;

/**
 * What a process operator's timers see of time, and the timers that they set in turn.
 *
 * <p>Normally the watermark limits a timer that keeps setting another. Nothing does once the input
 * has ended, or if the new timer is no later than the old. Such a chain is followed to its end
 * within one event, so that one with no end fails before any of its output is committed.
 */
final class TimerChain {
  private static final int MOST_LINKS = 1_000_000;

  /** Each timer or record that a key already has may start a series of its own. */
  private static final int LINKS_A_SERIES = 100;

  private final EventSlot slot;
  private final int linksASeries;
  private boolean firing;
  private long time;
  private long links;
  private long mostLinks;

  TimerChain(EventSlot slot) {
    this.slot = slot;
    this.linksASeries = slot.follows(Rule.TIMER_LIMIT) ? LINKS_A_SERIES : 0;
  }

  /** Starts the event of a timer, whose key has so many timers in sets and records that wait. */
  void begin(long timerTime, long series) {
    mostLinks = MOST_LINKS + series * linksASeries;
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
    if (++links > mostLinks) {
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

  private boolean ended() {
    return slot.isPastTheEnd(time);
  }
}
