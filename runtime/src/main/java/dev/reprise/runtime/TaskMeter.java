package dev.reprise.runtime;

import dev.reprise.effects.UserMetrics;
import dev.reprise.runtime.exchange.Handover;
import org.jspecify.annotations.Nullable;

/** Adds up how one task spends its time. The task's thread writes it, and any may read it. */
final class TaskMeter {
  enum Activity {
    BUSY,
    IDLE,
    BACK_PRESSURED
  }

  /** Rates are averages over one to two of these, if gauges are read that often. */
  static final long WINDOW_NANOS = 2_000_000_000;

  private record Totals(long at, long events, long busy, long backPressured) {}

  private final long[] nanos = new long[Activity.values().length];
  private Activity activity = Activity.IDLE;
  private long since;
  private long events;
  private long eventsElsewhere;
  private long remakesElsewhere;
  private long remakes;
  private long watermark = Long.MIN_VALUE;
  private boolean idle;
  private boolean glimpsed;
  private Totals older;
  private Totals newer;

  TaskMeter(long now) {
    since = now;
    older = newer = new Totals(now, 0, 0, 0);
  }

  /** {@code now} may have been read before the last change, which then stands. */
  @SuppressWarnings("EnumOrdinal")
  synchronized void begin(Activity next, long now) {
    long passed = Math.max(0, now - since);
    nanos[activity.ordinal()] += passed;
    activity = next;
    since += passed;
  }

  /** Has gauges go on from where they stood on the task's last node. */
  synchronized void takeOver(Handover.Tally earlier, long emittedWatermark) {
    eventsElsewhere = earlier.events();
    remakesElsewhere = earlier.remakes();
    watermark = emittedWatermark;
  }

  /** Notes that a piece of work has ended. */
  synchronized void stepped(
      long allEvents, long allRemakes, long emittedWatermark, boolean isIdle, long now) {
    begin(Activity.BUSY, now);
    events = allEvents;
    remakes = allRemakes;
    watermark = emittedWatermark;
    idle = isIdle;
    glimpsed = false;
  }

  /**
   * Notes how far a reader has seen a piece of work get. The first sight does not show that it
   * still moves, since those events may have ended long ago.
   */
  synchronized void glimpse(long allEvents, long now) {
    if (allEvents > events) {
      events = allEvents;
      if (glimpsed) {
        begin(activity, now);
      }
      glimpsed = true;
    }
  }

  /** Those on this node. */
  synchronized long events() {
    return events;
  }

  synchronized long busyNanos(long now) {
    return spent(Activity.BUSY, now);
  }

  /** A number that changes with each step, and with each wait within one. */
  synchronized long lastChange() {
    return since;
  }

  synchronized OwnTime.Totals totals(long coreNanos, long now) {
    return new OwnTime.Totals(
        now, coreNanos, spent(Activity.BUSY, now), spent(Activity.BACK_PRESSURED, now));
  }

  synchronized OperatorGauge read(
      String operator, int task, boolean behind, @Nullable String held, boolean live, long now) {
    var totals =
        new Totals(now, events, spent(Activity.BUSY, now), spent(Activity.BACK_PRESSURED, now));
    if (now - newer.at >= WINDOW_NANOS) {
      older = newer;
      newer = totals;
    }
    double window = Math.max(1, now - older.at);
    double busy = (totals.busy - older.busy) / window;
    return new OperatorGauge(
        operator,
        1,
        eventsElsewhere + events,
        (events - older.events) * 1e9 / window,
        busy,
        (totals.backPressured - older.backPressured) / window,
        busy,
        task,
        watermark,
        task,
        activity == Activity.BUSY ? Math.max(0, now - since) / 1_000_000 : 0,
        behind,
        idle,
        held,
        live,
        remakesElsewhere + remakes,
        false,
        UserMetrics.Values.NONE,
        null);
  }

  @SuppressWarnings("EnumOrdinal")
  private long spent(Activity on, long now) {
    return nanos[on.ordinal()] + (on == activity ? Math.max(0, now - since) : 0);
  }
}
