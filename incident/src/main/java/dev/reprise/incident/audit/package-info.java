/** Replays whole epochs straight from the store. */
package dev.reprise.incident.audit;
