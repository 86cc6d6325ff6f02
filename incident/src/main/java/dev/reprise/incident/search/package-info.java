/** Finds lines and keys in output and captures. */
package dev.reprise.incident.search;
