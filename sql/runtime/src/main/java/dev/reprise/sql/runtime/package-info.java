/**
 * What a compiled SQL script runs on. It depends on the API alone, and each script's jar holds its
 * own copy, so a new release can't change a running plan.
 */
package dev.reprise.sql.runtime;
