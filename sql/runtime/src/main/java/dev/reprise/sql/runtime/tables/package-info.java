/** The connectors that a compiled script brings along, and the conversions of its formats. */
package dev.reprise.sql.runtime.tables;
