/** Tries changed code on recorded epochs. */
package dev.reprise.incident.trial;
