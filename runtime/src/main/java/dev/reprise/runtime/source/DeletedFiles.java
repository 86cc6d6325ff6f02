package dev.reprise.runtime.source;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The followed files of one task that were read and then went missing. A mount that drops or a file
 * that is moved away looks just like a deletion, so one that comes back under its name, starting
 * with the bytes that were read, is read on from there.
 *
 * <p>Every commit holds them, so their number is bounded. One is forgotten only to make room for a
 * new file, which a folder that is away can't have.
 */
final class DeletedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DeletedFiles.class);
  private static final int KEPT_BY_AN_INPUT = 500;
  private static final int LEAST_KEPT_BY_A_TASK = 8;

  private final FolderSource source;
  private final int kept;

  /** Oldest first. */
  private final Map<String, FileRead> files = new LinkedHashMap<>();

  /** Those that no snapshot has yet. A step back finds each file in one. */
  private final Set<String> unsaved = new HashSet<>();

  /** The version of each file that came back as a copy of itself, and is not read. */
  private final Map<String, String> copies = new HashMap<>();

  DeletedFiles(FolderSource source, int parallelism, Stream<FileRead> restored) {
    this.source = source;
    this.kept = keptByEachOf(parallelism);
    restored
        .sorted(Comparator.comparingLong(FileRead::goneMillis))
        .forEach(file -> files.put(file.name(), file));
  }

  /** A task that remembers fewer than this has forgotten none. */
  static int keptByEachOf(int tasks) {
    return Math.max(LEAST_KEPT_BY_A_TASK, KEPT_BY_AN_INPUT / tasks);
  }

  void add(String name, ReadSoFar read, long lines) {
    if (read.offset() > 0) {
      files.put(
          name,
          new FileRead(
              name, read.offset(), read.cursor().note(), lines, System.currentTimeMillis()));
      unsaved.add(name);
    }
  }

  /** What the next snapshot holds. */
  List<FileRead> save() {
    unsaved.clear();
    return List.copyOf(files.values());
  }

  /** Says no more of copies that have left the folder. */
  void listed(Set<String> names) {
    for (String copy : List.copyOf(copies.keySet())) {
      if (!names.contains(copy)) {
        settle(copy);
      }
    }
  }

  /** Where to open a file that has been found, or null if it is not to be opened yet. */
  @Nullable FileRead startOf(String name) throws IOException {
    var start = new FileRead(name, 0, "", 0, 0);
    FileRead was = files.get(name);
    if (was == null) {
      makeRoom();
      return start;
    }
    FileRead found;
    try {
      found = compare(was, start);
    } catch (NoSuchFileException _) {
      found = null;
    }
    if (found == null && !source.seenFiles().rolledBack().contains(name)) {
      return null;
    }
    files.remove(name);
    settle(name);
    return found != null ? found : was;
  }

  private @Nullable FileRead compare(FileRead was, FileRead start) throws IOException {
    Store folder = source.folder;
    String name = was.name();
    String version = folder.version(name);
    if (version.equals(copies.get(name)) || !reaches(name, 1)) {
      return null;
    }
    ReadSoFar read = ReadSoFar.of(was);
    if (!read.endsIn(folder, name) || !read.isStillIn(folder, name, 0)) {
      return start;
    }
    if (reaches(name, was.offset() + 1) || folder.modifiedMillis(name) < was.goneMillis()) {
      LOG.info("{} is back in {}, and is read on after line {}", name, folder.url(), was.lines());
      return was;
    }
    String doubt =
        "%s in %s was read, deleted and written again with the same bytes, so it is not read. If its records are new, give it another name; if not, delete it"
            .formatted(name, folder.url());
    LOG.warn("{}", doubt);
    copies.put(name, version);
    source.holdUps.put(name, doubt);
    return null;
  }

  private boolean reaches(String name, long length) throws IOException {
    return source.folder.read(name, length - 1, ByteBuffer.allocate(1)) == 1;
  }

  private void settle(String name) {
    if (copies.remove(name) != null) {
      source.holdUps.remove(name);
    }
  }

  private void makeRoom() {
    if (files.size() > kept) {
      files.keySet().stream()
          .filter(name -> !unsaved.contains(name) && !copies.containsKey(name))
          .findFirst()
          .ifPresent(files::remove);
    }
  }
}
