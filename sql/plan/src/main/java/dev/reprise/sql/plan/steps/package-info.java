/** The plan of a query, and the rewriting of it. */
package dev.reprise.sql.plan.steps;
