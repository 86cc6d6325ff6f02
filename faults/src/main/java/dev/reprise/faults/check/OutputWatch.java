package dev.reprise.faults.check;

import static java.util.Objects.requireNonNull;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Reads a pipeline's output folders as a consumer would while it runs, and holds what appears
 * against the manifest. Folders are listed before the manifest is read, so a file that the manifest
 * then knows nothing of was published too early.
 */
final class OutputWatch {
  /** A file in one of the output folders. */
  record Name(String output, String file) {
    @Override
    public String toString() {
      return output + "/" + file;
    }
  }

  private record Due(long epoch, Name name, StoredObject staged) {}

  private final Map<String, Store> folders;
  private final ManifestWatch manifest;
  private final BiConsumer<String, byte[]> consumer;
  private final Findings findings;
  private final Map<Name, Due> committed = new HashMap<>();
  private final Map<String, Deque<Due>> unread = new HashMap<>();
  private final Deque<Due> unconsumed = new ArrayDeque<>();
  private final Map<Due, byte[]> contents = new HashMap<>();
  private final Map<String, Long> newestSeen = new HashMap<>();
  private final Set<Name> seen = new HashSet<>();
  private long lastCommit;

  /** {@code consumer} gets each file's output and bytes, in the order of the commits. */
  OutputWatch(
      Map<String, Store> folders,
      ManifestWatch manifest,
      BiConsumer<String, byte[]> consumer,
      Findings findings) {
    this.folders = folders;
    this.manifest = manifest;
    this.consumer = consumer;
    this.findings = findings;
  }

  /** Lists the newest epochs' files, or all of them, and then polls the manifest. */
  void poll(boolean all) throws IOException {

    Map<Name, Long> present = new HashMap<>();
    for (var folder : folders.entrySet()) {
      long newest = newestSeen.getOrDefault(folder.getKey(), 0L);
      String after = all ? "" : manifest.pipeline() + "-e" + Layout.number(newest);
      for (Store.Listed file : folder.getValue().list("", after)) {
        if (!file.name().startsWith(".") && !file.name().startsWith("_")) {
          present.put(new Name(folder.getKey(), file.name()), file.length());
        }
      }
    }
    manifest.poll();
    takeCommits();
    present.forEach(this::check);
    if (all) {
      seen.stream()
          .filter(name -> !present.containsKey(name))
          .forEach(name -> broke(Promise.NEVER_RETRACTED, name + " has gone"));
    }
    seen.addAll(present.keySet());
    for (var output : unread.entrySet()) {
      readWhatIsThere(output.getKey(), output.getValue());
    }
    while (contents.containsKey(unconsumed.peekFirst())) {
      Due due = unconsumed.removeFirst();
      consumer.accept(due.name().output(), contents.remove(due));
    }
  }

  /** Checks, once the pipeline has ended, that every committed file is there as it was staged. */
  void finish() throws IOException {
    poll(true);
    for (Due due : committed.values()) {
      try {
        read(due);
      } catch (NoSuchFileException e) {
        broke(Promise.EXACTLY_ONCE, due.name() + " is committed, but is not in its folder");
      }
    }
  }

  private void takeCommits() {
    for (Commit commit : manifest.commits().tailMap(lastCommit, false).values()) {
      lastCommit = commit.epoch().number();
      for (Commit.File file : commit.files()) {
        var due = new Due(lastCommit, new Name(file.output(), file.name()), file.staged());
        committed.put(due.name(), due);
        unread.computeIfAbsent(file.output(), _ -> new ArrayDeque<>()).add(due);
        unconsumed.add(due);
      }
    }
  }

  private void check(Name name, long length) {
    Due due = committed.get(name);
    if (due == null) {
      broke(Promise.PUBLISHED_IN_ORDER, name + " is published, but no commit holds it");
      return;
    }
    if (length != due.staged().length()) {
      broke(Promise.NEVER_RETRACTED, name + " has " + length + " bytes, unlike " + due.staged());
    }
    newestSeen.merge(name.output(), due.epoch(), Math::max);
  }

  /** A listing can miss a file that appears meanwhile, so absence is only taken from a read. */
  private void readWhatIsThere(String output, Deque<Due> files) throws IOException {
    long published = Math.min(lastCommit, manifest.history().published(output));
    long newest = newestSeen.getOrDefault(output, 0L);
    while (!files.isEmpty() && files.getFirst().epoch() <= Math.max(newest, published)) {
      Due due = files.getFirst();
      try {
        contents.put(due, read(due));
        seen.add(due.name());
        files.removeFirst();
      } catch (NoSuchFileException e) {
        if (due.epoch() < newest || due.epoch() <= published) {
          broke(
              Promise.PUBLISHED_IN_ORDER,
              due.name() + " is absent, though a later file is there or it is marked as published");
        }
        return;
      }
    }
  }

  private byte[] read(Due due) throws IOException {
    byte[] bytes = requireNonNull(folders.get(due.name().output())).read(due.name().file());
    if (bytes.length != due.staged().length() || Checked.crc32c(bytes) != due.staged().crc32c()) {
      broke(Promise.NEVER_RETRACTED, due.name() + " differs from " + due.staged());
    }
    return bytes;
  }

  private void broke(Promise promise, String evidence) {
    findings.broke(promise, manifest.pipeline() + ": " + evidence);
  }
}
