package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's check that two tasks have not read one followed file under two names. Neither can
 * tell, if it was renamed between their barriers and the second had never listed its first name.
 *
 * <p>Equal files may also be copies, which are all read. So at a barrier each file notes the names
 * that were listed beside it with its inode, or on S3 its length, as a bit for each name's hash.
 * Two that are equal, and of which neither was listed beside the other, are one.
 */
public final class RenamedFiles {
  /** Is noted by a file that no other is to be taken for. */
  static final long ANY_NAME = -1;

  private record Read(int task, String name, FileTraits traits) {}

  private record Twins(String input, Read earlier, Read later) {}

  private final Set<String> inputs;

  /** Every task knows these files from the start, and judges their names by itself. */
  private final Set<FileId> known;

  /** For one attempt, which follows the folders of these inputs. */
  public RenamedFiles(Set<String> inputs, List<TaskSnapshot> restored) {
    this.inputs = inputs;
    this.known =
        restored.stream()
            .filter(task -> inputs.contains(task.operator()))
            .flatMap(RenamedFiles::files)
            .filter(file -> !isObject(file.traits))
            .map(file -> file.traits.id())
            .collect(Collectors.toCollection(HashSet::new));
  }

  /**
   * For a later leader of an attempt, which does not know the files that it began with. Those that
   * seem to be one in an epoch that has passed the check were among them.
   */
  public static RenamedFiles after(Set<String> inputs, List<TaskSnapshot> committed) {
    var check = new RenamedFiles(inputs, List.of());
    check.twins(committed).stream()
        .map(twins -> twins.later.traits)
        .filter(traits -> !isObject(traits))
        .forEach(traits -> check.known.add(traits.id()));
    return check;
  }

  /** Why an epoch with these snapshots must not be committed, or null. */
  public @Nullable String problem(List<TaskSnapshot> snapshots) {
    return twins(snapshots).stream()
        .findFirst()
        .map(it ->
            "%s and %s of input '%s' seem to be one file that was renamed, and were both read, so the epoch is not committed. A file that is being written needs a name that starts with '.' or '_'"
                .formatted(it.earlier.name, it.later.name, it.input))
        .orElse(null);
  }

  private List<Twins> twins(List<TaskSnapshot> snapshots) {
    List<Twins> found = new ArrayList<>();
    Map<List<Object>, List<Read>> equal = new HashMap<>();
    for (TaskSnapshot task : snapshots) {
      for (Read file : inputs.contains(task.operator()) ? files(task).toList() : List.<Read>of()) {
        FileTraits traits = file.traits;
        if (known.contains(traits.id()) || Long.bitCount(traits.alike()) >= Long.SIZE - 1) {
          continue;
        }
        Object key = isObject(traits) ? traits.length() : traits.id();
        List<Read> others =
            equal.computeIfAbsent(
                List.of(task.operator(), key, traits.starts().getFirst()), _ -> new ArrayList<>(1));
        others.stream()
            .filter(other -> areOne(file, other))
            .findFirst()
            .ifPresent(other -> found.add(new Twins(task.operator(), other, file)));
        others.add(file);
      }
    }
    return found;
  }

  private static boolean areOne(Read one, Read other) {
    List<FileTraits.Start> starts = one.traits.starts();
    int common = Math.min(starts.size(), other.traits.starts().size());
    return one.task != other.task
        && (one.traits.alike() & bit(other.name)) == 0
        && (other.traits.alike() & bit(one.name)) == 0
        && starts.subList(0, common).equals(other.traits.starts().subList(0, common));
  }

  /** Those that were begun. An object that equals a deleted one is a new file. */
  private static Stream<Read> files(TaskSnapshot task) {
    Stream<Read> deleted =
        ReadInFolder.deleted(task).map(it -> read(task, it)).filter(it -> !isObject(it.traits));
    return Stream.concat(ReadInFolder.partitions(task).map(it -> read(task, it)), deleted)
        .filter(it -> !it.traits.starts().isEmpty());
  }

  private static Read read(TaskSnapshot task, FileRead file) {
    return new Read(task.index(), file.name(), ReadSoFar.of(file).traits());
  }

  private static boolean isObject(FileTraits traits) {
    return traits.directory() == 0;
  }

  private static long bit(String name) {
    return 1L << name.hashCode();
  }

  /** Gives what each input of a listing is to note. */
  static ToLongFunction<String> alike(FolderListing listing, boolean remote) {
    ToLongFunction<Entry> key = it -> remote ? it.length() : it.id().number();
    Map<Long, Long> once = new HashMap<>();
    Map<Long, Long> twice = new HashMap<>();
    listing.inputs.forEach((name, entry) -> {
      long group = key.applyAsLong(entry);
      twice.merge(group, once.getOrDefault(group, 0L) & bit(name), (a, b) -> a | b);
      once.merge(group, bit(name), (a, b) -> a | b);
    });
    return name -> {
      long group = key.applyAsLong(requireNonNull(listing.inputs.get(name)));
      return twice.getOrDefault(group, 0L) | (once.getOrDefault(group, 0L) & ~bit(name));
    };
  }
}
