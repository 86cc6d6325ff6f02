package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.util.UUID;

/**
 * The empty object that {@link Sink.Part#noteBegun} writes. It lies beside the epoch's staged
 * parts, and is collected with them.
 */
final class BegunNote {
  private final Store store;
  private final String name;

  BegunNote(Store store, OutgoingPart part, String place) {
    this.store = store;
    String staged = part.object().name();
    name =
        staged.substring(0, staged.lastIndexOf('/') + 1)
            + Layout.Kind.OUTPUT
            + "-begun-"
            + UUID.nameUUIDFromBytes(place.getBytes(UTF_8));
  }

  boolean exists() throws IOException {
    return store.has(name);
  }

  void write() throws IOException {
    try {
      store.put(name);
    } catch (StoreFull _) {
      // Publishing is what frees staged output, so it must go on.
    }
  }
}
