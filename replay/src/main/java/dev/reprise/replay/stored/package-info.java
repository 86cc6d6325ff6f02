/** Reads captures from the store, and never writes to it. */
@NullMarked
package dev.reprise.replay.stored;

import org.jspecify.annotations.NullMarked;
