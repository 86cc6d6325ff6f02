/** An output's records as the rows of a table: their columns, keys and typed values. */
package dev.reprise.formats.table;
