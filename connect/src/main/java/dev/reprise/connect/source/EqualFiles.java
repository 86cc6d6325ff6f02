package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.ledger.Trail;
import dev.reprise.connect.source.FolderListing.Entry;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the listed file of a directory of which another may be a copy, whole or in part. */
final class EqualFiles {
  /** So much of each file is read to sort them, unless its first record ends later. */
  private static final int HEAD_BYTES = 8 << 10;

  /** The other file, and how many of their first bytes they share. */
  record Original(String name, long shared) {}

  interface Filter {
    boolean admits(String name) throws IOException;
  }

  /** {@code trail} is null if the file has no record. */
  private record Head(Entry entry, @Nullable Trail trail, String key) {}

  private final FolderSource source;
  private final Map<String, Head> heads = new HashMap<>();
  private final Map<String, List<String>> byFirstRecord = new HashMap<>();
  private @Nullable FolderListing indexed;

  EqualFiles(FolderSource source) {
    this.source = source;
  }

  /** Of the files that this one starts with, or that start with it, the one that shares most. */
  @Nullable Original originalOf(FileScan file, FolderListing listing, Filter candidates)
      throws IOException {
    index(listing);
    Head own = requireNonNull(heads.get(file.name));
    Original best = null;
    for (String name : byFirstRecord.getOrDefault(own.key, List.of())) {
      Head other = requireNonNull(heads.get(name));
      long shared = Math.min(own.entry.length(), other.entry.length());
      if (other.entry.id().number() != own.entry.id().number()
          && (best == null || shared > best.shared)
          && !requireNonNull(own.trail).contradicts(requireNonNull(other.trail))
          && candidates.admits(name)
          && source.lister.sharedBytes(file.name, name) >= shared) {
        best = new Original(name, shared);
      }
    }
    return best;
  }

  private void index(FolderListing listing) throws IOException {
    if (listing.equals(indexed)) {
      return;
    }
    heads.keySet().retainAll(listing.inputs.keySet());
    byFirstRecord.clear();
    for (var file : listing.inputs.entrySet()) {
      Head head = heads.get(file.getKey());
      if (head == null || !head.entry.equals(file.getValue())) {
        head = headOf(file.getKey(), file.getValue());
        heads.put(file.getKey(), head);
      }
      if (head.trail != null) {
        byFirstRecord.computeIfAbsent(head.key, _ -> new ArrayList<>(1)).add(file.getKey());
      }
    }
    indexed = listing;
  }

  private Head headOf(String name, Entry entry) throws IOException {
    try {
      var scan = new FileScan(source, name, Math.min(entry.length(), HEAD_BYTES));
      if (!scan.hasRecords()) {
        scan.grownTo(entry.length());
      }
      if (scan.hasRecords()) {
        Trail trail = scan.trail(0);
        return new Head(entry, trail, trail.first(scan.marksOfARecord()));
      }
    } catch (FileSystemException _) {
      // It has gone, or may not be read, which is for its own task to find.
    }
    return new Head(entry, null, "");
  }
}
