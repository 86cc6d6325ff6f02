package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.reprise.connect.ledger.FileEnd;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.Parallel;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Finds the listed object of which another may be a copy. A bucket that encrypts, or a copy in
 * parts, gives equal bytes another ETag, so objects of one length are also compared by how they
 * end, and then in full. The tasks of one node share it. Thread-safe.
 */
final class EqualObjects {
  private record Listed(String name, Entry entry) {}

  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Listed, FileEnd> ends = new HashMap<>();
  private final Map<Listed, Integer> checksums = new HashMap<>();
  private @Nullable FolderListing indexed;
  private Map<Long, List<Listed>> byLength = Map.of();
  private final Map<Long, Map<FileEnd, List<Listed>>> byEnd = new HashMap<>();

  /** The name of another object that has just this one's bytes, or null. */
  @Nullable String originalOf(
      String name, FolderListing listing, FolderSource source, EqualFiles.Filter candidates)
      throws IOException {
    var own = new Listed(name, requireNonNull(listing.inputs.get(name)));
    lock.lock();
    try {
      index(listing);
      List<Listed> alike = requireNonNull(byLength.get(own.entry.length()));
      if (alike.size() == 1 || own.entry.length() == 0) {
        return null;
      }
      for (Listed other : alike) {
        if (own.entry.version().isKnown()
            && own.entry.version().equals(other.entry.version())
            && !other.equals(own)
            && candidates.admits(other.name)) {
          return other.name;
        }
      }
      for (Listed other : endingLike(own, alike, source)) {
        if (!other.equals(own)
            && candidates.admits(other.name)
            && haveSameBytes(own, other, source)) {
          return other.name;
        }
      }
      return null;
    } finally {
      lock.unlock();
    }
  }

  /** The name of an object that has the bytes of one that has gone and is no older, or null. */
  @Nullable String laterCopyOf(ReadSoFar gone, FolderListing listing, FolderSource source)
      throws IOException {
    FileTraits was = gone.traits();
    lock.lock();
    try {
      index(listing);
      List<Listed> later =
          byLength.getOrDefault(gone.offset(), List.of()).stream()
              .filter(it -> it.entry.modifiedMillis() >= was.modifiedMillis())
              .toList();
      for (Listed other : later) {
        if (was.id().isKnown() && was.id().equals(other.entry.version())) {
          return other.name;
        }
      }
      readEnds(was.end().isKnown() ? later : List.of(), source);
      for (Listed other : later) {
        if (was.end().isKnown()
            && was.end().equals(ends.get(other))
            && gone.startsFile(source.folder, other.name)) {
          return other.name;
        }
      }
      return null;
    } finally {
      lock.unlock();
    }
  }

  private void readEnds(List<Listed> objects, FolderSource source) throws IOException {
    List<Listed> unread = objects.stream().filter(it -> !ends.containsKey(it)).toList();
    var read = Parallel.map(Thread::startVirtualThread, unread, it -> end(it, source)).iterator();
    unread.forEach(it -> ends.put(it, read.next()));
  }

  private void index(FolderListing listing) {
    if (!listing.equals(indexed)) {
      indexed = listing;
      byEnd.clear();
      byLength =
          listing.inputs.entrySet().stream()
              .map(it -> new Listed(it.getKey(), it.getValue()))
              .collect(groupingBy(it -> it.entry.length()));
      for (var known : List.of(ends.keySet(), checksums.keySet())) {
        known.removeIf(it -> !it.entry.equals(listing.inputs.get(it.name)));
      }
    }
  }

  private List<Listed> endingLike(Listed own, List<Listed> alike, FolderSource source)
      throws IOException {
    if (!byEnd.containsKey(own.entry.length())) {
      readEnds(alike, source);
      byEnd.put(
          own.entry.length(),
          alike.stream().collect(groupingBy(it -> requireNonNull(ends.get(it)))));
    }
    FileEnd end = requireNonNull(ends.get(own));
    return end.isKnown()
        ? requireNonNull(byEnd.get(own.entry.length())).getOrDefault(end, List.of())
        : List.of();
  }

  /** An object that is archived can't be read, and neither can it be copied. */
  private static FileEnd end(Listed object, FolderSource source) throws IOException {
    try {
      return FileEnd.of(source.folder, object.name, object.entry.length());
    } catch (AccessDeniedException _) {
      return FileEnd.UNKNOWN;
    }
  }

  /** If either can no longer be read, their ends are all the evidence that there will be. */
  private boolean haveSameBytes(Listed own, Listed other, FolderSource source) throws IOException {
    try {
      return checksum(own, source) == checksum(other, source);
    } catch (NoSuchFileException | AccessDeniedException _) {
      return true;
    }
  }

  private int checksum(Listed object, FolderSource source) throws IOException {
    Integer known = checksums.get(object);
    if (known == null) {
      long length = object.entry.length();
      known = new FileScan(source, object.name, length).upTo(length).read().crc32c();
      checksums.put(object, known);
    }
    return known;
  }
}
