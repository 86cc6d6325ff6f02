package dev.reprise.api;

import org.jspecify.annotations.Nullable;

/**
 * Any number of timers of one key, each with an id. They call the operator's timer function in
 * order of time, and of their ids' encoded bytes within one time. It is valid only during the call
 * that it was got in.
 */
public interface TimerState<I> {
  /**
   * Sets or moves a timer, which fires once the watermark, or the clock, has reached {@code
   * timeMillis}.
   */
  void set(I id, long timeMillis);

  /** Returns whether the timer was set. */
  boolean cancel(I id);

  /** When a timer will fire, or null if it is not set. */
  @Nullable Long timeOf(I id);

  /** The id of the timer being handled, or null if the event is not one of these timers. */
  @Nullable I firing();

  long size();

  /** Cancels them all. */
  void clear();
}
