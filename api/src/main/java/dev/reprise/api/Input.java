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
   * Gives each record an event time in epoch milliseconds. A partition's watermark is its highest
   * time so far minus {@code lag}; a record at or before the watermark is late.
   */
  Flow<T> eventTime(ToLongFunction<? super T> timeMillis, Duration lag);

  /** Gives each record the time 0. Timers and windows then fire only at the end of input. */
  Flow<T> untimed();
}
