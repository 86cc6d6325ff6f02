package dev.reprise.api;

import org.jspecify.annotations.Nullable;

/** One key's state and timer. It is valid only during the call that it was passed to. */
public interface KeyState<S> {
  /** The key's value, or null if it has none. */
  @Nullable S get();

  default S orElse(S fallback) {
    S value = get();
    return value == null ? fallback : value;
  }

  /** One of the key's lists, maps or totals, which {@link KeyedFlow#keeping} must have declared. */
  <V> V get(StateField<V> field);

  /** Replaces the key's value, and returns {@code value}. */
  S set(S value);

  /** Removes the key's value, and returns it. The timer and the fields stay. */
  @Nullable S remove();

  /**
   * Sets or moves the key's timer, which fires once the watermark has reached {@code timeMillis}.
   * At the end of input every timer fires, so a timer that always sets another must stop when
   * {@link #watermark} is {@link Long#MAX_VALUE}, or else the pipeline fails.
   */
  void wakeAt(long timeMillis);

  void cancelWake();

  /** The event time of the record or timer being handled. */
  long time();

  /**
   * The operator's watermark: a record at or before it is late. A timer sees the watermark as it
   * reaches the timer's time, or {@link Long#MAX_VALUE} if the input ended before that.
   */
  long watermark();

  /** Counts the record being handled as late, in the pipeline's status and metrics. */
  void countLate();
}
