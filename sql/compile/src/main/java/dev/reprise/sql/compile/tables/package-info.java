/** Translates Flink's connectors and formats into a pipeline's inputs and outputs. */
package dev.reprise.sql.compile.tables;
