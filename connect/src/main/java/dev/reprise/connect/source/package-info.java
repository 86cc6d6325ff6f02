/** Reads inputs' partitions. */
package dev.reprise.connect.source;
