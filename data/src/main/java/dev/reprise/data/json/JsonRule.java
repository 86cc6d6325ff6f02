package dev.reprise.data.json;

/**
 * Those of a task's rules that change how JSON is read. {@code Rule} lists and explains them all.
 */
public enum JsonRule {
  FOREIGN_FIELDS(3),
  DECODING(4);

  /** A version that has every one. */
  static final int ALL = Integer.MAX_VALUE;

  /** The first version of the rules that has it. */
  public final int since;

  JsonRule(int since) {
    this.since = since;
  }

  boolean isIn(int rules) {
    return rules >= since;
  }
}
