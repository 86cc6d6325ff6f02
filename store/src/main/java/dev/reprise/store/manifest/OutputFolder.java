package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.Identity;
import dev.reprise.store.Parallel;
import dev.reprise.store.Renaming;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * The folder of one output. Its reader may move files away, so what has been published is noted in
 * the folder itself, under hidden names in {@code .reprise/PIPELINE/}:
 *
 * <pre>
 * .owner                     which pipeline of that name may publish here
 * OUTPUT/.EPOCH              the mark: earlier epochs are out, and this one needs no more copying
 * OUTPUT/.EPOCH-BATCH-PART   in a directory, a part that waits to be renamed into view
 * OUTPUT/.last               instead of those two, in a store that has no batches: the last epoch out
 * </pre>
 *
 * <p>Each try writes the parts to a hidden batch of its own, and the mark, which only one can
 * create, names the batch that counts. A part leaves that batch as it comes into view, so it
 * appears once however many leaders try. Directories and S3 have batches. In any other store the
 * mark follows the copies, so a leader that dies or stalls between the two can repeat an epoch.
 */
public final class OutputFolder {
  private final Store folder;
  private final String marks;
  private boolean markRead;
  private long marked;

  /** Whether this instance's own batch counted last time, so that no other try is likely. */
  private boolean alone;

  private OutputFolder(Store folder, String marks) {
    this.folder = folder;
    this.marks = marks;
  }

  /** A way to write an epoch's files unseen, so that each can then come into view only once. */
  interface Batches {
    /** Writes a new batch, and returns what a mark must hold to name it. */
    byte[] hide(String mark, Map<String, Content> files, Executor threads) throws IOException;

    /** Shows whatever is still in the batch that the mark names. */
    void show(String mark, byte[] marked, Map<String, Content> files, Executor threads)
        throws IOException;

    /** Once the files are out, clears away other tries' batches that are not among the marks. */
    default void discardOthers(Map<String, Content> files, Executor threads) {}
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
  public void publish(long epoch, Map<String, Content> files, Executor threads) throws IOException {
    String mark = marks + Layout.number(epoch);
    switch (folder) {
      case Renaming renaming -> publish(new HiddenCopies(renaming), mark, files, threads);
      case Deferring deferring -> publish(new Tickets(deferring), mark, files, threads);
      default -> copyThenMark(epoch, files, threads);
    }
  }

  private void publish(Batches batches, String mark, Map<String, Content> files, Executor threads)
      throws IOException {
    List<String> notes = notes();
    byte[] own = null;
    if (newestMark(notes).compareTo(mark) < 0) {
      byte[] batch = batches.hide(mark, files, threads);
      own = folder.create(mark, batch) ? batch : null;
    } else if (!notes.contains(mark)) {
      return;
    }
    byte[] named = own != null ? own : folder.read(mark);
    // A slow leader may have re-created a deleted mark, so look for a later one after reading.
    notes = notes();
    String newest = newestMark(notes);
    if (newest.compareTo(mark) < 0) {
      throw new IOException(
          "a listing of " + folder.url() + " lacks " + mark + " and any later mark");
    }
    boolean counts = newest.equals(mark);
    if (counts) {
      batches.show(mark, named, files, threads);
    }
    boolean wasAlone = alone;
    alone = own != null && counts;
    if (!(wasAlone && alone)) {
      batches.discardOthers(files, threads);
    }
    for (String name : notes) {
      if (name.compareTo(newest) < 0 || name.startsWith(mark + "-")) {
        folder.delete(name);
      }
    }
  }

  private void copyThenMark(long epoch, Map<String, Content> files, Executor threads)
      throws IOException {
    if (!markRead) {
      marked = used() ? Long.parseLong(new String(folder.read(marks + "last"), UTF_8)) : 0;
      markRead = true;
    }
    if (marked < epoch) {
      Parallel.forEach(
          threads,
          List.copyOf(files.entrySet()),
          file -> file.getValue().writeTo(folder, file.getKey()));
      marked = epoch;
    }
    folder.put(marks + "last", ByteBuffer.wrap(Long.toString(marked).getBytes(UTF_8)));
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
