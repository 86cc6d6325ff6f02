package dev.reprise.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Moves a file so that evidence stays behind, by which a file that was moved can be told from one
 * that was deleted. Any number of processes may try the same move at once.
 *
 * <pre>
 * FILE-moving-ID   as a regular file: the file itself, which one try has claimed
 *                  as a whiteout: it was moved. Linux leaves that in the same step as the move
 * FILE-moving      empty: it was about to be moved, on a file system that has no whiteouts
 *                  one byte long: it then was
 * </pre>
 *
 * <p>A try moves the file only from a name of its own. Otherwise a slow one could move another's
 * whiteout into view.
 */
record NotedMove(Path file) {
  private static final String MOVING = "-moving";
  private static final long AT_FDCWD = -100;
  private static final long RENAME_WHITEOUT = 4;
  private static final Optional<Libc> RENAMEAT2 =
      Linker.nativeLinker().defaultLookup().find("renameat2").map(it -> new Libc("renameat2", it));

  /** Returns false if the file has gone. After a {@link NoSuchFileException}, try again. */
  boolean to(Path target) throws IOException {
    Path own = sibling(MOVING + "-" + UUID.randomUUID());
    if (!moveIfThere(file, own)) {
      Path other = claims().stream().findFirst().orElse(null);
      // It may be moved between the first look and the claim, and then this claims its whiteout.
      if (other == null || isWhiteout(other) || isWhiteout(Files.move(other, own, ATOMIC_MOVE))) {
        return false;
      }
    }
    if (!moveLeavingWhiteout(own, target)) {
      noteAndMove(own, target);
    }
    return true;
  }

  /** Whether there is evidence that the file was moved. */
  boolean isNoted() throws IOException {
    List<Path> claims = claims();
    return claims.isEmpty() ? Files.exists(sibling(MOVING)) : isWhiteout(claims.getFirst());
  }

  /** Whether a try was about to move the file, and nothing says that it did. */
  boolean wasOnlyBegun() throws IOException {
    try {
      return Files.size(sibling(MOVING)) == 0 && claims().isEmpty();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static boolean isWhiteout(Path claim) throws IOException {
    return Files.readAttributes(claim, BasicFileAttributes.class, NOFOLLOW_LINKS).isOther();
  }

  private static boolean moveIfThere(Path from, Path to) throws IOException {
    try {
      Files.move(from, to, ATOMIC_MOVE);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private List<Path> claims() throws IOException {
    String start = file.getFileName() + MOVING + "-";
    return DirectoryStore.children(requireNonNull(file.getParent())).stream()
        .filter(it -> it.getFileName().toString().startsWith(start))
        .toList();
  }

  private static boolean moveLeavingWhiteout(Path from, Path to) {
    if (RENAMEAT2.isEmpty()) {
      return false;
    }
    try (var arena = Arena.ofConfined()) {
      RENAMEAT2
          .get()
          .call(
              AT_FDCWD,
              arena.allocateFrom(from.toString()).address(),
              AT_FDCWD,
              arena.allocateFrom(to.toString()).address(),
              RENAME_WHITEOUT);
      return true;
    } catch (IOException _) {
      return false; // If that was not for want of whiteouts, the plain move fails too, and says
      // why.
    }
  }

  /**
   * The note comes first, so that no death leaves a move without one. Nothing comes between the two
   * steps, since a death there leaves a note without a move.
   */
  private void noteAndMove(Path from, Path to) throws IOException {
    Path note = sibling(MOVING);
    if (!Files.exists(from)) {
      throw new NoSuchFileException(from.toString());
    }
    try {
      Files.createFile(note);
    } catch (FileSystemException _) {
      // It is there already, or the disk is full, and then the reader may be what makes room.
    }
    try {
      Files.move(from, to, ATOMIC_MOVE);
    } catch (IOException e) {
      if (Files.exists(from)) { // Or else another try may have moved it, under the same note.
        Files.deleteIfExists(note);
        moveIfThere(from, file);
      }
      throw e;
    }
    try (var receipt = FileChannel.open(note, WRITE, NOFOLLOW_LINKS)) {
      receipt.write(ByteBuffer.allocate(1));
    } catch (IOException _) {
      // A later leader would only keep a copy that is not needed.
    }
  }

  private Path sibling(String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }
}
