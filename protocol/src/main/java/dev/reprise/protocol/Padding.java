package dev.reprise.protocol;

import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.util.List;

/**
 * Makes room for the writes that start a node or elect a controller. Only a leader can expire
 * captures, so without them a full store would stay full.
 */
public final class Padding {
  /** It may be repeated. */
  public interface Write<T> {
    T run() throws IOException;
  }

  private Padding() {}

  /** Deletes one pipeline's padding after another, for as long as the store refuses the write. */
  public static <T> T spendOn(Store store, Write<T> write) throws IOException {
    try {
      return write.run();
    } catch (StoreFull full) {
      for (String pipeline : Manifest.pipelines(store)) {
        new Earmarks(store, pipeline).makeRoomFor(List.of());
        try {
          return write.run();
        } catch (StoreFull _) {
          // Its leader, or another node, had spent it already.
        }
      }
      throw full;
    }
  }
}
