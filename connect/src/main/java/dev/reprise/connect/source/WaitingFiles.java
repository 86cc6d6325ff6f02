package dev.reprise.connect.source;

import dev.reprise.connect.forgotten.FileEnd;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The followed files that are not opened, since they may be deleted ones come back. They may as
 * well be new, so one that goes or is replaced stops the input, as any unread file does. Only a
 * file that has just the bytes that were read under its name may go, and it is named when it does.
 */
final class WaitingFiles {
  private static final Logger LOG = LoggerFactory.getLogger(WaitingFiles.class);
  private static final long NAMED_NANOS = Duration.ofMinutes(10).toNanos();

  /** {@code listed} is null until this attempt has looked at the file. */
  private record Waiting(ReadSoFar file, @Nullable Entry listed, boolean exactCopy) {}

  private final FolderSource source;
  private final SeenFiles seen;
  private final Map<String, Waiting> files = new TreeMap<>();

  /** When each exact copy went. */
  private final Map<String, Long> wentAt = new HashMap<>();

  WaitingFiles(FolderSource source, SeenFiles seen, List<FileRead> restored) {
    this.source = source;
    this.seen = seen;
    restored.forEach(it -> files.put(it.name(), new Waiting(ReadSoFar.of(it), null, false)));
  }

  /** {@code unread} describes the file as it is listed. */
  void add(String name, Entry entry, ReadSoFar unread, boolean exactCopy) throws IOException {
    Waiting was = files.get(name);
    if (was == null || !entry.equals(was.listed) || was.exactCopy != exactCopy) {
      ReadSoFar file =
          unread.with(unread.traits().with(FileEnd.of(source.folder, name, entry.length())));
      files.put(name, new Waiting(file, entry, exactCopy));
      if (!exactCopy) {
        seen.saw(name, file);
      }
    }
  }

  void remove(String name) {
    files.remove(name);
  }

  /** A listing that a rename overtakes may have neither name. */
  boolean anyHasLeft(FolderListing listing) {
    return files.keySet().stream()
        .anyMatch(it -> !listing.inputs.containsKey(it) && !listing.hides(it));
  }

  /** Throws if one has gone, other than to a name under which it is input. */
  void check(FolderListing listing) throws IOException {
    List<String> lost = new ArrayList<>();
    for (var each : new TreeMap<>(files).entrySet()) {
      String name = each.getKey();
      Waiting waiting = each.getValue();
      if (listing.hides(name) || isThere(name, waiting, listing.inputs.get(name))) {
        continue;
      }
      String other = OwedFiles.nameOf(waiting.file.traits().id(), source, listing);
      if (!source.lister.isInput(name)
          || (other != null && !other.equals(name) && listing.inputs.containsKey(other))) {
        files.remove(name);
      } else if (waiting.exactCopy || source.lost.contains(name)) {
        LOG.warn("Going on, though {} in {} went unread", name, source.folder.url());
        files.remove(name);
        if (waiting.exactCopy) {
          wentAt.put(name, System.nanoTime());
        }
      } else {
        lost.add(name);
      }
    }
    if (!lost.isEmpty()) {
      throw new IOException(
          "%s in %s was deleted or replaced while it waited, so it was never read%s. If its records are new, put them in a file of another name. Then, or to go on without them, add %s"
              .formatted(
                  lost.getFirst(),
                  source.folder.url(),
                  lost.size() == 1 ? "" : ", like the others that are named here",
                  FolderSource.lostOption(lost.toArray(String[]::new))));
    }
  }

  private boolean isThere(String name, Waiting waiting, @Nullable Entry now) throws IOException {
    try {
      return now != null
          && (now.equals(waiting.listed)
              || !waiting.file.traits().end().isMissingFrom(source.folder, name));
    } catch (NoSuchFileException _) {
      return true; // The next listing finds it missing.
    }
  }

  /** What the next snapshot holds. */
  Stream<FileRead> save() {
    return files.entrySet().stream()
        .filter(it -> !it.getValue().exactCopy)
        .map(it -> FileRead.waiting(it.getKey(), it.getValue().file.cursor().note()));
  }

  /** Names a copy that has lately gone. */
  @Nullable String notice() {
    wentAt.values().removeIf(at -> System.nanoTime() - at > NAMED_NANOS);
    return wentAt.keySet().stream()
        .sorted()
        .findFirst()
        .map(name ->
            "%s in %s went unread, as it had just the bytes of an earlier file of that name. If its records were new, put them in a file of another name"
                .formatted(name, source.folder.url()))
        .orElse(null);
  }
}
