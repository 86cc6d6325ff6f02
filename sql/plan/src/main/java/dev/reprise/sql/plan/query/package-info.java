/** Has Calcite validate a query, and turns Calcite's plan into steps. */
package dev.reprise.sql.plan.query;
