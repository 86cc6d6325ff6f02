package dev.reprise.connect.source;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task's files of a directory open, so that lines which come just before one is deleted or
 * moved away can still be read.
 */
final class OpenLogs implements AutoCloseable {
  /** The node needs most of its descriptors for state and connections. */
  private static final Semaphore DESCRIPTORS =
      new Semaphore(
          ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
              ? Math.clamp(unix.getMaxFileDescriptorCount() / 4, 0, Integer.MAX_VALUE)
              : 0);

  private final FolderSource source;
  private final Map<FileId, Remains> held = new HashMap<>();

  OpenLogs(FolderSource source) {
    this.source = source;
  }

  /** Opens the file that has that name, if it has that id and is not open yet. */
  void hold(String name, FileId id) {
    if (!source.keepsLogsOpen
        || !id.isKnown()
        || held.containsKey(id)
        || !DESCRIPTORS.tryAcquire()) {
      return;
    }
    Remains file = null;
    try {
      source.lister.checkNotPrivate(name);
      file = new Remains(FileChannel.open(Path.of(source.folder.url(), name)));
      if (source.lister.entryNow(name).id().equals(id)) {
        held.put(id, file);
        return;
      }
    } catch (IOException _) {
      // What is wrong with it is for the listing and its reader to find.
    }
    if (file != null) {
      file.close();
    }
    DESCRIPTORS.release();
  }

  @Nullable Remains of(FileId id) {
    return held.get(id);
  }

  void keepOnly(Predicate<FileId> needed) {
    held.entrySet()
        .removeIf(it -> {
          boolean over = !needed.test(it.getKey()) || !it.getValue().isOpen();
          if (over) {
            it.getValue().close();
            DESCRIPTORS.release();
          }
          return over;
        });
  }

  @Override
  public void close() {
    keepOnly(_ -> false);
  }
}
