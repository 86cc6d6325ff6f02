/** What a script declares: tables, their options, and settings. */
package dev.reprise.sql.plan.catalog;
