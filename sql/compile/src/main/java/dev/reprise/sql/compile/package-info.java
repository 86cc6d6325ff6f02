/** Compiles a planned script into an ordinary pipeline's jar. */
package dev.reprise.sql.compile;
