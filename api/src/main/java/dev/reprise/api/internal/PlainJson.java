package dev.reprise.api.internal;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Has the JSON of a record, and of all within it, refused unless its booleans and whole numbers are
 * spelt plainly. No object in it is taken for a wrapper. It is for an input whose {@code
 * Format.mended} has its own rules for other spellings.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface PlainJson {}
