package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * One partition that stands for all the files between two names. A plan holds only digests of them,
 * so its size is bounded.
 *
 * @param newestMillis when the last of them was written, which tells them from later files
 * @param digest of their names
 * @param planned the note of {@link PlannedFiles}, which a plan below feature level 6 lacks
 */
public record FileRange(
    String first,
    String last,
    long files,
    long newestMillis,
    String digest,
    @Nullable String planned) {
  /** In all of a plan's ranges. Each takes 16 to 36 bytes. */
  private static final int MOST_GROUPS = 16_384;

  /** Each range has a position in every commit. */
  private static final int MOST_RANGES = 256;

  /** No file's name has this in it. */
  private static final String BETWEEN = " // ";

  static List<Source.Partition> plan(NavigableMap<String, Entry> files, Store folder)
      throws IOException {
    int ranges = Math.min(MOST_RANGES, (int) Math.ceil(Math.sqrt(files.size())));
    List<Source.Partition> partitions = new ArrayList<>();
    for (var some :
        files.entrySet().stream()
            .gather(Gatherers.windowFixed(Math.ceilDiv(files.size(), ranges)))
            .toList()) {
      NavigableMap<String, Long> lengths = new TreeMap<>();
      some.forEach(it -> lengths.put(it.getKey(), it.getValue().length()));
      long newest = some.stream().mapToLong(it -> it.getValue().modifiedMillis()).max().orElse(0);
      String planned = PlannedFiles.note(lengths, MOST_GROUPS / ranges, folder);
      partitions.add(
          new Source.Partition(
              lengths.firstKey() + BETWEEN + lengths.lastKey(),
              new Cursor(0, newest + " " + digest(lengths.keySet()) + " " + planned),
              lengths.size()));
    }
    return partitions;
  }

  /** Null if the partition is one file. */
  static @Nullable FileRange of(Source.Partition partition) {
    String[] ends = partition.name().split(BETWEEN, 2);
    if (ends.length < 2) {
      return null;
    }
    String[] note = partition.start().note().split(" ", 3);
    return new FileRange(
        ends[0],
        ends[1],
        partition.end(),
        Long.parseLong(note[0]),
        note[1],
        note.length > 2 ? note[2] : null);
  }

  /** A folder's partition as the nodes of a cluster at that feature level can all read it. */
  public static Plan.Partition atLevel(Plan.Partition partition, int level) {
    FileRange range = of(SourceIntake.forSource(partition));
    return range == null || Gate.RANGE_LENGTHS.isOpenAt(level)
        ? partition
        : new Plan.Partition(range.name(), range.files, 0, range.newestMillis + " " + range.digest);
  }

  public static boolean isRange(Plan.Partition partition) {
    return partition.name().contains(BETWEEN);
  }

  String name() {
    return first + BETWEEN + last;
  }

  /** The ends of the planned files by name, or null if they are not all there. */
  @Nullable NavigableMap<String, PlannedEnd> membersIn(FolderListing listing, FolderSource source)
      throws IOException {
    return membersIn(listing, source.lister, source.lost.contains(name()));
  }

  @Nullable NavigableMap<String, PlannedEnd> membersIn(
      FolderListing listing, FolderLister lister, boolean givenUp) throws IOException {
    NavigableMap<String, Long> all = new TreeMap<>();
    NavigableMap<String, Long> old = new TreeMap<>();
    listing
        .inputs
        .subMap(first, true, last, true)
        .forEach((name, entry) -> {
          all.put(name, entry.length());
          if (entry.modifiedMillis() <= newestMillis) {
            old.put(name, entry.length());
          }
        });
    if (planned != null) {
      // A plan has one name of a hard link, unless a release up to 0.7.0 made it.
      return PlannedFiles.among(
          all,
          planned,
          name -> {
            Entry entry = Objects.requireNonNull(listing.entry(name));
            boolean second = listing.withId(entry.id()).indexOf(name) > 0;
            return second ? Long.MAX_VALUE : lister.changedMillis(name, entry);
          },
          givenUp);
    }
    if (digest.equals(digest(all.keySet()))) {
      return endsOf(all);
    }
    return digest.equals(digest(old.keySet())) ? endsOf(old) : givenUp ? endsOf(all) : null;
  }

  private static NavigableMap<String, PlannedEnd> endsOf(Map<String, Long> lengths) {
    NavigableMap<String, PlannedEnd> ends = new TreeMap<>();
    lengths.forEach((name, length) -> ends.put(name, new PlannedEnd(length, "")));
    return ends;
  }

  private static String digest(Collection<String> names) {
    return UUID.nameUUIDFromBytes(String.join(BETWEEN, names).getBytes(UTF_8)).toString();
  }
}
