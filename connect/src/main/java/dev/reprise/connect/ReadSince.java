package dev.reprise.connect;

import static dev.reprise.connect.FolderUrl.isFollowed;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Gatherers.windowFixed;

import dev.reprise.connect.source.FileAnswers;
import dev.reprise.connect.source.ReadInFolder;
import dev.reprise.connect.source.SeenFiles;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.LedgerSnapshot;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private ReadSince() {}

  /**
   * Returns the snapshots that {@code epoch} started from, each followed folder's with the files
   * that it must read again.
   *
   * @param version the one that took them, or that ran the first epoch
   * @param inputs the URLs that are to be read from there on
   * @throws IllegalArgumentException if some input can't be read again
   */
  public static List<TaskSnapshot> addTo(
      List<TaskSnapshot> start,
      Version version,
      Map<String, String> inputs,
      long epoch,
      Store store,
      History history)
      throws IOException {
    Map<String, String> read = new TreeMap<>(history.version().submission().inputs());
    read.putAll(version.submission().inputs());
    List<ReadInFolder> folders = new ArrayList<>();
    read.forEach((input, url) -> {
      String next = inputs.get(input);
      if (next != null && isFollowed(url)) {
        if (FolderUrl.isSameFolder(url, next)) {
          folders.add(new ReadInFolder(input, tasks(start, input)));
        }
      } else if (next != null && version.submission().inputs().containsKey(input)) {
        checkNoneDeleted(version.plan().operator(input), start, epoch, history);
      }
    });
    if (!folders.isEmpty()) {
      scan(folders, epoch, store, history);
    }
    List<TaskSnapshot> marked = new ArrayList<>(start);
    for (ReadInFolder folder : folders) {
      String url = requireNonNull(inputs.get(folder.input));
      if (isFollowed(url) && version.submission().inputs().containsKey(folder.input)) {
        mark(marked, folder);
        keepOldRepeats(marked, folder.input, history);
      } else {
        checkAllThere(folder, url, epoch);
      }
    }
    return marked;
  }

  /** Only a ledger says that {@code repeats=new} is from 0.6.0, and epoch 1 started with none. */
  private static void keepOldRepeats(List<TaskSnapshot> start, String input, History history) {
    String url = history.committed().submission().inputs().get(input);
    List<TaskSnapshot> last = tasks(history.snapshots(), input);
    if (url != null
        && isFollowed(url)
        && FolderUrl.answers(url).feed() == FileAnswers.Feed.BATCHES
        && !ReadInFolder.takesNewForBatches(last)) {
      var empty = new LedgerSnapshot("", List.of(), List.of(), false, null, null);
      start.replaceAll(task ->
          task.operator().equals(input) && task.precedesFirstEpoch()
              ? task.withLedger(empty)
              : task);
    }
  }

  /**
   * Adds what the last commit shows, which may be later than any that {@link #addTo} saw. It stands
   * for those between, since it remembers their deleted files.
   */
  public static List<TaskSnapshot> addLast(
      List<TaskSnapshot> start, Map<String, String> inputs, History history) {
    List<TaskSnapshot> marked = new ArrayList<>(start);
    Map<String, String> read = history.committed().submission().inputs();
    inputs.forEach((input, url) -> {
      String was = read.get(input);
      if (was != null
          && isFollowed(was)
          && isFollowed(url)
          && (was.equals(url) || FolderUrl.isSameFolder(was, url))
          && !tasks(start, input).isEmpty()) {
        var folder = new ReadInFolder(input, tasks(start, input));
        var _ = folder.take(tasks(history.snapshots(), input));
        mark(marked, folder);
      }
    });
    return marked;
  }

  /** For each followed folder, the files that these snapshots have read from and remember. */
  public static Map<String, List<FileRead>> followedFiles(
      Map<String, String> inputs, List<TaskSnapshot> snapshots) {
    Map<String, List<FileRead>> files = new TreeMap<>();
    inputs.forEach((input, url) -> {
      if (isFollowed(url)) {
        files.put(
            input,
            tasks(snapshots, input).stream()
                .flatMap(
                    task -> Stream.concat(task.deleted().stream(), ReadInFolder.partitions(task)))
                .filter(file -> file.offset() > 0 || file.standsForForgotten())
                .toList());
      }
    });
    return files;
  }

  private static void mark(List<TaskSnapshot> snapshots, ReadInFolder folder) {
    List<FileRead> owed = folder.owed();
    if (tasks(snapshots, folder.input).isEmpty() && !owed.isEmpty()) {
      snapshots.add(
          new TaskSnapshot(
              folder.input, 0, Long.MIN_VALUE, List.of(), List.of(), List.of(), 0, 0, false));
    }
    snapshots.replaceAll(task ->
        task.operator().equals(folder.input) && task.index() == 0
            ? task.withFiles(task.deleted(), owed)
            : task);
  }

  private static void scan(List<ReadInFolder> folders, long first, Store store, History history)
      throws IOException {
    String pipeline = history.version().submission().name();
    var manifest = new Manifest(store, pipeline);
    List<Epoch> commits =
        history.epochs().stream()
            .filter(epoch -> epoch.number() >= first && epoch.commitChange() != 0)
            .toList();
    Epoch before = history.epoch(first - 1).orElse(null);
    long taken = first - 1;
    for (List<Epoch> some : commits.stream().gather(windowFixed(COMMITS_AT_ONCE)).toList()) {
      var snapshots =
          Parallel.map(Thread::startVirtualThread, some, epoch -> read(manifest, epoch)).iterator();
      for (Epoch epoch : some) {
        List<TaskSnapshot> all = snapshots.next().orElse(null);
        if (all == null) {
          continue;
        }
        for (ReadInFolder folder : folders) {
          List<TaskSnapshot> tasks = tasks(all, folder.input);
          boolean unaccounted =
              folder.take(tasks) < tasks.stream().mapToLong(TaskSnapshot::events).sum();
          if (taken + 1 == epoch.number()
              ? unaccounted
              : before == null || ReadInFolder.forgotSince(before, tasks)) {
            throw forgotten(folder.input, taken);
          }
        }
        before = epoch;
        taken = epoch.number();
      }
    }
    if (taken < history.lastEpoch()) {
      throw forgotten(folders.getFirst().input, taken);
    }
    for (ReadInFolder folder : folders) {
      String url = history.version().submission().inputs().get(folder.input);
      if (url != null && isFollowed(url)) {
        SeenFiles.since(
                store,
                pipeline,
                history.committedAttempt(),
                history.lastEpoch() + 1,
                folder.input,
                FolderUrl.parse(url).folder())
            .forEach(folder::demand);
      }
    }
  }

  private static IllegalArgumentException forgotten(String input, long after) {
    return new IllegalArgumentException(
        "input '%s' may have read and lost files just after epoch %d that are not remembered; start from a later epoch"
            .formatted(input, after));
  }

  /** Empty if they have just been collected. */
  private static Optional<List<TaskSnapshot>> read(Manifest manifest, Epoch epoch)
      throws IOException {
    try {
      return Optional.of(manifest.snapshots(epoch));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** An input that was added later, or is no longer followed, has no way to owe files. */
  private static void checkAllThere(ReadInFolder folder, String url, long epoch) {
    Set<String> lost = FolderUrl.lost(url);
    List<String> gone = folder.goneNames().filter(name -> !lost.contains(name)).limit(20).toList();
    if (!gone.isEmpty()) {
      throw new IllegalArgumentException(
          "input '%s' can't be read again from epoch %d, as %s has since been deleted; start from a later epoch, or name it in lost="
              .formatted(folder.input, epoch, gone));
    }
  }

  /** A partition leaves the snapshots only when its source says that it was deleted. */
  private static void checkNoneDeleted(
      Plan.Operator input, List<TaskSnapshot> start, long epoch, History history) {
    List<TaskSnapshot> last = tasks(history.snapshots(), input.name());
    List<TaskSnapshot> first = tasks(start, input.name());
    Set<String> gone = new TreeSet<>();
    if (first.isEmpty() && history.committed().plan().operators().contains(input)) {
      input.partitions().forEach(it -> gone.add(it.name()));
    }
    first.stream().flatMap(ReadInFolder::partitions).forEach(it -> gone.add(it.name()));
    last.forEach(task -> task.positions().forEach(at -> gone.remove(at.nameIn(input))));
    if (!last.isEmpty() && !gone.isEmpty()) {
      throw new IllegalArgumentException(
          "input '%s' can't be read again from epoch %d, as %s has since been deleted; start from a later epoch"
              .formatted(input.name(), epoch, gone));
    }
  }

  private static List<TaskSnapshot> tasks(List<TaskSnapshot> snapshots, String input) {
    return snapshots.stream().filter(task -> task.operator().equals(input)).toList();
  }
}
