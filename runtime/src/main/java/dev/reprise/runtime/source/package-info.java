/** Reads inputs' partitions. */
package dev.reprise.runtime.source;
