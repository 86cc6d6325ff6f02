package dev.reprise.connect.source;

import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares what two histories of one pipeline have read of a followed folder. */
public final class ReadByAnother {

  private ReadByAnother() {}

  /**
   * The files of which the other history read more than this one has, or still can.
   *
   * @param isInput as the input's pattern has it
   */
  public static Set<String> missing(
      List<FileRead> others, List<FileRead> own, Store folder, Predicate<String> isInput)
      throws IOException {
    var lister = new FolderLister(folder, isInput);
    Set<Long> rotated =
        others.stream()
            .filter(it -> RotatedName.is(it.name()))
            .map(it -> ReadSoFar.of(it).traits().id().number())
            .collect(Collectors.toSet());
    FolderListing listing = lister.list(!rotated.isEmpty(), rotated);
    Set<String> missing = new TreeSet<>();
    Map<String, Long> generations = new HashMap<>();
    for (FileRead file : further(others, own)) {
      // One file can't stand for two that had its name, even if their bytes were equal.
      long generation = ReadSoFar.of(file).version();
      boolean second = generations.computeIfAbsent(file.name(), _ -> generation) != generation;
      if (lister.isInput(RotatedName.logOf(file.name()))
          && (second || !isThere(file, folder, listing))) {
        missing.add(file.name());
      }
    }
    return missing;
  }

  /** The files of which the other history read more than this one has. */
  private static List<FileRead> further(List<FileRead> others, List<FileRead> own) {
    Set<String> reached =
        own.stream()
            .filter(it -> !it.standsForForgotten())
            .map(ReadInFolder::place)
            .collect(Collectors.toSet());
    Map<String, List<FileRead>> byName =
        own.stream().collect(Collectors.groupingBy(FileRead::name));

    return others.stream()
        .filter(file ->
            !file.standsForForgotten()
                && !reached.contains(ReadInFolder.place(file))
                && byName.getOrDefault(file.name(), List.of()).stream()
                    .noneMatch(later -> ReadInFolder.continues(file, later)))
        .toList();
  }

  private static boolean isThere(FileRead file, Store folder, FolderListing listing)
      throws IOException {
    ReadSoFar read = ReadSoFar.of(file);
    Set<String> names = new LinkedHashSet<>(List.of(file.name()));
    FileId id = read.traits().id();
    // A later file with the same bytes may well have been given its inode.
    names.addAll(listing.withId(id));
    boolean rotated = RotatedName.is(file.name());
    for (String name : rotated ? listing.withId(id) : names) {
      FolderListing.Entry now = rotated ? listing.entry(name) : listing.inputs.get(name);
      // A file that has been written to since may have been edited, and not only appended to.
      boolean same =
          now != null
              && id.isKnown()
              && (id.equals(now.version())
                  || (id.equals(now.id())
                      && now.modifiedMillis() == read.traits().modifiedMillis()));
      if (now != null && (same ? read.isLastIn(folder, name) : read.startsFile(folder, name))) {
        return true;
      }
    }
    return false;
  }
}
