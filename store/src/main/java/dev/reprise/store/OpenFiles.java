package dev.reprise.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads a directory's files for one thread, and keeps a few open between reads, since opening one
 * costs half as much as reading 64 KB of it. A file that is replaced or deleted may therefore still
 * be read as it was, for a tenth of a second.
 */
public final class OpenFiles implements AutoCloseable {
  private static final int MOST_OPEN = 64;
  private static final long KEPT_NANOS = 100_000_000;

  private final DirectoryStore directory;
  private final Map<String, FileChannel> open = new HashMap<>();
  private long openedAt = System.nanoTime();

  public OpenFiles(DirectoryStore directory) {
    this.directory = directory;
  }

  /** As {@link Store#read(String, long, ByteBuffer)}. */
  public int read(String name, long offset, ByteBuffer into) throws IOException {
    long now = System.nanoTime();
    if (now - openedAt > KEPT_NANOS) {
      close();
      openedAt = now;
    }
    FileChannel channel = open.get(name);
    if (channel == null) {
      if (open.size() == MOST_OPEN) {
        return directory.read(name, offset, into);
      }
      channel = FileChannel.open(directory.path(name));
      open.put(name, channel);
    }
    return FileContent.read(channel, offset, into);
  }

  /** Closes the files. Reading may go on, and opens them again. */
  @Override
  public void close() {
    for (FileChannel channel : open.values()) {
      try {
        channel.close();
      } catch (IOException _) {
        // It was only read, so nothing is lost.
      }
    }
    open.clear();
  }
}
