package dev.reprise.connect.rolling;

import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * One publisher's commits in a rolling folder. Files are first written as hidden drafts. A commit
 * lists some, and is named for the epoch that it follows, so create-if-absent admits only one of
 * two rivals. Anyone may then show its files. No commit is deleted, since that would free its name.
 */
final class CommitLog {
  static final String HIDDEN = ".reprise/";

  private static final int FILES_AT_ONCE = 32;

  /** A hidden file, and the name that it gets if it is committed. */
  record Draft(StoredObject object, String name) {}

  record Commit(long epoch, long committedMillis, List<Draft> files) {}

  private final Store folder;
  private final String commits;
  private final String drafts;

  /** Sorts just before the last commit that was seen, so that a listing need not start earlier. */
  private String listAfter = "";

  CommitLog(Store folder, String publisher) {
    this.folder = folder;
    this.commits = HIDDEN + "commits/" + publisher + "/";
    this.drafts = HIDDEN + "drafts/" + publisher + "/";
  }

  /** A new name for a draft that has records of this epoch or later ones of the same commit. */
  String draftName(long epoch) {
    return drafts + sortable(epoch) + "-" + UUID.randomUUID();
  }

  /** The last commit's epoch. All its files are shown before this returns. */
  @Nullable PublishedEpoch last() throws IOException {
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
    show(commit);
    return new PublishedEpoch(commit.epoch, Instant.ofEpochMilli(commit.committedMillis));
  }

  /** {@code after} must have come from {@link #last}, or be 0 if that was null. */
  void append(long after, Commit commit) throws IOException {
    Set<String> present = draftsUpTo(commit.epoch);
    if (!commit.files.stream().allMatch(it -> present.contains(it.object.name()))) {
      throw new IOException(
          "%s lacks a file that a node wrote for it. Another leader has taken over, or the nodes don't share that folder"
              .formatted(folder.url()));
    }
    if (!folder.create(commits + sortable(after), Json.bytes(commit))) {
      throw new IOException("another leader has published what follows epoch " + after);
    }
    show(commit);
  }

  /**
   * A committed draft is deleted only once it has been shown, so a file that its reader has removed
   * does not come back. The other drafts of these epochs can never be committed.
   */
  private void show(Commit commit) throws IOException {
    Set<String> settled = draftsUpTo(commit.epoch);
    forEach(
        commit.files.stream().filter(it -> settled.contains(it.object.name())).toList(),
        this::show);
    forEach(List.copyOf(settled), folder::delete);
  }

  private void show(Draft draft) throws IOException {
    try {
      folder.copy(folder, draft.object, draft.name);
    } catch (NoSuchFileException e) {
      if (folder.has(draft.object.name())) {
        throw e;
      }
    }
  }

  private Set<String> draftsUpTo(long epoch) throws IOException {
    return folder.list(drafts, "").stream()
        .map(Store.Listed::name)
        .filter(it -> it.compareTo(drafts + sortable(epoch + 1)) < 0)
        .collect(Collectors.toSet());
  }

  private static <T> void forEach(List<T> items, Parallel.Action<T> action) throws IOException {
    for (List<T> some : items.stream().gather(Gatherers.windowFixed(FILES_AT_ONCE)).toList()) {
      Parallel.forEach(Thread::startVirtualThread, some, action);
    }
  }

  static String sortable(long epoch) {
    return "%012d".formatted(epoch);
  }
}
