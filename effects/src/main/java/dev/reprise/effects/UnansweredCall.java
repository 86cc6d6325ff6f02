package dev.reprise.effects;

/**
 * Replayed code asked for something that production's event did not. It is an error so that the
 * pipeline's own handling of failures does not take it for an answer.
 */
public final class UnansweredCall extends Error {
  private static final long serialVersionUID = 1;

  private final String replay;
  private final String production;

  UnansweredCall(String replay, String production) {
    super(
        "the code %s, where production %s; a test can supply answers"
            .formatted(replay, production));
    this.replay = replay;
    this.production = production;
  }

  public String replay() {
    return replay;
  }

  public String production() {
    return production;
  }
}
