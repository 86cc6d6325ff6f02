package dev.reprise.store;

import java.io.IOException;

/** Stored bytes are not what was written. Trying again will not help. */
public final class Damaged extends IOException {
  private static final long serialVersionUID = 1;

  public Damaged(String message) {
    super(message);
  }

  public Damaged(String message, Throwable cause) {
    super(message, cause);
  }
}
