package dev.reprise.api.internal;

/** What the {@code KeyState} of an operator with fields knows of its pipeline's stops. */
public interface Stops {
  /** How far a clock that leaves them out is behind {@link System#currentTimeMillis}. */
  long stoppedMillis();
}
