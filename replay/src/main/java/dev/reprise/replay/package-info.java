/**
 * Finds, fetches, replays and keeps what a pipeline recorded. Nothing here writes to the store or
 * needs a cluster.
 */
@NullMarked
package dev.reprise.replay;

import org.jspecify.annotations.NullMarked;
