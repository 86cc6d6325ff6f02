package dev.reprise.store;

import java.io.IOException;

/**
 * The server is throttling, failing or out of reach, so the same request may well succeed later.
 */
public final class Unavailable extends IOException {
  private static final long serialVersionUID = 1;

  public Unavailable(String message, Throwable cause) {
    super(message, cause);
  }
}
