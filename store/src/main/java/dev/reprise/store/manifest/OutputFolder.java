package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.Identity;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.Renaming;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The folder of one output. Its reader may move files away, so what has been published is noted in
 * the folder itself, under hidden names in {@code .reprise/PIPELINE/}:
 *
 * <pre>
 * .owner                     which pipeline of that name may publish here
 * OUTPUT/.EPOCH              the mark: earlier epochs are out, and this one needs no more copying
 * OUTPUT/.EPOCH-ID           in a directory, a part that waits to be renamed into view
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
  private final @Nullable Hiding hiding;
  private final String marks;
  private boolean markRead;
  private long marked;

  /** Whether this instance's own mark counted last time, so that no other try is likely. */
  private boolean alone;

  private OutputFolder(Store folder, String marks) {
    this.folder = folder;
    this.marks = marks;
    hiding =
        switch (folder) {
          case Renaming renaming -> new HiddenCopies(renaming);
          case Deferring deferring -> new Tickets(deferring);
          default -> null;
        };
  }

  /** A way to write files unseen, so that each copy can then come into view only once. */
  interface Hiding {
    /** Throws if the server would show a copy twice. No other object has that hidden name. */
    default void probe(String name) throws IOException {}

    /** Writes a new copy, and returns its ticket. */
    String hide(String mark, String file, Content content) throws IOException;

    /** Shows whichever of the mark's copies are still hidden. */
    void show(String mark, EpochMark marked, Executor threads) throws IOException;

    /** Once the files are out, clears away other copies that are not among the marks. */
    default void discardOthers(Collection<String> files, Executor threads) {}
  }

  /** The pipeline's committed epochs. */
  public interface Commits {
    /** Throws if an epoch that the folder has is not one of them. */
    void check(long epoch, @Nullable Instant committed) throws IOException;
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
    var claimed = new OutputFolder(folder, hidden(pipeline) + output + "/.");
    String probe = hidden(pipeline) + ".probe-" + UUID.randomUUID();
    Stores.probeCreate(folder, probe, "publish an epoch");
    if (claimed.hiding != null) {
      claimed.hiding.probe(probe);
    }
    if (!folder.create(hidden(pipeline) + ".owner", Identity.of(store).getBytes(UTF_8))) {
      throw new Taken(folder, pipeline);
    }
    return claimed;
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
  public void publish(
      long epoch, Instant committed, Map<String, Content> files, Commits commits, Executor threads)
      throws IOException {
    if (hiding == null) {
      copyThenMark(epoch, files, threads);
      return;
    }
    String mark = marks + Layout.number(epoch);
    List<String> notes = notes();
    String newest = newestMark(notes);
    if (!newest.isEmpty() && (!alone || newest.compareTo(mark) >= 0)) {
      commits.check(
          Long.parseLong(newest.substring(marks.length())), read(newest, Set.of()).committed());
    }
    EpochMark own = null;
    if (newest.compareTo(mark) < 0) {
      var made =
          new EpochMark(
              committed.toEpochMilli(), System.currentTimeMillis(), new ConcurrentHashMap<>());
      Parallel.forEach(
          threads,
          List.copyOf(files.entrySet()),
          file ->
              made.tickets().put(file.getKey(), hiding.hide(mark, file.getKey(), file.getValue())));
      own = folder.create(mark, Json.bytes(made)) ? made : null;
    } else if (!notes.contains(mark)) {
      return;
    }
    EpochMark named = own != null ? own : read(mark, files.keySet());
    commits.check(epoch, named.committed());
    // A slow leader may have re-created a deleted mark, so look for a later one after reading.
    notes = notes();
    newest = newestMark(notes);
    if (newest.compareTo(mark) < 0) {
      throw new IOException(
          "a listing of " + folder.url() + " lacks " + mark + " and any later mark");
    }
    boolean counts = newest.equals(mark);
    if (counts) {
      hiding.show(mark, named, threads);
    }
    boolean wasAlone = alone;
    alone = own != null && counts;
    if (!(wasAlone && alone)) {
      hiding.discardOthers(files.keySet(), threads);
    }
    for (String name : notes) {
      if (name.compareTo(newest) < 0 || name.startsWith(mark + "-")) {
        folder.delete(name);
      }
    }
  }

  private EpochMark read(String mark, Set<String> files) throws IOException {
    return EpochMark.parse(mark, folder.read(mark), files);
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
