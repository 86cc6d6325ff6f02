package dev.reprise.api.internal;

/**
 * A key's one timer on the clock that leaves out {@link Stops}. It takes far less room than a clock
 * timer, and calls the same function, which must then emit nothing. Only a script has it, in an
 * operator that declares clock timers and sets no timer of event time.
 *
 * <p>A key loses its alarm when it holds no state, and when it sets a clock timer.
 */
public interface KeyAlarm {
  /** The time of an alarm that is not set. */
  long NEVER = Long.MAX_VALUE;

  /** An alarm stays set while it rings. */
  long alarmMillis();

  void setAlarm(long timeMillis);
}
