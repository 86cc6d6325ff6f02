package dev.reprise.connect.source;

import dev.reprise.connect.source.FolderListing.Entry;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A followed file that has gone with lines that can still be read. It keeps its name until they
 * have been, and is then judged as if its reader had been quicker.
 */
final class LeavingLog {
  final Remains remains;

  /** Whether its reader has come to its end. */
  boolean isRead;

  /** Whether a listing has had no file under its name. */
  boolean nameWasFree;

  /** The file that waits for the name, if it has bytes. */
  private @Nullable FileId successor;

  LeavingLog(Remains remains) {
    this.remains = remains;
  }

  /** Throws if a file that had its name meanwhile has left the folder unread. */
  void watchName(String name, FolderListing listing, FolderSource source) throws IOException {
    if (successor != null && listing.withInodeOf(successor).isEmpty()) {
      source.goOnWithout(name, "was deleted again while the last file of its name was being read");
    }
    Entry now = listing.inputs.get(name);
    nameWasFree |= now == null;
    successor = now == null || now.length() == 0 ? null : now.id();
  }
}
