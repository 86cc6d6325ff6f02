package dev.reprise.data.bytes;

/** Stored or received bytes are not what their format allows. */
public final class Malformed extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Malformed(String message) {
    super(message);
  }
}
