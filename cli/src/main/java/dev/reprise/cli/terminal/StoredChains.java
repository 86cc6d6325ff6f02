package dev.reprise.cli.terminal;

import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.verify.WideChains;
import dev.reprise.store.Store;
import java.nio.file.Path;

/** Fetches the events that a narrow chain lacks, if a command was given a store. */
public final class StoredChains {
  private StoredChains() {}

  /** The files last as long as {@code scratch}. */
  public static WideChains of(StoreOption option, Scratch scratch) {
    if (!option.isGiven()) {
      return WideChains.NONE;
    }
    return (pipeline, selection, mostEvents) -> {
      Path file = scratch.file(".bundle");
      try (Store store = option.open()) {
        BundleFetcher.fetchIfSmall(
            Archive.open(store, pipeline), selection, mostEvents, file, new ProgressNotes());
        return file;
      }
    };
  }
}
