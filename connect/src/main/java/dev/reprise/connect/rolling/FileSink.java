package dev.reprise.connect.rolling;

import dev.reprise.api.connect.PreparingSink;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Footprint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sink that makes files, and leaves it to an {@link OutputFolder} to show each of them once. */
public interface FileSink extends PreparingSink {
  /**
   * What a leader knows as it offers some epochs.
   *
   * @param folder the one that it has claimed
   * @param firstEpoch all earlier ones are out
   * @param companions shown beside the files of their epochs
   */
  record Offer(
      OutputFolder folder,
      long firstEpoch,
      @Nullable Footprint footprint,
      OutputFolder.Commits commits,
      List<Companion> companions) {}

  /** A file that is a copy of a staged part. */
  record Companion(long epoch, String name, Store store, StoredObject part) {}

  /** It holds for the calls of {@link #lastPublished} and {@link #commit} that follow. */
  void offer(Offer next);
}
