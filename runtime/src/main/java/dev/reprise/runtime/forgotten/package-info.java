/** Keeps a digest of each followed file that a source no longer remembers in full. */
package dev.reprise.runtime.forgotten;
