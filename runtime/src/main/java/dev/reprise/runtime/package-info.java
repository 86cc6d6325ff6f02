/** Runs a node's tasks: chooses each one's next cause, records it, and ships the results. */
package dev.reprise.runtime;
