package dev.reprise.runtime.source;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Gatherers.windowFixed;

import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a pipeline has read since some snapshots, and so must find again if it goes back to them.
 * The snapshots alone can't show that: a file that they have read to its end, or have never heard
 * of, may since have been read further and deleted.
 */
public final class ReadSince {
  private static final int COMMITS_AT_ONCE = 64;

  private final String input;
  private final Set<String> atStart = new HashSet<>();
  private final Map<String, FileRead> owed = new TreeMap<>();
  private Map<String, FileRead> partitions = Map.of();

  private ReadSince(String input, List<TaskSnapshot> start) {
    this.input = input;
    for (TaskSnapshot task : tasks(start, input)) {
      task.deleted().stream()
          .filter(file -> file.offset() > 0)
          .forEach(file -> atStart.add(place(file)));
      partitions(task).forEach(file -> atStart.add(place(file)));
    }
  }

  /**
   * Returns the snapshots that {@code epoch} started from, each followed folder's with the files
   * that it must read again.
   *
   * @param followed the inputs that are followed folders
   * @throws IllegalArgumentException if some input can't be read again
   */
  public static List<TaskSnapshot> addTo(
      List<TaskSnapshot> start, Set<String> followed, long epoch, Store store, History history)
      throws IOException {
    List<ReadSince> folders = new ArrayList<>();
    for (String input : start.stream().map(TaskSnapshot::operator).distinct().toList()) {
      if (followed.contains(input)) {
        folders.add(new ReadSince(input, start));
      } else {
        checkNoneDeleted(input, start, epoch, history);
      }
    }
    if (!folders.isEmpty()) {
      scan(folders, epoch, store, history);
    }
    List<TaskSnapshot> marked = new ArrayList<>(start);
    for (ReadSince folder : folders) {
      marked.replaceAll(task ->
          task.operator().equals(folder.input) && task.index() == 0
              ? task.withFiles(task.deleted(), List.copyOf(folder.owed.values()))
              : task);
    }
    return marked;
  }

  private static void scan(List<ReadSince> folders, long first, Store store, History history)
      throws IOException {
    String pipeline = history.version().submission().name();
    var manifest = new Manifest(store, pipeline);
    List<Epoch> commits =
        history.epochs().stream()
            .filter(epoch -> epoch.number() >= first - 1 && epoch.commitChange() != 0)
            .toList();
    Epoch before = null;
    for (List<Epoch> some : commits.stream().gather(windowFixed(COMMITS_AT_ONCE)).toList()) {
      var snapshots =
          Parallel.map(Thread::startVirtualThread, some, epoch -> read(manifest, epoch)).iterator();
      for (Epoch epoch : some) {
        List<TaskSnapshot> tasks = snapshots.next();
        for (ReadSince folder : tasks.isEmpty() ? List.<ReadSince>of() : folders) {
          if (before != null && before.number() + 1 < epoch.number()) {
            folder.checkNoneForgotten(tasks, before);
          }
          folder.take(tasks);
        }
        before = tasks.isEmpty() ? before : epoch;
      }
    }
    for (ReadSince folder : folders) {
      folder.partitions.values().forEach(folder::owe);
    }
  }

  /** None if they have just been collected. */
  private static List<TaskSnapshot> read(Manifest manifest, Epoch epoch) throws IOException {
    try {
      return manifest.snapshots(epoch);
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** Takes the next commit. A file that goes on in it is owed only as far as it finally gets. */
  private void take(List<TaskSnapshot> snapshots) {
    Map<String, FileRead> now = new HashMap<>();
    for (TaskSnapshot task : tasks(snapshots, input)) {
      task.deleted().forEach(this::owe);
      task.readAgain().forEach(this::owe);
      partitions(task).forEach(file -> now.put(file.name(), file));
    }
    for (FileRead file : partitions.values()) {
      FileRead later = now.get(file.name());
      if (later == null || later.offset() < file.offset()) {
        owe(file);
      }
    }
    partitions = now;
  }

  private void owe(FileRead file) {
    if (file.offset() > 0 && !atStart.contains(place(file))) {
      owed.put(place(file), file);
    }
  }

  private static String place(FileRead file) {
    return file.name() + "/" + file.offset() + " " + ReadSoFar.of(file).crc32c();
  }

  /** Some commits before these are gone, and may have been the only ones to name a file. */
  private void checkNoneForgotten(List<TaskSnapshot> snapshots, Epoch before) {
    List<TaskSnapshot> tasks = tasks(snapshots, input);
    for (TaskSnapshot task : tasks) {
      if (!task.deleted().isEmpty()
          && mayHaveForgotten(task.deleted(), tasks.size())
          && task.deleted().getFirst().goneMillis() > before.commitMillis()) {
        throw new IllegalArgumentException(
            "input '%s' read and lost more files just after epoch %d than are remembered; start from a later epoch"
                .formatted(input, before.number()));
      }
    }
  }

  /** Up to release 0.3.0, a task said nothing of it, and forgot none until it had its share. */
  private static boolean mayHaveForgotten(List<FileRead> deleted, int tasks) {
    FileRead first = deleted.getFirst();
    return first.standsForForgotten()
        || (ReadSoFar.of(first).traits().equals(FileTraits.NONE)
            && deleted.size() >= Math.max(8, DeletedFiles.KEPT_BY_AN_INPUT / tasks));
  }

  /** A partition leaves the snapshots only when its source says that it was deleted. */
  private static void checkNoneDeleted(
      String input, List<TaskSnapshot> start, long epoch, History history) {
    List<TaskSnapshot> last = tasks(history.snapshots(), input);
    Set<String> gone = new TreeSet<>();
    tasks(start, input).forEach(task -> partitions(task).forEach(it -> gone.add(it.name())));
    last.forEach(task -> partitions(task).forEach(it -> gone.remove(it.name())));
    if (!last.isEmpty() && !gone.isEmpty()) {
      throw new IllegalArgumentException(
          "input '%s' can't be read again from epoch %d, as %s has since been deleted; start from a later epoch"
              .formatted(input, epoch, gone));
    }
  }

  private static List<TaskSnapshot> tasks(List<TaskSnapshot> snapshots, String input) {
    return snapshots.stream().filter(task -> task.operator().equals(input)).toList();
  }

  private static Stream<FileRead> partitions(TaskSnapshot task) {
    return task.positions().stream()
        .filter(at -> at.name() != null)
        .map(at ->
            new FileRead(
                requireNonNull(at.name()),
                at.offset(),
                requireNonNullElse(at.note(), ""),
                at.lines(),
                0));
  }
}
