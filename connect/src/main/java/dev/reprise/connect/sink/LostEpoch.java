package dev.reprise.connect.sink;

import java.io.IOException;

/** A place has answered, and lacks an epoch that it had confirmed. */
public final class LostEpoch extends IOException {
  private static final long serialVersionUID = 1;

  LostEpoch(String message) {
    super(message);
  }
}
