package dev.reprise.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Suppresses what {@code reprise check} and {@code submit} find in a class, in a method and its
 * lambdas, or in the uses of a field. It changes nothing else: a replay that differs still
 * diverges.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target({ElementType.TYPE, ElementType.CONSTRUCTOR, ElementType.METHOD, ElementType.FIELD})
public @interface Replayable {
  /** Why it can't change an output or any state. */
  String value();
}
