package dev.reprise.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Chooses the name in JSON of a record component, an enum constant, or a case of a sealed
 * interface. Without it, a component {@code hopsLeft} is written {@code hops_left} and read from
 * either spelling, and constants and cases go by their Java names.
 *
 * <p>Stored data is matched by this name too, so giving something its old JSON name lets you rename
 * it in Java without losing state.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.TYPE})
public @interface JsonName {
  String value();
}
