package dev.reprise.incident.fetch;

import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.file.Path;

/** Fetches chains that keep production's seeds, as release 0.6.0 did. */
public final class SeededChains {
  private SeededChains() {}

  public static void fetch(Store store, String pipeline, Selection.Chain chain, Path file)
      throws IOException, CannotVerify {
    ChainFetch.fetch(Archive.open(store, pipeline), chain, file, Progress.NONE);
  }
}
