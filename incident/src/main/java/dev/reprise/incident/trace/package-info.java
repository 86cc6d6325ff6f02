/** Follows a line back to the events that caused it. */
package dev.reprise.incident.trace;
