package dev.reprise.sql.runtime.functions;

import java.lang.annotation.ElementType;
import java.lang.annotation.Repeatable;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Offers a static method of a class in {@link Library} to scripts.
 *
 * <p>A NULL argument gives NULL without a call, unless its parameter is nullable. A last parameter
 * of the type {@link java.time.zone.ZoneRules} is given the script's time zone, and one of the type
 * {@link OverflowGuard} the call's. A pattern, such as a {@link Regex} or a {@link TimeFormat}, is
 * made from its text by {@code of}, only once if that is a literal. A decimal result is fitted to
 * the call's type by the caller.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@Repeatable(SqlFunction.Several.class)
public @interface SqlFunction {
  /** The name and the SQL types, such as {@code DATE_FORMAT(TIMESTAMP, STRING) STRING}. */
  String value();

  /** Holds the signatures of a method that has more than one. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.METHOD)
  @interface Several {
    SqlFunction[] value();
  }
}
