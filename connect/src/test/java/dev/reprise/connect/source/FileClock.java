package dev.reprise.connect.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/**
 * The clock that dates files, which moves only every few milliseconds. A file that gets the inode
 * of a deleted one within the tick of its birth has the same {@link FileId}.
 */
final class FileClock {
  private FileClock() {}

  /** Deletes the file once any new one would have a later time. */
  static void deleteOnceOlder(Path file) throws IOException {
    var born = (FileTime) Files.getAttribute(file, "creationTime");
    while (now().compareTo(born) <= 0) {
      Thread.onSpinWait();
    }
    Files.delete(file);
  }

  static void deleteIfExists(Path file) throws IOException {
    if (Files.exists(file)) {
      deleteOnceOlder(file);
    }
  }

  private static FileTime now() throws IOException {
    Path probe = Files.createTempFile("clock", null);
    try {
      return (FileTime) Files.getAttribute(probe, "creationTime");
    } finally {
      Files.delete(probe);
    }
  }
}
