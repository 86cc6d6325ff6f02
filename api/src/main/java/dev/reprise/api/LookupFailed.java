package dev.reprise.api;

/** No try of a {@link Lookup} gave an answer. A replay throws it again, with the same message. */
public final class LookupFailed extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean timedOut;

  public LookupFailed(String message, boolean timedOut) {
    super(message);
    this.timedOut = timedOut;
  }

  /** Whether the last try ran out of time, rather than threw. */
  public boolean timedOut() {
    return timedOut;
  }
}
