package dev.reprise.api;

import java.time.Duration;
import java.util.function.ToLongFunction;

/** A source that has yet to say what time its records have. */
public interface Input<T> {
  /**
   * Writes each record that can't be decoded to this output, as a {@link DeadLetter} in JSON.
   * Without this, the pipeline stops at such a record.
   */
  Input<T> deadLettersTo(String output);

  /**
   * Accepts event times however far in the future they are. Without this, the pipeline stops at a
   * record that leaps far ahead of both the clock and its partition, as one with a wrong zone or
   * year does, since it would make all later records late.
   */
  Input<T> allowFutureTimes();

  /**
   * Gives each record an event time in epoch milliseconds. A record is late if it is more than
   * {@code lag} behind the highest time so far in its partition: the watermark stands one
   * millisecond before that.
   */
  Flow<T> eventTime(ToLongFunction<? super T> timeMillis, Duration lag);

  /** Gives each record the time 0. Timers and windows then fire only at the end of input. */
  Flow<T> untimed();
}
