/**
 * The grammar. Calcite parses queries and expressions, and the statements around them are parsed
 * here.
 */
package dev.reprise.sql.plan.syntax;
