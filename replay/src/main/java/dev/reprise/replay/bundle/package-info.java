/** What a task did in production, as a stream of frames, and the file that holds it. */
@NullMarked
package dev.reprise.replay.bundle;

import org.jspecify.annotations.NullMarked;
