package dev.reprise.connect.source;

import dev.reprise.connect.ledger.Ledger;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * Names each object of a feed of batches that has gone while an equal later one stays. That is how
 * a rename ends, and it is also what a cleaner does to two equal batches, so both are read.
 */
final class RenamedBatches {
  private final FolderSource source;
  private final Ledger ledger;
  private final EqualObjects equalObjects;

  /** The object that went, by the name of the one that stays. */
  private final Map<String, String> originals = new TreeMap<>();

  RenamedBatches(FolderSource source, FolderSource.Following means) {
    this.source = source;
    this.ledger = means.ledger();
    this.equalObjects = means.listings().equalObjects;
  }

  void restore(FileRead gone) throws IOException {
    String copy = ledger.copyOf(gone.name());
    if (copy != null && !copy.isEmpty()) {
      originals.put(copy, gone.name());
    }
  }

  void left(String name, ReadSoFar read, FolderListing listing) throws IOException {
    String copy =
        listing.inputs.containsKey(name) ? null : equalObjects.laterCopyOf(read, listing, source);
    if (copy != null && !source.lost.contains(name)) {
      ledger.noteCopy(name, copy);
      originals.put(copy, name);
    }
  }

  void addNotices(FolderListing listing, Map<String, String> notices) {
    for (var each : Map.copyOf(originals).entrySet()) {
      if (!listing.inputs.containsKey(each.getKey()) || source.lost.contains(each.getValue())) {
        ledger.noteCopy(each.getValue(), "");
        originals.remove(each.getKey());
      }
    }
    originals.forEach((copy, name) ->
        notices.put(
            copy,
            "%s in %s may have been renamed %s, and its records read twice, since repeats=new reads equal objects. To end this notice add %s, or copies=new if objects are never renamed"
                .formatted(name, source.folder.url(), copy, FolderSource.lostOption(name))));
  }
}
