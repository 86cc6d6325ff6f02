/** Rows to and from Parquet files. */
package dev.reprise.plugins.lake.parquet;
