package dev.reprise.store;

import java.nio.file.AccessDeniedException;
import java.util.Objects;
import java.util.stream.Stream;

/** A node refused a call because the caller's token lacks a role, or has been revoked. */
public final class NotPermitted extends AccessDeniedException {
  private static final long serialVersionUID = 1;

  public NotPermitted(String reason) {
    super(null, null, reason);
  }

  /** Whether the failure is such a refusal, or came of one. */
  public static boolean caused(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(NotPermitted.class::isInstance);
  }
}
