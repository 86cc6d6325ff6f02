package dev.reprise.connect.source;

import dev.reprise.store.manifest.FileRead;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The latest files to leave a followed folder, which each commit names. From those lists a step
 * back or a restore learns which files it must find again, and it refuses if they leave any out.
 * What is read never depends on them, since the ledger has every file.
 *
 * <p>A task names its own for as long as they are among the whole input's last, and drops one only
 * to make room for a new file.
 */
final class RecentlyDeleted {
  static final int KEPT_BY_AN_INPUT = 500;

  /** The names of all tasks, oldest first. */
  private final Set<String> order = new LinkedHashSet<>();

  private final Map<String, FileRead> own = new HashMap<>();

  /** Those that no snapshot has yet. A step back finds each file in one. */
  private final Set<String> unsaved = new HashSet<>();

  /** The last file whose name another has taken, by that name. No snapshot has these. */
  private final Map<String, FileRead> replaced = new HashMap<>();

  /** How many logs have been rotated since the last listing. */
  private int rotations;

  /** When the last of the files that are no longer named went. */
  private long droppedUntil;

  /**
   * When the last was written of the files whose ids release 0.4.0 forgot, or 0. An unknown file
   * that is no newer could be one of them under another name.
   */
  private long namelessUntil;

  RecentlyDeleted(Predicate<String> owns, List<FileRead> restored) {
    for (FileRead file :
        restored.stream().sorted(Comparator.comparingLong(FileRead::goneMillis)).toList()) {
      if (file.standsForForgotten()) {
        namelessUntil = Math.max(namelessUntil, Long.parseLong(file.note()));
        droppedUntil = Math.max(droppedUntil, file.goneMillis());
      } else if (!file.waits()) {
        order.add(file.name());
        if (owns.test(file.name())) {
          own.put(file.name(), file);
        }
      }
    }
  }

  long namelessUntil() {
    return namelessUntil;
  }

  /** The task's files that may only have been moved, also those whose names others now have. */
  Stream<FileRead> files() {
    return Stream.concat(own.values().stream(), replaced.values().stream());
  }

  void replaced(FileRead file) {
    replaced.put(file.name(), file);
  }

  /** A file of any task has left the folder. */
  void left(String name) {
    order.add(name);
  }

  void add(FileRead file) {
    order.add(file.name());
    own.put(file.name(), file);
    unsaved.add(file.name());
  }

  /** A log keeps its name, so no new name makes room for the ones that it is rotated to. */
  void addRotated(FileRead file) {
    rotations += own.containsKey(file.name()) ? 0 : 1;
    add(file);
  }

  /** A file of that name is being read, on from the deleted one or else in its place. */
  void taken(String name, boolean readOn) {
    order.remove(name);
    FileRead was = own.remove(name);
    if (was != null && !readOn) {
      droppedUntil = Math.max(droppedUntil, was.goneMillis());
      replaced(was);
    }
  }

  /** What the next snapshot holds. */
  List<FileRead> save() {
    unsaved.clear();
    List<FileRead> files = new ArrayList<>();
    if (droppedUntil > 0) {
      files.add(FileRead.forgotten(namelessUntil, droppedUntil));
    }
    order.stream().filter(own::containsKey).forEach(name -> files.add(own.get(name)));
    return files;
  }

  /** Makes room for the names of a listing that are new. */
  void listed(FolderListing listing, Predicate<String> isNew) {
    int arrivals = rotations;
    rotations = 0;
    for (String name : listing.inputs.keySet()) {
      if (!own.containsKey(name) && !order.remove(name) && isNew.test(name)) {
        arrivals++;
      }
    }
    var names = order.iterator();
    while (arrivals > 0 && order.size() > KEPT_BY_AN_INPUT && names.hasNext()) {
      String name = names.next();
      if (!unsaved.contains(name) && listing.entry(name) == null && !listing.hides(name)) {
        names.remove();
        arrivals--;
        replaced.remove(name);
        FileRead file = own.remove(name);
        droppedUntil = Math.max(droppedUntil, file == null ? 0 : file.goneMillis());
      }
    }
  }
}
