/** What generated expressions call on for truth values, collections, times and zones. */
package dev.reprise.sql.runtime.values;
