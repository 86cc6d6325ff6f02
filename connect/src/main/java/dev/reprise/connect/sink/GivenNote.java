package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.util.UUID;

/**
 * An empty object which says that one place may have a part. It is written before the sink gets
 * anything of it, so any leader can tell a sink that skips a repeat from one that has another
 * history's epoch of that number. It lies beside the staged parts, and is collected with them.
 */
final class GivenNote {
  private final Store store;
  private final String name;

  GivenNote(Store store, Destination to, OutgoingPart part) {
    this.store = store;
    String staged = part.object().name();
    String withoutOptions = to.url().replaceFirst("/*(\\?.*)?$", "");
    name =
        staged.substring(0, staged.lastIndexOf('/') + 1)
            + Layout.Kind.OUTPUT
            + "-given-"
            + UUID.nameUUIDFromBytes(
                String.join("/", to.output(), withoutOptions, part.name()).getBytes(UTF_8));
  }

  boolean exists() throws IOException {
    return store.has(name);
  }

  void write() throws IOException {
    try {
      store.put(name);
    } catch (StoreFull _) {
      // Publishing is what frees staged output. Without the note, a repeat may stop the output.
    }
  }
}
