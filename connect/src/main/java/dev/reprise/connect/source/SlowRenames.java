package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.source.FolderListing.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the objects that may have been read twice, as the copies in slow renames. Until its
 * original goes, such a copy is just like a second batch, and so has been read.
 */
final class SlowRenames {
  private static final Logger LOG = LoggerFactory.getLogger(SlowRenames.class);
  private static final long NAMED_NANOS = Duration.ofHours(1).toNanos();

  /**
   * A copy may have another ETag, but rows of fixed width give all of a feed's objects one length.
   */
  private static final int MOST_COMPARED = 4;

  private record Notice(String text, long sinceNanos) {}

  private final FolderSource source;
  private final Map<String, Notice> byCopy = new HashMap<>();

  SlowRenames(FolderSource source) {
    this.source = source;
  }

  /** Looks for a later object with the bytes of one that is no longer followed. */
  void left(FollowedFile file, FolderListing listing) throws IOException {
    if (!source.remote || !file.gaveRecords() || listing.inputs.containsKey(file.name)) {
      return;
    }
    FileTraits was = file.read.traits();
    List<String> likeliest =
        listing.inputs.entrySet().stream()
            .filter(it ->
                it.getValue().length() == file.read.offset()
                    && it.getValue().modifiedMillis() >= was.modifiedMillis())
            .sorted(
                Comparator.comparing(
                        (Map.Entry<String, Entry> it) -> !it.getValue().version().equals(was.id()))
                    .thenComparingLong(it -> -it.getValue().modifiedMillis()))
            .limit(MOST_COMPARED)
            .map(Map.Entry::getKey)
            .toList();
    for (String other : likeliest) {
      boolean sameTag =
          was.id().isKnown() && requireNonNull(listing.entry(other)).version().equals(was.id());
      if (sameTag
          || (FileFate.mayStartAlike(file, other, listing)
              && file.read.isLastIn(source.folder, other))) {
        String text =
            "%s in %s came with the bytes of %s, which has now gone. If that was a rename and not a second batch, its records are read twice. Put each object under its final name"
                .formatted(other, source.folder.url(), file.name);
        LOG.warn("{}", text);
        byCopy.put(other, new Notice(text, System.nanoTime()));
        return;
      }
    }
  }

  void addNotices(Map<String, String> notices) {
    byCopy.values().removeIf(it -> System.nanoTime() - it.sinceNanos > NAMED_NANOS);
    // Status shows one notice, and any other asks for something to be done.
    if (notices.isEmpty()) {
      byCopy.forEach((name, it) -> notices.put(name, it.text));
    }
  }
}
