/** The functions that a query may call, and the choice among their overloads. */
package dev.reprise.sql.plan.functions;
