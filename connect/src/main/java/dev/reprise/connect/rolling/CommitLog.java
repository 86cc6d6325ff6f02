package dev.reprise.connect.rolling;

import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.connect.rolling.FileSink.Offer;
import dev.reprise.store.Content;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One publisher's commits in a rolling folder. Files are first written as hidden drafts. A commit
 * lists some, and is named for the epoch that it follows, so create-if-absent admits only one of
 * two rivals. Any leader may then have the {@link OutputFolder} show copies of them, under the mark
 * of the commit's last epoch. No commit is deleted, since that would free its name.
 */
final class CommitLog {
  static final String HIDDEN = ".reprise/";

  private static final int FILES_AT_ONCE = 32;

  /** A hidden file, and the name that it gets if it is committed. */
  record Draft(StoredObject object, String name) {}

  /**
   * The drafts that count for some epochs.
   *
   * @param marked false for one of release 0.5.0, which copied the drafts into view with no mark
   */
  record Commit(long epoch, long committedMillis, List<Draft> files, boolean marked) {
    PublishedEpoch published() {
      return new PublishedEpoch(epoch, Instant.ofEpochMilli(committedMillis));
    }
  }

  private final String commits;
  private final String drafts;

  /** Sorts just before the last commit that was seen, so that a listing need not start earlier. */
  private String listAfter = "";

  CommitLog(String publisher) {
    this.commits = HIDDEN + "commits/" + publisher + "/";
    this.drafts = HIDDEN + "drafts/" + publisher + "/";
  }

  /** A new name for a draft that has records of this epoch or later ones of the same commit. */
  String draftName(long epoch) {
    return drafts + sortable(epoch) + "-" + UUID.randomUUID();
  }

  /**
   * The last epoch that the folder has, even from a time when it did not roll. All its files are
   * shown before this returns.
   */
  @Nullable PublishedEpoch last(Offer offer) throws IOException {
    PublishedEpoch rolled = lastCommit(offer);
    PublishedEpoch marked = offer.folder().lastMarked();
    if (marked == null || (rolled != null && rolled.epoch() >= marked.epoch())) {
      return rolled;
    }
    if (marked.epoch() >= offer.firstEpoch()) {
      show(offer, marked, Map.of());
    }
    return marked;
  }

  private @Nullable PublishedEpoch lastCommit(Offer offer) throws IOException {
    Store folder = offer.folder().store();
    List<Store.Listed> listed = folder.list(commits, listAfter);
    if (listed.isEmpty() && !listAfter.isEmpty()) {
      listed = folder.list(commits, "");
    }
    if (listed.isEmpty()) {
      return null;
    }
    String name = listed.getLast().name();
    listAfter = name.substring(0, name.length() - 1);
    Commit commit = Json.parse(folder.read(name), Commit.class);
    offer.commits().check(commit.epoch, commit.published().committed());
    settle(offer, name, commit);
    return commit.published();
  }

  /** {@code after} must have come from {@link #last}, or be 0 if that was null. */
  void append(Offer offer, long after, Commit commit) throws IOException {
    Store folder = offer.folder().store();
    Set<String> present = draftsUpTo(folder, commit.epoch);
    if (!commit.files.stream().allMatch(it -> present.contains(it.object.name()))) {
      throw new IOException(
          "%s lacks a file that a node wrote for it. Another leader has taken over, or the nodes don't share that folder"
              .formatted(folder.url()));
    }
    if (!folder.create(commits + sortable(after), Json.bytes(commit))) {
      throw new IOException("another leader has published what follows epoch " + after);
    }
    settle(offer, commits + sortable(after), commit);
  }

  /** Drafts stay until their files are out. The others of these epochs can never be committed. */
  private void settle(Offer offer, String name, Commit commit) throws IOException {
    Store folder = offer.folder().store();
    if (commit.epoch >= offer.firstEpoch()) {
      Map<String, Content> files = new TreeMap<>();
      for (Draft draft : commit.files) {
        if (commit.marked || (folder.has(draft.object.name()) && !folder.has(draft.name))) {
          files.put(draft.name, copyOf(folder, draft, name));
        }
      }
      show(offer, commit.published(), files);
    }
    try (ExecutorService threads = someThreads()) {
      Parallel.forEach(threads, List.copyOf(draftsUpTo(folder, commit.epoch)), folder::delete);
    }
  }

  private static void show(Offer offer, PublishedEpoch last, Map<String, Content> files)
      throws IOException {
    try (ExecutorService threads = someThreads()) {
      offer.folder().publishUpTo(last, offer.footprint(), files, offer.commits(), threads);
    }
  }

  private static Content copyOf(Store folder, Draft draft, String commit) {
    return target -> {
      try {
        target.copy(folder, draft.object);
      } catch (NoSuchFileException e) {
        throw new IOException(
            "%s has lost the hidden draft of %s. If no reader has had a file of that roll, delete %s there, and the roll is written again"
                .formatted(folder.url(), draft.name, commit),
            e);
      }
    };
  }

  private Set<String> draftsUpTo(Store folder, long epoch) throws IOException {
    return folder.list(drafts, "").stream()
        .map(Store.Listed::name)
        .filter(it -> it.compareTo(drafts + sortable(epoch + 1)) < 0)
        .collect(Collectors.toSet());
  }

  private static ExecutorService someThreads() {
    return Executors.newFixedThreadPool(FILES_AT_ONCE, Thread.ofVirtual().factory());
  }

  static String sortable(long epoch) {
    return "%012d".formatted(epoch);
  }
}
