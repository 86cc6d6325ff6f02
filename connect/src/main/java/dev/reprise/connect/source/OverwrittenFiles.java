package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Source;
import dev.reprise.formats.InputCompression;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Compares a bounded folder with its plan. */
public final class OverwrittenFiles {
  private OverwrittenFiles() {}

  /**
   * The cursor of a compressed file counts expanded bytes, and so can't be set against its length.
   */
  public static boolean hasMore(Source.Partition planned, Source.Cursor at, boolean ended) {
    boolean compressed =
        FileRange.of(planned) == null && InputCompression.ofName(planned.name()) != null;
    return !ended && (compressed || at.offset() != planned.end());
  }

  /**
   * The planned files that have gone, or no longer have their {@link PlannedEnd}. A range is named
   * if its files can't be found. An append changes neither.
   */
  public static Set<String> among(
      List<Source.Partition> planned, Store folder, Predicate<String> isInput) throws IOException {
    var lister = new FolderLister(folder, isInput);
    FolderListing listing = lister.list(false, Set.of());
    Set<String> changed = new TreeSet<>();
    Map<String, PlannedEnd> ends = new TreeMap<>();
    for (Source.Partition partition : planned) {
      FileRange range = FileRange.of(partition);
      Map<String, PlannedEnd> files =
          range == null
              ? Map.of(partition.name(), PlannedEnd.of(partition))
              : range.membersIn(listing, lister, false);
      if (files == null || !listing.inputs.keySet().containsAll(files.keySet())) {
        changed.add(partition.name());
      } else {
        ends.putAll(files);
      }
    }
    Parallel.map(
            Thread::startVirtualThread,
            List.copyOf(ends.keySet()),
            name -> {
              PlannedEnd end = requireNonNull(ends.get(name));
              return end.hasMoved(end.look(folder, name)) ? Set.of(name) : Set.<String>of();
            })
        .forEach(changed::addAll);
    return changed;
  }
}
