/** Copies a task, a key or a chain from the store into a bundle. */
package dev.reprise.incident.fetch;
