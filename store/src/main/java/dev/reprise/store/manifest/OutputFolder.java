package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.RenamingStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The folder of one output. Its reader may move files away, so what has been published is noted in
 * the folder itself, under hidden names in {@code .reprise/PIPELINE/}:
 *
 * <pre>
 * .owner             which pipeline of that name may publish here
 * OUTPUT/.EPOCH      the mark: earlier epochs are out, and these copies of this one's files count
 * OUTPUT/.EPOCH-ID   in a directory, a copy that waits to be renamed into view
 * </pre>
 *
 * <p>Any node may write a hidden copy of a file at any time, even before its epoch commits, and
 * gets a ticket that no other copy has. The mark, which only one leader can create, names a ticket
 * for each file. Showing a copy uses its ticket up, so each file appears once however many try.
 *
 * <p>A path can come to lead elsewhere, as when a mount drops. So the store notes each folder that
 * has been published to, and from then on only one that has the owner's object will do.
 */
public final class OutputFolder {
  private final Store store;
  private final String pipeline;
  private final Store folder;
  private final Hiding hiding;
  private final String marks;

  /** Whether this instance's own mark counted last time, so that no other try is likely. */
  private boolean alone;

  private boolean noted;

  private OutputFolder(Store store, String pipeline, String output, Store folder)
      throws IOException {
    this.store = store;
    this.pipeline = pipeline;
    this.folder = folder;
    marks = hidden(pipeline) + output + "/.";
    hiding =
        switch (folder) {
          case RenamingStore renaming -> new HiddenCopies(renaming);
          case Deferring deferring -> new Tickets(deferring);
          default -> throw new IOException(folder.url() + " can't be an output folder");
        };
  }

  /** A way to write files unseen, so that each copy can then come into view only once. */
  interface Hiding {
    /** Throws if the server would show a copy twice. No other object has that hidden name. */
    default void probe(String name) throws IOException {}

    /** Writes a new copy, and returns its ticket. */
    String hide(String mark, String file, Content content) throws IOException;

    /** Whether a copy is there, and still hidden. */
    boolean holds(String file, String ticket) throws IOException;

    /**
     * A path may lead to another directory on each node, where a copy that is absent would pass for
     * one that was shown. So the leader looks for each copy, and renames them all itself.
     */
    boolean isAPath();

    void discard(String file, String ticket) throws IOException;

    /** Shows whichever of these copies, all or some of the mark's, are still hidden. */
    void show(String mark, EpochMark marked, Executor threads) throws IOException;

    /** Follows once all of the mark's copies have been shown. */
    default void shown(String mark, EpochMark marked) throws IOException {}

    /** Once the files are out, clears away other copies that are not among the marks. */
    default void discardOthers(Collection<String> files, Executor threads) {}
  }

  /** The pipeline's committed epochs. */
  public interface Commits {
    /** Throws if an epoch that the folder has is not one of them. */
    void check(long epoch, @Nullable Instant committed) throws IOException;
  }

  /** The nodes that share the work of an epoch. The leader does whatever they leave. */
  public interface Helpers {
    /** Returns the tickets of hidden copies of any of the files, by name. */
    Map<String, String> hide() throws IOException;

    /** Has copies {@link OutputFolder#show shown}, and returns the names of the files that were. */
    Set<String> show(long madeMillis, Map<String, String> tickets) throws IOException;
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
    var claimed = new OutputFolder(store, pipeline, output, folder);
    boolean known = store.has(claimed.note());
    if (known) {
      claimed.checkThere();
    }
    String probe = hidden(pipeline) + ".probe-" + UUID.randomUUID();
    Stores.probeCreate(folder, probe, "publish an epoch");
    claimed.hiding.probe(probe);
    if (known) {
      return join(store, pipeline, output, folder);
    }
    if (!folder.create(owner(pipeline), StoreIdentity.of(store).getBytes(UTF_8))) {
      throw new Taken(folder, pipeline);
    }
    return claimed;
  }

  /** Opens, for a helper, a folder that has been claimed. */
  public static OutputFolder join(Store store, String pipeline, String output, Store folder)
      throws IOException {
    if (!new String(folder.read(owner(pipeline)), UTF_8).equals(StoreIdentity.of(store))) {
      throw new Taken(folder, pipeline);
    }
    return new OutputFolder(store, pipeline, output, folder);
  }

  /** Whether anything has been published here, even if it has been moved away. */
  public boolean used() throws IOException {
    return !newestMark(notes()).isEmpty();
  }

  /** Writes a hidden copy of a file, and returns its ticket. Any thread may call this. */
  public String hide(long epoch, String file, Content content) throws IOException {
    return hiding.hide(mark(epoch), file, content);
  }

