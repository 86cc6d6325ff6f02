package dev.reprise.api.internal;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * For a record that is read from CSV by position. A line at the top of a file that repeats its
 * fields' names is passed over, with any title above it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface MayHaveHeader {}
