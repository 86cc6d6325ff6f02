package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The names and lengths that a range's files had at submission, in a note of bounded size.
 *
 * <p>Files are grouped by the hashes of their names, and each group has a count and three sums.
 * Those show which of the files that are there now were planned, and give the planned length of one
 * in each group that has changed. Where the note has room, each file is a group of its own, and has
 * the checksum of its {@link PlannedEnd}. Without that, an edit can't be told from an append.
 */
final class PlannedFiles {
  /** So many of a group's files may have changed after another was added to it. */
  private static final int MOST_OUT_OF_TURN = 2;

  private static final long UNGROUPED = Long.MAX_VALUE;

  private record File(String name, long hash, long length) {}

  private record Sums(int files, long hashes, long lengths, long products) {
    static Sums of(List<File> files) {
      return new Sums(
          files.size(),
          files.stream().mapToLong(File::hash).sum(),
          files.stream().mapToLong(File::length).sum(),
          files.stream().mapToLong(it -> it.hash * it.length).sum());
    }
  }

  interface ChangeTimes {
    /** When a file was last written, or given its name. */
    long millisOf(String name) throws IOException;
  }

  private PlannedFiles() {}

  static String note(Map<String, Long> lengths, int mostGroups, Store folder) throws IOException {
    long modulus = lengths.size() <= mostGroups ? UNGROUPED : mostGroups;
    Map<String, String> tails = new HashMap<>();
    if (modulus == UNGROUPED) {
      Parallel.map(
              Thread::startVirtualThread,
              List.copyOf(lengths.entrySet()),
              it -> PlannedEnd.plan(folder, it.getKey(), it.getValue()))
          .forEach(it -> tails.put(it.name(), it.start().note()));
    }
    var out = new ByteWriter();
    out.writeVarint(modulus);
    new TreeMap<>(groups(lengths, modulus))
        .forEach((group, files) -> {
          Sums sums = Sums.of(files);
          out.writeVarint(sums.files);
          out.writeZigzag(sums.hashes);
          out.writeVarint(sums.lengths);
          if (sums.files > 1) {
            out.writeVarint(group);
            out.writeZigzag(sums.products);
          } else if (modulus == UNGROUPED) {
            out.writeVarint(Long.parseLong(requireNonNull(tails.get(files.getFirst().name)), 16));
          }
        });
    return Base64.getEncoder().encodeToString(out.toArray());
  }

  private static Map<Long, List<File>> groups(Map<String, Long> lengths, long modulus) {
    return lengths.entrySet().stream()
        .map(it -> new File(it.getKey(), FileId.hash(it.getKey()), it.getValue()))
        .collect(groupingBy(it -> Math.floorMod(it.hash, modulus)));
  }

  /**
   * The planned files and their planned lengths, or null if those can't be found among these.
   *
   * @param givenUp whether a group that can't be is to be taken as it is now
   */
  static @Nullable NavigableMap<String, PlannedEnd> among(
      Map<String, Long> lengths, String note, ChangeTimes times, boolean givenUp)
      throws IOException {
    var in = new ByteReader(Base64.getDecoder().decode(note));
    long modulus = in.readVarint();
    Map<Long, List<File>> groups = groups(lengths, modulus);
    NavigableMap<String, PlannedEnd> planned = new TreeMap<>();
    while (in.remaining() > 0) {
      int count = Math.toIntExact(in.readVarint());
      long hashes = in.readZigzag();
      long bytes = in.readVarint();
      long group = count > 1 ? in.readVarint() : Math.floorMod(hashes, modulus);
      var sums = new Sums(count, hashes, bytes, count > 1 ? in.readZigzag() : hashes * bytes);
      String tail = count == 1 && modulus == UNGROUPED ? Long.toHexString(in.readVarint()) : "";
      List<File> now = groups.getOrDefault(group, List.of());
      List<File> members = members(now, sums, times);
      List<File> found =
          members == null || (tail.isEmpty() && Sums.of(members).lengths > bytes)
              ? null
              : withPlannedLengths(members, sums);
      if (found == null && !givenUp) {
        return null;
      }
      for (File file : found != null ? found : members != null ? members : now) {
        planned.put(file.name, new PlannedEnd(file.length, tail));
      }
    }
    return planned;
  }

  /** Times only choose what is tried. The hashes decide. */
  private static @Nullable List<File> members(List<File> now, Sums sums, ChangeTimes times)
      throws IOException {
    List<File> oldestFirst = new ArrayList<>(now);
    if (now.size() > sums.files) {
      Map<File, Long> changed = new HashMap<>();
      for (File file : now) {
        changed.put(file, times.millisOf(file.name));
      }
      oldestFirst.sort(Comparator.comparingLong(it -> changed.getOrDefault(it, 0L)));
    }
    for (int later = 0;
        later <= Math.min(MOST_OUT_OF_TURN, sums.files) && now.size() >= sums.files;
        later++) {
      List<File> chosen = new ArrayList<>(oldestFirst.subList(0, sums.files - later));
      List<File> rest = oldestFirst.subList(chosen.size(), now.size());
      if (choose(rest, later, sums.hashes - Sums.of(chosen).hashes, chosen)) {
        return chosen;
      }
    }
    return null;
  }

  /** Adds so many of the files whose hashes have that sum, and returns whether there are such. */
  private static boolean choose(List<File> files, int count, long hashes, List<File> chosen) {
    for (int i = 0; count > 0 && i < files.size(); i++) {
      if (choose(
          files.subList(i + 1, files.size()), count - 1, hashes - files.get(i).hash, chosen)) {
        return chosen.add(files.get(i));
      }
    }
    return count == 0 && hashes == 0;
  }

  private static @Nullable List<File> withPlannedLengths(List<File> members, Sums planned) {
    Sums now = Sums.of(members);
    long growth = now.lengths - planned.lengths;
    for (int i = 0; i < members.size(); i++) {
      File file = members.get(i);
      if (now.products - planned.products == file.hash * growth) {
        List<File> found = new ArrayList<>(members);
        found.set(i, new File(file.name, file.hash, file.length - growth));
        return found;
      }
    }
    return null;
  }
}
