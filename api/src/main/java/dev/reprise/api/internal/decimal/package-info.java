/** Not for pipelines. */
@org.jspecify.annotations.NullMarked
package dev.reprise.api.internal.decimal;
