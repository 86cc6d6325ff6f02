package dev.reprise.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's note of the file system that had its store. A bare mount point looks like a new store,
 * but is on another file system, which a store that was deleted on purpose is not.
 */
record StoreMount(Store store, Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMount.class);

  /** Call it before anything is written to the store. */
  void refuseIfAway() throws IOException {
    if (store instanceof DirectoryStore
        && Files.exists(file)
        && store.list("cluster/", "").isEmpty()) {
      String noted = new String(Files.readAllBytes(file), UTF_8);
      if (noted.startsWith(store.url() + " on ") && !noted.equals(description())) {
        throw new IOException(
            "the store is empty, and is not on the file system where this node last had it, which was %s. Mount that, or to start a new store, delete %s"
                .formatted(noted, file));
      }
    }
  }

  /** The node's disk is a cache, so its failing stops nothing. */
  void note() {
    try {
      if (store instanceof DirectoryStore) {
        Files.writeString(file, description());
      }
    } catch (IOException e) {
      LOG.warn("Can't note the store's file system in {}: {}", file, e.toString());
    }
  }

  private String description() throws IOException {
    Path nearest = Path.of(store.url()).toAbsolutePath();
    while (!Files.exists(nearest)) {
      nearest = requireNonNull(nearest.getParent());
    }
    FileStore system = Files.getFileStore(nearest);
    return store.url() + " on " + system;
  }
}
