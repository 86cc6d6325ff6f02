package dev.reprise.connect.source;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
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
    FolderListing listing = lister.list(false, Set.of());
    Set<String> missing = new TreeSet<>();
    for (FileRead file : further(others, own)) {
      if (lister.isInput(file.name()) && !isThere(file, folder, listing)) {
        missing.add(file.name());
      }
    }
    return missing;
  }

  /**
   * Whether the other history's list names every file that it read since the two parted. A list
   * keeps only the latest deleted files, so that is sure only if it has dropped none since then.
   */
  public static boolean namesAll(List<FileRead> others, List<FileRead> own) {
    return others.stream().filter(FileRead::standsForForgotten).allMatch(own::contains);
  }

  /** The files of which the other history read more than this one has. */
  private static List<FileRead> further(List<FileRead> others, List<FileRead> own) {
    Set<List<Long>> reached = own.stream().map(ReadByAnother::place).collect(Collectors.toSet());
    Map<String, List<FileRead>> byName =
        own.stream().collect(Collectors.groupingBy(FileRead::name));

    return others.stream()
        .filter(file ->
            !file.standsForForgotten()
                && !reached.contains(place(file))
                && byName.getOrDefault(file.name(), List.of()).stream()
                    .noneMatch(later -> ReadInFolder.continues(file, later)))
        .toList();
  }

  /** What was read, under whichever name. */
  private static List<Long> place(FileRead file) {
    return file.standsForForgotten()
        ? List.of()
        : List.of(file.offset(), (long) ReadSoFar.of(file).crc32c());
  }

  private static boolean isThere(FileRead file, Store folder, FolderListing listing)
      throws IOException {
    ReadSoFar read = ReadSoFar.of(file);
    Set<String> names = new LinkedHashSet<>(List.of(file.name()));
    listing.withInodeOf(read.traits().id()).forEach(names::add);
    for (String name : names) {
      if (listing.inputs.containsKey(name) && read.isLastIn(folder, name)) {
        return true;
      }
    }
    return false;
  }
}
