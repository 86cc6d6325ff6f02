/** Runs recorded input again, and compares the result with production's. */
package dev.reprise.replay.verify;
