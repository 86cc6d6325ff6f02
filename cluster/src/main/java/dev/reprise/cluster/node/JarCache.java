package dev.reprise.cluster.node;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * Pipelines' jars on the node's disk, so that a restarted attempt downloads nothing. A file is
 * checked against its checksum each time it is taken.
 */
final class JarCache {
  private static final int KEPT_UNUSED = 16;
  private static final int LEAST_TRIAL_BYTES = 64 << 10;

  /** Marks the files that are ours to delete, whatever folder the node was given. */
  private static final String SUFFIX = ".cached.jar";

  private final Store store;
  private final Path folder;

  /** Jars that no attempt is using, oldest first. */
  private final SequencedMap<StoredObject, Path> unused = new LinkedHashMap<>();

  private volatile int neededBytes = LEAST_TRIAL_BYTES;

  JarCache(Store store, Path folder) throws IOException {
    this.store = store;
    this.folder = Files.createDirectories(folder);
    try (var leftOver = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
      for (Path file : leftOver) {
        Files.delete(file);
      }
    }
  }

  /** Returns a file that is the caller's alone until it is given back. */
  Path take(StoredObject jar) throws IOException {
    Path cached;
    synchronized (this) {
      cached = unused.remove(jar);
    }
    if (cached != null) {
      if (holds(cached, jar)) {
        return cached;
      }
      Files.deleteIfExists(cached);
    }
    byte[] bytes = Checked.read(store, jar);
    neededBytes = Math.max(LEAST_TRIAL_BYTES, bytes.length);
    Path file = write(bytes);
    neededBytes = LEAST_TRIAL_BYTES;
    return file;
  }

  /** Writes through to the disk as much as the last jar that could not be written, or a little. */
  void tryWriting() throws IOException {
    Path file = write(new byte[neededBytes]);
    try (var channel = FileChannel.open(file, WRITE)) {
      channel.force(false);
    } finally {
      Files.delete(file);
    }
  }

  private Path write(byte[] bytes) throws IOException {
    Path file = Files.createDirectories(folder).resolve(UUID.randomUUID() + SUFFIX);
    try {
      return Files.write(file, bytes);
    } catch (IOException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  synchronized void giveBack(StoredObject jar, Path file) throws IOException {
    Path duplicate = unused.putLast(jar, file);
    if (duplicate != null) {
      Files.deleteIfExists(duplicate);
    }
    if (unused.size() > KEPT_UNUSED) {
      Files.deleteIfExists(unused.pollFirstEntry().getValue());
    }
  }

  private static boolean holds(Path file, StoredObject jar) {
    try {
      return Checked.describe(jar.name(), ByteBuffer.wrap(Files.readAllBytes(file))).equals(jar);
    } catch (IOException unreadable) {
      return false;
    }
  }
}
