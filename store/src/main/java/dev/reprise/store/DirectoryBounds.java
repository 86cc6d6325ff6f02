package dev.reprise.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link DirectoryStore} from acting on what is not its directory.
 *
 * @param anchor the file that the directory must have, if any
 * @param inode the anchor's, since a copy of the directory has its name too
 */
record DirectoryBounds(
    Path root, @Nullable Path anchor, @Nullable Object inode, boolean followsLinks) {
  DirectoryBounds anchoredAt(Path file) throws IOException {
    return new DirectoryBounds(root, file, inodeOf(file), followsLinks);
  }

  /** Null if it is absent. The device is left out, since a new mount may have another. */
  private static @Nullable Object inodeOf(Path file) throws IOException {
    try {
      return Files.getAttribute(file, "unix:ino");
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** Throws if the path to a file would leave the directory. */
  Path inside(Path file) throws IOException {
    if (!followsLinks) {
      for (Path part = file; !part.equals(root); part = requireNonNull(part.getParent())) {
        if (Files.isSymbolicLink(part)) {
          throw new IOException(
              part + " is a symbolic link, which Reprise does not follow there; remove it");
        }
      }
    }
    return file;
  }

  /** Nothing makes the anchor's folder again, so a write that begins there can't go astray. */
  Path drafts() throws IOException {
    return anchor == null ? root : inside(requireNonNull(anchor.getParent()));
  }

  /** Call this before believing that something is absent, or that a write is in place. */
  void checkThere() throws IOException {
    if (anchor != null && (inode == null || !inode.equals(inodeOf(anchor)))) {
      throw new IOException(
          "%s is not the directory that was in use, as when a mount drops: it lacks %s, or has only a copy. Put it back, or restart the nodes if it was replaced on purpose"
              .formatted(root, root.relativize(anchor)));
    }
  }
}
