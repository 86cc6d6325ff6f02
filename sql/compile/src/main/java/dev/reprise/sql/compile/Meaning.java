package dev.reprise.sql.compile;

/**
 * What must stay the same through an upgrade, in terms of {@link Meanings}.
 *
 * @param whole as release 0.5.0 stored it, with every filter
 * @param needed without the filters on rows that are never retracted
 * @param exact likewise, with all that releases up to 0.7.0 overlooked
 */
record Meaning(String whole, String needed, String exact) {
  static final Meaning NONE = of("");

  static Meaning of(String text) {
    return new Meaning(text, text, text);
  }

  Meaning and(Meaning more) {
    return new Meaning(whole + more.whole, needed + more.needed, exact + more.exact);
  }

  Meaning and(String more) {
    return and(of(more));
  }
}
