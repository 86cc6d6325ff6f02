/** Writes the Java source of a script's records and expressions. */
package dev.reprise.sql.compile.code;
