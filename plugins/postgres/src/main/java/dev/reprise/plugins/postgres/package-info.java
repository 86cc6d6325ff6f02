/** PostgreSQL's tables as outputs, in lookups, and as streams of changes. */
package dev.reprise.plugins.postgres;