  /** Whether a copy is still there. A mark would take one that is not for one that was shown. */
  public boolean holds(String file, String ticket) throws IOException {
    return hiding.holds(file, ticket);
  }

  /** Deletes a copy whose ticket no leader has been given. */
  public void discard(String file, String ticket) throws IOException {
    hiding.discard(file, ticket);
  }

  /** Shows some of the copies that an epoch's mark names, unless they have been shown. */
  public void show(long epoch, long madeMillis, Map<String, String> tickets, Executor threads)
      throws IOException {
    hiding.show(mark(epoch), new EpochMark(0, madeMillis, tickets), threads);
  }

  /**
   * Shows an epoch's files, unless that has been done. Every earlier epoch must be out.
   *
   * @param files by name
   */
  public void publish(
      long epoch,
      Instant committed,
      Map<String, Content> files,
      Commits commits,
      Helpers helpers,
      Executor threads)
      throws IOException {
    noteUse();
    if (hiding.isAPath()) {
      checkThere();
    }
    String mark = mark(epoch);
    List<String> notes = notes();
    String newest = newestMark(notes);
    if (!newest.isEmpty() && (!alone || newest.compareTo(mark) >= 0)) {
      commits.check(
          Long.parseLong(newest.substring(marks.length())), read(newest, Set.of()).committed());
    }
    boolean wasAlone = alone;
    alone = false;
    boolean allHelped = false;
    EpochMark own = null;
    if (newest.compareTo(mark) < 0) {
      var made =
          new EpochMark(
              committed.toEpochMilli(), System.currentTimeMillis(), new ConcurrentHashMap<>());
      allHelped = gather(made.tickets(), epoch, files, helpers, threads);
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
    if (counts && !named.tickets().isEmpty()) {
      Map<String, String> left = new TreeMap<>(named.tickets());
      if (!hiding.isAPath()) {
        left.keySet().removeAll(helpers.show(named.madeMillis(), named.tickets()));
      }
      show(epoch, named.madeMillis(), left, threads);
      hiding.shown(mark, named);
    }
    if (hiding.isAPath()) {
      checkThere();
    }
    alone = own != null && counts;
    if (!(wasAlone && alone && allHelped)) {
      hiding.discardOthers(files.keySet(), threads);
    }
    Set<String> used = counts ? Set.copyOf(named.tickets().values()) : Set.of();
    for (String name : notes) {
      if (name.compareTo(newest) < 0 || (name.startsWith(mark + "-") && !used.contains(name))) {
        folder.delete(name);
      }
    }
  }

  private String note() {
    return Layout.folders(pipeline) + UUID.nameUUIDFromBytes(folder.url().getBytes(UTF_8));
  }

  private void noteUse() throws IOException {
    try {
      if (!noted) {
        store.put(note(), ByteBuffer.wrap(folder.url().getBytes(UTF_8)));
        noted = true;
      }
    } catch (StoreFull _) {
      // Publishing is what frees staged output, so the note waits for a later epoch.
    }
  }

  private void checkThere() throws IOException {
    if (!folder.has(owner(pipeline))) {
      throw new IOException(
          "%s lacks %s, so it is not the folder that this pipeline has published to, as when a mount drops or the nodes do not share it. Put it back. If it was emptied on purpose, delete %s in the store"
              .formatted(folder.url(), owner(pipeline), note()));
    }
  }

  /** Gets a ticket for each file, and returns whether the helpers gave them all. */
  private boolean gather(
      Map<String, String> tickets,
      long epoch,
      Map<String, Content> files,
      Helpers helpers,
      Executor threads)
      throws IOException {
    Map<String, String> offered = helpers.hide();
    List<Boolean> helped =
        Parallel.map(
            threads,
            List.copyOf(files.entrySet()),
            file -> {
              String ticket = offered.get(file.getKey());
              if (ticket != null && (!hiding.isAPath() || holds(file.getKey(), ticket))) {
                tickets.put(file.getKey(), ticket);
                return true;
              }
              tickets.put(file.getKey(), hide(epoch, file.getKey(), file.getValue()));
              return false;
            });
    return !helped.contains(false);
  }

  private String mark(long epoch) {
    return marks + Layout.number(epoch);
  }

  private EpochMark read(String mark, Set<String> files) throws IOException {
    return EpochMark.parse(mark, folder.read(mark), files);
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

  private static String owner(String pipeline) {
    return hidden(pipeline) + ".owner";
  }

  private static String hidden(String pipeline) {
    return ".reprise/" + pipeline + "/";
  }
}
