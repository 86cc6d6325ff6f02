package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.reprise.store.Identity;
import dev.reprise.store.Parallel;
import dev.reprise.store.Renaming;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;

/**
 * The folder of one output. Its reader may move files away, so what has been published is noted in
 * the folder itself, under hidden names in {@code .reprise/PIPELINE/}:
 *
 * <pre>
 * .owner                     which pipeline of that name may publish here
 * OUTPUT/.EPOCH              the mark: earlier epochs are out, and this one needs no more copying
 * OUTPUT/.EPOCH-BATCH-PART   a part that waits to be renamed into view
 * OUTPUT/.last               instead of those two, where nothing can be renamed: the last epoch out
 * </pre>
 *
 * <p>Where a store can rename, each try copies the parts to a batch of its own, and the mark, which
 * only one can create, names the batch that counts. A part leaves that batch as it comes into view,
 * so it appears once however many leaders try. Elsewhere the mark follows the copies, so a leader
 * that dies between the two leaves one epoch to be copied twice, and one that stalls may go on.
 */
public final class OutputFolder {
  private final Store folder;
  private final String marks;
  private boolean markRead;
  private long marked;

  private OutputFolder(Store folder, String marks) {
    this.folder = folder;
    this.marks = marks;
  }

  /** A file's content, which is the same each time. */
  public interface File {
    void write(Store folder, String name) throws IOException;
  }

  /** The folder belongs to a pipeline of the same name on another store. */
  public static final class Taken extends IOException {
    private static final long serialVersionUID = 1;

    public Taken(Store folder, String pipeline) {
      super(
          "%s is in use by another pipeline called %s; choose another folder or another name, or delete its files and %s there if it is gone for good"
              .formatted(folder.url(), pipeline, hidden(pipeline)));
    }
  }

  /** Takes the folder for the pipeline of that name in {@code store}. It may be repeated. */
  public static OutputFolder claim(Store store, String pipeline, String output, Store folder)
      throws IOException {
    if (!folder.create(hidden(pipeline) + ".owner", Identity.of(store).getBytes(UTF_8))) {
      throw new Taken(folder, pipeline);
    }
    return new OutputFolder(folder, hidden(pipeline) + output + "/.");
  }

  /** Whether anything has been published here, even if it has been moved away. */
  public boolean used() throws IOException {
    return !notes().isEmpty();
  }

  /**
   * Shows an epoch's files, unless that has been done. Every earlier epoch must be out.
   *
   * @param files by name
   */
  public void publish(long epoch, Map<String, File> files, Executor threads) throws IOException {
    if (folder instanceof Renaming renaming) {
      renameIntoView(renaming, marks + Layout.number(epoch), files, threads);
      return;
    }
    if (!markRead) {
      marked = used() ? Long.parseLong(new String(folder.read(marks + "last"), UTF_8)) : 0;
      markRead = true;
    }
    if (marked < epoch) {
      copy(files, files.keySet().stream().collect(toMap(n -> n, n -> n)), threads);
      marked = epoch;
    }
    folder.put(marks + "last", ByteBuffer.wrap(Long.toString(marked).getBytes(UTF_8)));
  }

  private void renameIntoView(
      Renaming renaming, String mark, Map<String, File> files, Executor threads)
      throws IOException {
    List<String> names = files.keySet().stream().sorted().toList();
    List<String> notes = notes();
    if (newestMark(notes).compareTo(mark) < 0) {
      String batch = UUID.randomUUID().toString();
      copy(files, waiting(mark, batch, names), threads);
      folder.create(mark, batch.getBytes(UTF_8));
    } else if (!notes.contains(mark)) {
      return;
    }
    String batch = new String(folder.read(mark), UTF_8);
    // A slow leader may have re-created a deleted mark, so look for a later one after reading.
    notes = notes();
    String newest = newestMark(notes);
    if (newest.equals(mark)) {
      renaming.rename(waiting(mark, batch, names));
    }
    for (String name : notes) {
      if (name.compareTo(newest) < 0 || name.startsWith(mark + "-")) {
        folder.delete(name);
      }
    }
  }

  /** {@code targets} says which file to copy to each name. */
  private void copy(Map<String, File> files, Map<String, String> targets, Executor threads)
      throws IOException {
    Parallel.forEach(
        threads,
        new ArrayList<>(targets.entrySet()),
        target -> requireNonNull(files.get(target.getValue())).write(folder, target.getKey()));
  }

  /** Each file's hidden name in a batch, with its name in view, in the order of the latter. */
  private static Map<String, String> waiting(String mark, String batch, List<String> names) {
    Map<String, String> waiting = new TreeMap<>();
    for (int part = 0; part < names.size(); part++) {
      waiting.put(mark + "-" + batch + "-" + Layout.number(part), names.get(part));
    }
    return waiting;
  }

  private String newestMark(List<String> notes) {
    return notes.stream()
        .filter(name -> name.length() == marks.length() + Layout.DIGITS)
        .reduce("", (_, later) -> later);
  }

  private List<String> notes() throws IOException {
    // MinIO refuses a prefix whose last part is a dot.
    String inside = marks.substring(0, marks.length() - 1);
    return folder.list(inside, "").stream().map(Store.Listed::name).toList();
  }

  private static String hidden(String pipeline) {
    return ".reprise/" + pipeline + "/";
  }
}
