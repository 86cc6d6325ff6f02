package dev.reprise.effects;

/** Abandons a {@code Scout}'s try of an event, which no task need describe as a failure. */
public final class AnswerPending extends Error {
  private static final long serialVersionUID = 1;

  public AnswerPending() {
    super("this try of the event waits for a lookup, and will be repeated", null, false, false);
  }
}
