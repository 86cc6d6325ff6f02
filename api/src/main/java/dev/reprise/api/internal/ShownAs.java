package dev.reprise.api.internal;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Has the tools print an {@code int} or a {@code long} as the time that it counts. It is stored as
 * any other.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE_USE)
public @interface ShownAs {
  Time value();

  /** Stored schemas have these names. */
  enum Time {
    /** Days since 1970 began. */
    DATE,
    /** Milliseconds of a day. */
    TIME,
    /** Microseconds since 1970 began on a local clock. */
    TIMESTAMP,
    /** Microseconds since 1970 began in UTC. */
    TIMESTAMP_LTZ
  }
}
