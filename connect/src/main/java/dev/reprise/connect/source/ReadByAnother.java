package dev.reprise.connect.source;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what two histories of one pipeline have read of a followed folder. */
public final class ReadByAnother {
  /**
   * Starts the name that stands for all the files that the other history read and forgot. It ends
   * with the time at which the last of them went. No input has it, as it is a hidden one.
   */
  private static final String FORGOTTEN = ".forgotten-";

  private ReadByAnother() {}

  public static boolean standsForForgotten(String name) {
    return name.startsWith(FORGOTTEN) && name.substring(FORGOTTEN.length()).matches("\\d{1,18}");
  }

  /** Whether {@code lost} has the name, or stands for as many forgotten files as it does. */
  public static boolean isGivenUp(String name, Set<String> lost) {
    return lost.contains(name)
        || (standsForForgotten(name)
            && lost.stream()
                .anyMatch(it -> standsForForgotten(it) && goneMillis(it) > goneMillis(name)));
  }

  private static long goneMillis(String forgotten) {
    return Long.parseLong(forgotten.substring(FORGOTTEN.length()));
  }

  /** When the last of the files that a history has forgotten went, or 0. */
  public static long forgottenUntil(List<FileRead> files) {
    return lastGone(files.stream().filter(FileRead::standsForForgotten));
  }

  private static long lastGone(Stream<FileRead> files) {
    return files.mapToLong(FileRead::goneMillis).max().orElse(0);
  }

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
      if (standsForForgotten(file.name())
          || (lister.isInput(file.name()) && !isThere(file, folder, listing))) {
        missing.add(file.name());
      }
    }
    return missing;
  }

  /**
   * The files of which the other history read more than this one has. One stands for those that it
   * has forgotten, if any went after the two histories parted.
   */
  public static List<FileRead> further(List<FileRead> others, List<FileRead> own) {
    List<FileRead> files = new ArrayList<>(remembered(others, own));
    long end = lastGone(others.stream());
    long known =
        lastGone(own.stream().filter(it -> it.standsForForgotten() || it.goneMillis() <= end));
    if (forgottenUntil(others) > known) {
      files.add(forAllForgotten(others));
    }
    return files;
  }

  /**
   * For a history that has forgotten files since the other ended: the other's files whose names it
   * has never had. One stands for the other's forgotten files, if the oldest deleted one that the
   * other remembers is among these, as those before it may have come since the two parted too.
   *
   * @param forgotten whether one of its forgotten files may have had a name
   */
  public static List<FileRead> neverHad(
      List<FileRead> others,
      List<FileRead> own,
      Predicate<String> forgotten,
      @Nullable Encoding encoding) {
    // A file that gave no record leaves no digest, so its name may have been had.
    int headers = FolderSource.hasHeaders(encoding) ? 1 : 0;
    List<FileRead> withRecords = others.stream().filter(it -> it.lines() > headers).toList();
    Set<String> names = own.stream().map(FileRead::name).collect(Collectors.toSet());
    List<FileRead> files =
        remembered(withRecords, own.stream().filter(it -> !it.standsForForgotten()).toList())
            .stream()
            // A file whose start release 0.1.0 read leaves no digest.
            .filter(it -> ReadSoFar.of(it).from() == 0)
            .filter(it -> !names.contains(it.name()) && !forgotten.test(it.name()))
            .collect(Collectors.toCollection(ArrayList::new));
    if (forgottenUntil(others) > 0
        && withRecords.stream()
            .filter(it -> it.goneMillis() > 0)
            .min(Comparator.comparingLong(FileRead::goneMillis))
            .filter(files::contains)
            .isPresent()) {
      files.add(forAllForgotten(others));
    }
    return files;
  }

  private static FileRead forAllForgotten(List<FileRead> files) {
    return new FileRead(FORGOTTEN + forgottenUntil(files), 0, "", 0, 0);
  }

  private static List<FileRead> remembered(List<FileRead> others, List<FileRead> own) {
    Set<List<Long>> reached = own.stream().map(ReadByAnother::place).collect(Collectors.toSet());
    Map<String, List<FileRead>> byName =
        own.stream().collect(Collectors.groupingBy(FileRead::name));
    long forgotten = forgottenUntil(own);
    return others.stream()
        .filter(file ->
            !file.standsForForgotten()
                && !reached.contains(place(file))
                && byName.getOrDefault(file.name(), List.of()).stream()
                    .noneMatch(later -> ReadInFolder.continues(file, later))
                && (file.goneMillis() == 0 || file.goneMillis() > forgotten))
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
