package dev.reprise.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A file or folder that only its user can read. It goes when it is closed, or when the process
 * exits before that, as on Ctrl-C.
 */
public final class Temporary implements Closeable {
  /** Other threads may write in a folder until the process has gone. */
  private static final int TRIES_AT_EXIT = 5;

  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  static {
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> OPEN.forEach(Temporary::deleteAtExit)));
    } catch (IllegalStateException _) {
      // The process is exiting already.
    }
  }

  private final Path path;

  private Temporary(Path path) {
    this.path = path;
    OPEN.add(path);
  }

  public static Temporary folder(String prefix) throws IOException {
    return new Temporary(Files.createTempDirectory(prefix));
  }

  public static Temporary file(String suffix) throws IOException {
    return new Temporary(Files.createTempFile("reprise-", suffix));
  }

  public static Temporary file(Path folder, String prefix, String suffix) throws IOException {
    return new Temporary(Files.createTempFile(folder, prefix, suffix));
  }

  public Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    FileTrees.delete(path);
    OPEN.remove(path);
  }

  private static void deleteAtExit(Path path) {
    for (int tries = 0; tries < TRIES_AT_EXIT && Files.exists(path); tries++) {
      try {
        FileTrees.delete(path);
      } catch (IOException | UncheckedIOException _) {
        // A file came or went meanwhile.
      }
    }
  }
}
