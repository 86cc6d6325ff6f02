package dev.reprise.protocol;

/**
 * How much longer than usual a node waits for another that is silent or slow. Tests that inject no
 * silence give their nodes more, so that a busy machine can't inject one. A closed connection needs
 * no wait.
 */
public record Patience(long extraMillis) {
  public static final Patience USUAL = new Patience(0);

  public long millis(long usual) {
    return usual + extraMillis;
  }

  public long seconds(long usual) {
    return usual + extraMillis / 1000;
  }
}
