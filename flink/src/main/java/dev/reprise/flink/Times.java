package dev.reprise.flink;

import dev.reprise.api.Flow;
import dev.reprise.api.internal.RecordTimes;

/** Brings the times of Reprise's records into line with those that Flink's would have. */
final class Times {
  private Times() {}

  /** Has {@link FlinkJob#time} follow records whose times only Reprise knows. */
  static <T> Flow<T> noted(Flow<T> records, FlinkJob job) {
    return of(records, "FlinkKafka.write on this stream").showingTimes(time -> job.time = time);
  }

  /** Gives the results of clock timers the time that the timers left in {@link FlinkJob#time}. */
  static <T> Flow<T> stamped(Flow<T> results, FlinkJob job) {
    return of(results, "a processing-time window").withTimes(() -> job.time);
  }

  /**
   * Reprise raises the watermark before the record that raises it, and Flink after. With no lag,
   * that would end a session just before the record that touches it.
   */
  static void awaitTouchingSessions(Flow<?> sessions) {
    of(sessions, "a session window").needLag();
  }

  @SuppressWarnings("unchecked") // Each flow is one.
  private static <T> RecordTimes<T> of(Flow<T> flow, String use) {
    try {
      return (RecordTimes<T>) flow;
    } catch (NoClassDefFoundError _) {
      throw NotHosted.because(use + " on release 0.7.0", "upgrade the nodes first");
    }
  }
}
