/** Flink's types and its rules for deriving them, in Calcite's terms. */
package dev.reprise.sql.plan.types;
