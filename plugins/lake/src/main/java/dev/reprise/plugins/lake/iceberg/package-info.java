/** Iceberg tables as outputs and inputs. */
package dev.reprise.plugins.lake.iceberg;
