/** Reads and writes numbers and text in byte arrays. */
package dev.reprise.data.bytes;
