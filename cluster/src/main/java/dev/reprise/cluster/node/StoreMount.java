package dev.reprise.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    if (!(store instanceof DirectoryStore) || !store.list("cluster/", "").isEmpty()) {
      return;
    }
    refuseIfUnmounted(Path.of(store.url()), Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));
    if (Files.exists(file)) {
      String noted = new String(Files.readAllBytes(file), UTF_8);
      if (noted.startsWith(store.url() + " on ") && !noted.equals(description())) {
        throw new IOException(
            "the store is empty, and is not on the file system where this node last had it, which was %s. Mount that, or to start a new store, delete %s"
                .formatted(noted, file));
      }
    }
  }

  /** A machine that has never had the store can still know which mounts it should have. */
  static void refuseIfUnmounted(Path store, Path declared, Path mounted) throws IOException {
    if (!Files.isReadable(declared) || !Files.isReadable(mounted)) {
      return;
    }
    List<Path> present = mountPoints(mounted);
    Path place = real(store);
    for (Path named : mountPoints(declared)) {
      Path point = real(named);
      // A mount on the way down from it has the store, whatever it lacks itself.
      if (point.getParent() != null
          && place.startsWith(point)
          && present.stream().noneMatch(it -> it.startsWith(point) && place.startsWith(it))) {
        throw new IOException(
            "the store is empty, and lies under %s, which %s names but which is not mounted. Mount that, or put the store elsewhere"
                .formatted(point, declared));
      }
    }
  }

  private static List<Path> mountPoints(Path table) throws IOException {
    return new String(Files.readAllBytes(table), UTF_8)
        .lines()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(words -> words.length > 1 && !words[0].startsWith("#") && words[1].startsWith("/"))
        .map(words -> Path.of(words[1].replace("\\040", " ")))
        .toList();
  }

  /** The same path with no links, as far as it exists. */
  private static Path real(Path path) throws IOException {
    Path whole = path.toAbsolutePath().normalize();
    Path nearest = nearest(whole);
    return nearest.toRealPath().resolve(nearest.relativize(whole));
  }

  private static Path nearest(Path absolute) {
    return Files.exists(absolute) ? absolute : nearest(requireNonNull(absolute.getParent()));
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
    FileStore system = Files.getFileStore(nearest(Path.of(store.url()).toAbsolutePath()));
    return store.url() + " on " + system;
  }
}
