package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one followed folder has given since some snapshots, as its later commits show it. */
public final class ReadInFolder {
  public final String input;
  private final Set<String> atStart = new HashSet<>();
  private final Map<String, FileRead> owed = new TreeMap<>();
  private Map<String, FileRead> partitions = new HashMap<>();
  private Set<String> deleted = new HashSet<>();
  private List<FileRead> waiting = List.of();

  /** The snapshots here and below are this input's. */
  public ReadInFolder(String input, List<TaskSnapshot> start) {
    this.input = input;
    for (TaskSnapshot task : start) {
      deleted(task).forEach(file -> deleted.add(place(file)));
      partitions(task).forEach(file -> partitions.put(file.name(), file));
      task.readAgain().forEach(this::demand);
    }
    atStart.addAll(deleted);
    partitions.values().forEach(file -> atStart.add(place(file)));
  }

  /**
   * Takes a later commit. A file that goes on in it is owed only as far as it finally gets.
   *
   * @return the most records that its files can have given since the last one that was taken
   */
  public long take(List<TaskSnapshot> tasks) {
    Map<String, FileRead> now = new HashMap<>();
    Set<String> gone = new HashSet<>();
    long records = 0;
    for (TaskSnapshot task : tasks) {
      task.readAgain().forEach(this::demand);
      for (FileRead file : deleted(task).toList()) {
        owe(file);
        gone.add(place(file));
        records += deleted.contains(place(file)) ? 0 : growth(file);
      }
      for (FileRead file : partitions(task).toList()) {
        now.put(file.name(), file);
        records += growth(file);
      }
    }
    for (FileRead file : partitions.values()) {
      FileRead later = now.get(file.name());
      if (later == null || !continues(file, later)) {
        owe(file);
      }
    }
    partitions = now;
    deleted = gone;
    waiting = tasks.stream().flatMap(it -> it.deleted().stream()).filter(FileRead::waits).toList();
    return records;
  }

  /** Whether a source has never run, and has no snapshot but one that says what it owes. */
  static boolean isBeforeFirstEpoch(List<TaskSnapshot> restored) {
    return restored.stream().allMatch(TaskSnapshot::precedesFirstEpoch);
  }

  /** Whether a source that goes on from these gives {@code repeats=new} its present meaning. */
  public static boolean takesNewForBatches(List<TaskSnapshot> restored) {
    var ledgers = restored.stream().flatMap(it -> Stream.ofNullable(it.ledger())).toList();
    return ledgers.isEmpty()
        ? isBeforeFirstEpoch(restored)
        : ledgers.stream().anyMatch(it -> it.newMeansBatches());
  }

  private long growth(FileRead file) {
    FileRead before = partitions.get(file.name());
    return file.lines() - (before != null && continues(before, file) ? before.lines() : 0);
  }

  static boolean continues(FileRead file, FileRead later) {
    return ReadSoFar.of(file).leadsTo(ReadSoFar.of(later));
  }

  private void owe(FileRead file) {
    if (file.offset() > 0 && !atStart.contains(place(file))) {
      demand(file);
    }
  }

  /** Owes a file that was known to have more, even if none of that was read. */
  public void demand(FileRead file) {
    owed.put(file.saysMendable() ? file.name() + "/" : place(file), file);
  }

  /** Call it once the last commit has been taken. */
  public List<FileRead> owed() {
    for (FileRead file : partitions.values()) {
      owe(file);
      if (!ReadSoFar.of(file).all()) {
        demand(file);
      }
    }
    waiting.forEach(this::demand);
    return List.copyOf(owed.values());
  }

  /** The names that are owed, and that the last commit no longer followed. */
  public Stream<String> goneNames() {
    return owed().stream()
        .filter(it -> !waiting.contains(it))
        .map(FileRead::name)
        .filter(it -> !partitions.containsKey(it))
        .distinct();
  }

  static String place(FileRead file) {
    ReadSoFar read = ReadSoFar.of(file);
    String name = RotatedName.logOf(file.name());
    return name + "/" + read.version() + " " + file.offset() + " " + read.crc32c();
  }

  /** Whether these snapshots have forgotten a file that may have gone after that earlier epoch. */
  public static boolean forgotSince(Epoch before, List<TaskSnapshot> tasks) {
    return tasks.stream()
        .map(TaskSnapshot::deleted)
        .anyMatch(files ->
            !files.isEmpty()
                && mayHaveForgotten(files, tasks.size())
                && files.getFirst().goneMillis() > before.startMillis());
  }

  /** Up to release 0.3.0, a task said nothing of it, and forgot none until it had its share. */
  private static boolean mayHaveForgotten(List<FileRead> deleted, int tasks) {
    FileRead first = deleted.getFirst();
    return first.standsForForgotten()
        || (ReadSoFar.of(first).traits().equals(FileTraits.NONE)
            && deleted.size() >= Math.max(8, RecentlyDeleted.KEPT_BY_AN_INPUT / tasks));
  }

  static Stream<FileRead> deleted(TaskSnapshot task) {
    return task.deleted().stream().filter(file -> !file.standsForForgotten() && !file.waits());
  }

  public static Stream<FileRead> partitions(TaskSnapshot task) {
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
