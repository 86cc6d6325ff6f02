package dev.reprise.api.internal;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Has a record written in Avro as if it had been generated from this schema, which has the same
 * fields.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface WrittenWithSchema {
  String value();

  /**
   * Whether the fields are some of a table's columns. No record in the input is then taken for a
   * wrapper, and a time is also read from a plain count of days or milliseconds, or from a
   * timestamp of the other kind.
   */
  boolean ofTable() default false;
}
