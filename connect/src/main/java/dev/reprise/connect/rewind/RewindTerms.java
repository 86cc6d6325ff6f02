package dev.reprise.connect.rewind;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What a command knows as it has a place put back.
 *
 * @param undoneUntil the last epoch that can have changed the place, or 0 if a lost history may
 *     have
 * @param unshared whether all that the place holds may be taken for the pipeline's own
 * @param standing that of the pipeline which is to go on, as {@link #standingOf} gives it
 * @param mark what tells a store that has lost the command that the place has changed; null only to
 *     check
 */
public record RewindTerms(
    long undoneUntil, boolean unshared, String standing, @Nullable Stamp mark) {
  /** Changes as soon as a pipeline may publish again. */
  public static String standingOf(Store store, String pipeline) throws IOException {
    History history = new Manifest(store, pipeline).read();
    return history.attempt() + " " + history.switches() + " " + history.pedigree().timeline();
  }
}
