package dev.reprise.sql.plan.syntax;

import org.jspecify.annotations.Nullable;

/** A script is wrong, or asks for something that is not supported. */
public final class SqlRefused extends IllegalArgumentException {
  private final Place place;
  private final String reason;

  public SqlRefused(Place place, String reason) {
    this(place, reason, null);
  }

  public SqlRefused(Place place, String reason, @Nullable Throwable cause) {
    super(place.line() > 0 ? place + ": " + reason : reason, cause);
    this.place = place;
    this.reason = reason;
  }

  public static SqlRefused unsupported(Place place, String what) {
    return new SqlRefused(place, what + " is not supported");
  }

  public Place place() {
    return place;
  }

  public String reason() {
    return reason;
  }
}
