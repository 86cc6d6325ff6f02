/** Translates the steps that keep state: aggregates, windows, ranks and joins. */
package dev.reprise.sql.compile.stateful;
