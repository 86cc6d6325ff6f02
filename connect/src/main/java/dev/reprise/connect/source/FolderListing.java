package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.store.manifest.Gate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an input folder held at {@code nanos} or later. Only its lister writes to it, and the tasks
 * that follow a bucket share it.
 */
final class FolderListing {
  /**
   * An object has no id here, but the id that its present version has, if it is listed.
   *
   * @param volume the nearest of its subfolders that is a link's target or a mount, if any
   */
  record Entry(
      long length, FileId id, long modifiedMillis, FileId version, @Nullable Directory volume) {
    Entry(long length, FileId id, long modifiedMillis, FileId version) {
      this(length, id, modifiedMillis, version, null);
    }

    Entry(long length, FileId id, long modifiedMillis) {
      this(length, id, modifiedMillis, FileId.UNKNOWN);
    }

    /** The same file with an earlier length and time of writing. */
    Entry asItWas(FileTraits earlier) {
      return new Entry(earlier.length(), id, earlier.modifiedMillis(), version, volume);
    }
  }

  /**
   * A directory, by numbers that all nodes agree on, and by a key that holds on this one.
   *
   * @param id also has its time of birth, since the tops of all volumes of a kind share an inode
   */
  record Directory(long inode, long id, @Nullable Object key) {
    long noteAt(int level) {
      return Gate.DIRECTORY_IDS.isOpenAt(level) ? id : inode;
    }

    /** The birth is in an id's upper half, and another node may have known it. */
    boolean wasNotedAs(long noted) {
      return id == inode ? (int) noted == (int) inode : noted == id || noted == inode;
    }

    boolean isSameAs(Directory other) {
      return other.wasNotedAs(id) && (key == null || other.key == null || key.equals(other.key));
    }
  }

  final long nanos;
  final NavigableMap<String, Entry> inputs = new TreeMap<>();

  /** Whether it looked in hidden folders, which may be large archives. */
  final boolean deep;

  /** Of the files that are hidden, or that the pattern leaves out, those that were sought. */
  final Map<String, Entry> others = new HashMap<>();

  /** All such files, but for those in hidden folders. */
  final Map<String, Entry> passedOver = new HashMap<>();

  /** Those in hidden folders, if it is deep and its lister notes them. */
  final Map<String, Entry> hidden = new HashMap<>();

  /** Names that lead through a link to a file that is among the inputs under another name. */
  final Set<String> aliases = new TreeSet<>();

  /** What may be input, or hold some, and can't be read: for each, a sentence that says why. */
  final NavigableMap<String, String> unusable = new TreeMap<>();

  /** What the names start with in each folder that has the log of a Delta table. */
  final Set<String> deltaTables = new TreeSet<>();

  /** Null on S3, and if there was none, or it was swapped while it was listed. */
  @Nullable Directory directory;

  /** The first bytes of the files that were compared with one that had gone. */
  final Map<String, byte[]> heads = new ConcurrentHashMap<>();

  private volatile @Nullable Map<Long, List<String>> byInode;

  FolderListing(boolean deep) {
    this(deep, System.nanoTime());
  }

  private FolderListing(boolean deep, long nanos) {
    this.deep = deep;
    this.nanos = nanos;
  }

  /**
   * A bucket's listing with the objects that only an earlier one has. Each may have been renamed to
   * a page that had been passed, so it has left only once two listings lack it.
   */
  FolderListing keeping(FolderListing earlier) {
    var both = new FolderListing(deep, nanos);
    both.inputs.putAll(earlier.inputs);
    both.inputs.putAll(inputs);
    both.unusable.putAll(unusable);
    return both;
  }

  @Nullable Entry entry(String name) {
    Entry input = inputs.get(name);
    Entry other = input != null ? input : others.getOrDefault(name, passedOver.get(name));
    return other != null ? other : hidden.get(name);
  }

  Stream<Map.Entry<String, Entry>> notInput() {
    return Stream.concat(passedOver.entrySet().stream(), hidden.entrySet().stream());
  }

  /** The names, of inputs or not, that have this id's inode. */
  List<String> withInodeOf(FileId id) {
    if (byInode == null) {
      Map<Long, List<String>> names = new HashMap<>();
      for (var files : List.of(inputs, others, passedOver, hidden)) {
        files.forEach((name, entry) -> {
          List<String> known = names.computeIfAbsent(entry.id.number(), _ -> new ArrayList<>(1));
          if (!known.contains(name)) {
            known.add(name);
          }
        });
      }
      byInode = names;
    }
    return id.isKnown() ? byInode.getOrDefault(id.number(), List.of()) : List.of();
  }

  /** The names that this very file has. Inputs come first. */
  List<String> withId(FileId id) {
    return withInodeOf(id).stream()
        .filter(name -> requireNonNull(entry(name)).id().equals(id))
        .toList();
  }

  /** Whether the name, or a folder above it, could not be looked at. */
  boolean hides(String name) {
    for (int end = name.length(); end > 0; end = name.lastIndexOf('/', end - 1)) {
      if (unusable.containsKey(name.substring(0, end))) {
        return true;
      }
    }
    return false;
  }

  /** Whether another directory has taken the place of the one in which a file was seen. */
  boolean hasMovedSince(FileTraits file) {
    return directory != null && !directory.wasNotedAs(file.directory());
  }
}
