package dev.reprise.engine.json;

/** A line can't be decoded. The message names the field; the source adds file and line. */
public final class BadLine extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadLine(String message) {
    super(message);
  }
}
