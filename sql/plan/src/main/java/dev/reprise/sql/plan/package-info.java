/** Reads a script in Flink's dialect, and plans each of its queries as a tree of steps. */
package dev.reprise.sql.plan;
