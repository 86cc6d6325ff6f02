package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds a task's files that have grown since they were given names that are not input, as a rotated
 * log does until its writer reopens it. The ledger knows each by its id, whatever has its name now.
 * It names those that {@link RotatedLogs} does not read.
 */
final class GrownElsewhere {
  private final FolderSource source;
  private final Ledger ledger;
  private final RotatedLogs rotated;

  /** What was read of each, by the name that it has now. */
  private final Map<String, FileRead> grown = new HashMap<>();

  private Map<String, Entry> judged = Map.of();

  GrownElsewhere(FolderSource source, Ledger ledger, RotatedLogs rotated) {
    this.rotated = rotated;
    this.source = source;
    this.ledger = ledger;
  }

  Stream<FileRead> files() {
    return grown.values().stream();
  }

  /**
   * Judges a listing. The {@code recent} files are also sought by their inodes, which finds them in
   * hidden folders, and where growing changes an id.
   */
  void look(FolderListing listing, Stream<FileRead> recent) throws IOException {
    List<FileRead> sought =
        listing.others.isEmpty() ? List.of() : Stream.concat(recent, files()).toList();
    grown
        .keySet()
        .removeIf(
            name -> FolderLister.isInHiddenFolder(name) ? listing.deep : hasChanged(name, listing));
    for (var file : listing.passedOver.entrySet()) {
      FileRead read =
          hasChanged(file.getKey(), listing) ? ledger.readingOf(file.getValue().id().key()) : null;
      if (read != null) {
        judge(file.getKey(), file.getValue(), read, listing);
      }
    }
    judged = listing.passedOver;
    for (FileRead read : sought) {
      for (String name : listing.withInodeOf(ReadSoFar.of(read).traits().id())) {
        Entry entry = requireNonNull(listing.entry(name));
        if (entry.length() > read.offset()) {
          // It may have come back since, and been read further.
          FileRead known = ledger.readingOf(entry.id().key());
          if (known != null || (read.offset() > 0 && !RotatedName.is(read.name()))) {
            judge(name, entry, requireNonNullElse(known, read), listing);
          }
        }
      }
    }
  }

  private boolean hasChanged(String name, FolderListing listing) {
    Entry now = listing.passedOver.get(name);
    return now == null || !now.equals(judged.get(name));
  }

  private void judge(String name, Entry entry, FileRead read, FolderListing listing)
      throws IOException {
    if (!name.equals(read.name())
        && entry.length() > read.offset()
        && listing.withInodeOf(entry.id()).stream().noneMatch(listing.inputs::containsKey)
        && !rotated.follows(read, listing)
        && ReadSoFar.of(read).isLastIn(source.folder, name)) {
      grown.put(name, read);
    }
  }

  void addNotices(FolderListing listing, Map<String, String> notices) {
    grown.forEach((name, read) ->
        notices.put(
            name,
            "%s in %s was renamed %s, which is not input, and has grown since: %srename it back to have the rest read%s"
                .formatted(
                    read.name(),
                    source.folder.url(),
                    name,
                    listing.inputs.containsKey(read.name())
                        ? "rotate the new file too, and then "
                        : "",
                    rotated.areDeclared() ? "" : ", or give the input repeats=rotated")));
  }
}
