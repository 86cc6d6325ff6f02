package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.source.FolderListing.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * One partition that stands for all the files between two names. A plan holds only a digest of
 * their names, so its size does not grow with the folder.
 *
 * @param newestMillis when the last of them was written, which tells them from later files
 */
record FileRange(String first, String last, long files, long newestMillis, String digest) {
  /** Each range has a position in every commit. */
  private static final int MOST_RANGES = 256;

  /** No file's name has this in it. */
  private static final String BETWEEN = " // ";

  static List<Source.Partition> plan(NavigableMap<String, Entry> files) {
    int ranges = Math.min(MOST_RANGES, (int) Math.ceil(Math.sqrt(files.size())));
    List<Source.Partition> partitions = new ArrayList<>();
    files.entrySet().stream()
        .gather(Gatherers.windowFixed(Math.ceilDiv(files.size(), ranges)))
        .forEach(some -> {
          List<String> names = some.stream().map(Map.Entry::getKey).toList();
          long newest =
              some.stream().mapToLong(it -> it.getValue().modifiedMillis()).max().orElse(0);
          partitions.add(
              new Source.Partition(
                  names.getFirst() + BETWEEN + names.getLast(),
                  new Cursor(0, newest + " " + digest(names)),
                  names.size()));
        });
    return partitions;
  }

  /** Null if the partition is one file. */
  static @Nullable FileRange of(Source.Partition partition) {
    String[] ends = partition.name().split(BETWEEN, 2);
    if (ends.length < 2) {
      return null;
    }
    String[] note = partition.start().note().split(" ", 2);
    return new FileRange(ends[0], ends[1], partition.end(), Long.parseLong(note[0]), note[1]);
  }

  String name() {
    return first + BETWEEN + last;
  }

  /**
   * The lengths of the planned files by name, or null if they are not all there.
   *
   * @param lost the files and ranges that may be missing
   */
  @Nullable NavigableMap<String, Long> membersIn(FolderListing listing, Set<String> lost) {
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
    if (digest.equals(digest(all.keySet()))) {
      return all;
    }
    return digest.equals(digest(old.keySet())) ? old : lost.contains(name()) ? all : null;
  }

  private static String digest(Collection<String> names) {
    return UUID.nameUUIDFromBytes(String.join(BETWEEN, names).getBytes(UTF_8)).toString();
  }
}
