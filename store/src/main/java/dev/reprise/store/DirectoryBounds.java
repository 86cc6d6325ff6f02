package dev.reprise.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link DirectoryStore} from acting on what is not its directory.
 *
 * @param anchor the file that the directory must have, if any
 */
record DirectoryBounds(Path root, @Nullable Path anchor, boolean followsLinks) {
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

  /** Call this before believing that something is absent. */
  void checkThere() throws IOException {
    try {
      if (anchor != null) {
        Files.readAttributes(anchor, BasicFileAttributes.class);
      }
    } catch (NoSuchFileException _) {
      throw new IOException(
          "%s is not the directory that was in use, as when a mount drops: it lacks %s. Put it back"
              .formatted(root, root.relativize(requireNonNull(anchor))));
    }
  }
}
