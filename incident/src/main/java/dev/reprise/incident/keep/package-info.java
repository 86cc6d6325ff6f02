/** Shrinks a bundle into a regression test. */
package dev.reprise.incident.keep;
