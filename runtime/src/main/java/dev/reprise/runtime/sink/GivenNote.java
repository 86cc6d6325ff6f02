package dev.reprise.runtime.sink;

import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;

/**
 * An empty object which says that a sink may have an epoch. It is written before the sink gets
 * anything of it, so any leader can tell a sink that skips a repeat from one that has another
 * history's epoch. It lies beside the staged parts, and is collected with them.
 */
public final class GivenNote {
  private final Store store;
  private final CommittedParts parts;
  private boolean written;

  public GivenNote(Store store, CommittedParts parts) {
    this.store = store;
    this.parts = parts;
  }

  public boolean exists() throws IOException {
    return store.has(name());
  }

  synchronized void write() throws IOException {
    if (!written) {
      try {
        store.put(name());
      } catch (StoreFull _) {
        // Publishing is what frees staged output. Without the note, a repeat may stop the output.
      }
      written = true;
    }
  }

  private String name() {
    String part = parts.parts().getFirst().object().name();
    return part.substring(0, part.lastIndexOf('/') + 1)
        + Layout.Kind.OUTPUT
        + "-given-"
        + parts.to().output();
  }
}
