package dev.reprise.connect.rewind;

import dev.reprise.connect.sink.OpenRewind;
import dev.reprise.store.manifest.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * What a command knows as it has a place put back.
 *
 * @param undoneUntil the last epoch that can have changed the place, or 0 if a lost history may
 *     have
 * @param unshared whether all that the place holds may be taken for the pipeline's own
 * @param standing that of the pipeline which is to go on, as {@link OpenRewind#standingOf} gives it
 * @param mark what tells a store that has lost the command that the place has changed; null only to
 *     check
 */
public record RewindTerms(
    long undoneUntil, boolean unshared, String standing, @Nullable Stamp mark) {}
