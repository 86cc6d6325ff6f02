package dev.reprise.sql.runtime.tables;

/**
 * The input is not in the form that its table declares. That is no fault of one record, so {@code
 * ignore-parse-errors} does not pass over it.
 */
final class Misdeclared extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  Misdeclared(String message) {
    super(message);
  }

  static Misdeclared encoding() {
    return new Misdeclared("the text is not UTF-8; convert the input to that encoding");
  }
}
