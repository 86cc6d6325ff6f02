package dev.reprise.connect.folder;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.RenamingStore;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of one output. Its reader may move files away, so what has been published is noted in
 * the folder itself, under hidden names in {@code .reprise/PIPELINE/}:
 *
 * <pre>
 * .owner             which pipeline of that name may publish here
 * .anchor-ID/        in a directory, what tells it from any other: see {@link FolderClaim}
 * OUTPUT/.EPOCH      the mark: earlier epochs are out, and these copies of this one's files count
 * OUTPUT/.EPOCH-ID   in a directory, a copy that waits to be renamed into view
 * OUTPUT/.EPOCH-ID-moving  made just before that rename, and kept until the mark is spent
 * .kept/             see {@link KeptFiles}
 * .commit-*, .left   see {@link FolderFootprints}
 * </pre>
 *
 * <p>Any node may write a hidden copy of a file at any time, even before its epoch commits, and
 * gets a ticket that no other copy has. The mark, which only one leader can create, names a ticket
 * for each file. Showing a copy uses its ticket up, so each file appears once however many try.
 * Only leaders show copies, so that each knows what it has asked for: see {@link Showing}.
 */
public final class OutputFolder {
  private static final Logger LOG = LoggerFactory.getLogger(OutputFolder.class);

  /** What follows {@link #marks} in the name of a mark, or of what belongs to one. */
  private static final Pattern NOTE = Pattern.compile("\\d{" + Layout.DIGITS + "}(-[^/]+)?");

  private final @Nullable FolderClaim claim;
  private final Store folder;
  private final Hiding hiding;
  private final String pipeline;
  private final String hidden;
  private final String marks;
  private final MarksUnderWay underWay;

  /** Whether this instance's own mark counted last time, so that no other try is likely. */
  private boolean alone;

  /** What the last call left among the marks, if it was alone. */
  private List<String> left = List.of();

  private OutputFolder(FolderClaim claim, String pipeline, String output, MarksUnderWay underWay)
      throws IOException {
    this(claim, claim.folder(), pipeline, output, underWay);
  }

  private OutputFolder(
      @Nullable FolderClaim claim,
      Store folder,
      String pipeline,
      String output,
      MarksUnderWay underWay)
      throws IOException {
    this.claim = claim;
    this.folder = folder;
    this.underWay = underWay;
    this.pipeline = pipeline;
    hidden = FolderClaim.hidden(pipeline);
    marks = hidden + output + "/.";
    hiding =
        switch (folder) {
          case RenamingStore renaming -> new HiddenCopies(renaming);
          case Deferring deferring -> new Tickets(deferring);
          default -> throw new IOException(folder.url() + " can't be an output folder");
        };
  }

  /** What came of trying to show a copy. */
  enum Outcome {
    SHOWN,
    /** It was not there, and another leader may have shown it. */
    GONE,
    /** Neither it nor its file was there, and no other leader can have shown it. */
    LOST,
    /** It has not been shown, and can't be. */
    SPOILT
  }

  /** A way to write files unseen, so that each copy can then come into view only once. */
  interface Hiding {
    /** Writes a new copy, and returns its ticket. */
    String hide(String mark, String file, Content content) throws IOException;

    /** Whether a copy is there, and still hidden. */
    boolean holds(String file, String ticket) throws IOException;

    /**
     * A path may lead to another directory on each node, where a copy that is absent would pass for
     * one that was shown. So the leader looks for each copy.
     */
    boolean isAPath();

    void discard(String file, String ticket) throws IOException;

    /**
     * Shows whichever of a mark's copies are still hidden, and says how it went for each file.
     *
     * @param memory is kept up to date, even if it throws
     */
    Map<String, Outcome> show(
        String mark, Map<String, String> tickets, MarksUnderWay.OfMark memory, Executor threads)
        throws IOException;

    /** Once the files are out, clears away other copies that are not among the marks. */
    default void discardOthers(Collection<String> files, Executor threads) {}

    /** The same where there can be only this one. */
    default void discardWitness(String name, String ticket) {}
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

    /** Says that the files are in view, and that only tidying is left. */
    default void shown() {}
  }

  /** The folder belongs to a pipeline of the same name on another store. */
  public static final class Taken extends IOException {
    private static final long serialVersionUID = 1;

    public Taken(Store folder, String pipeline) {
      super(
          "%s is in use by another pipeline called %s; choose another folder or another name, or delete its files and %s there if it is gone for good"
              .formatted(folder.url(), pipeline, FolderClaim.hidden(pipeline)));
    }
  }

  /** Takes the folder for the pipeline of that name in {@code store}. It may be repeated. */
  public static OutputFolder claim(Store store, String pipeline, String output, Store folder)
      throws IOException {
    var claim = new FolderClaim(store, pipeline, folder);
    claim.take();
    return new OutputFolder(claim, pipeline, output, new MarksUnderWay());
  }

  /** The same, but it ignores what the store has noted for an earlier pipeline of that name. */
  public static OutputFolder claimAnew(Store store, String pipeline, String output, Store folder)
      throws IOException {
    var claim = new FolderClaim(store, pipeline, folder);
    claim.takeAsItIs();
    return new OutputFolder(claim, pipeline, output, new MarksUnderWay());
  }

  /**
   * The same for a leader. From then on, no other folder at that URL will do.
   *
   * @param inherited whether an earlier release has run the pipeline with this folder
   * @param lastEpoch the pipeline's, up to which a folder that is new to it need have nothing
   */
  public static OutputFolder lead(
      Store store,
      String pipeline,
      String output,
      Store folder,
      boolean inherited,
      long lastEpoch,
      MarksUnderWay underWay)
      throws IOException {
    var claim = new FolderClaim(store, pipeline, folder);
    if (inherited) {
      claim.inherit();
    }
    claim.take();
    claim.begin(lastEpoch);
    claim.note();
    return new OutputFolder(claim, pipeline, output, underWay);
  }

  /** Opens, for a helper, a folder that has been claimed. */
  public static OutputFolder join(Store store, String pipeline, String output, Store folder)
      throws IOException {
    var claim = new FolderClaim(store, pipeline, folder);
    claim.join();
    return new OutputFolder(claim, pipeline, output, new MarksUnderWay());
  }

  /** Opens a folder for a writer that has no store, and so can claim nothing. */
  public static OutputFolder unclaimed(String pipeline, String output, Store folder)
      throws IOException {
    return new OutputFolder(null, withoutLinks(folder), pipeline, output, new MarksUnderWay());
  }

  /** The only view in which to use an output folder, since others write to it too. */
  public static Store withoutLinks(Store folder) {
    return folder instanceof RenamingStore directory ? directory.withoutLinks() : folder;
  }

  /** Throws if the folder could show a file twice. No other object may have that hidden name. */
  public static void probe(Store folder, String name) throws IOException {
    Stores.probeCreate(folder, name, "publish an epoch");
    if (folder instanceof Deferring deferring) {
      new Tickets(deferring).probe(name);
    }
  }

  /** The way to the folder, which can't lead elsewhere if it has been claimed. */
  public Store store() {
    return folder;
  }

  /** The epoch of the newest mark, whose files may not all be out. Null if that is not known. */
  public @Nullable PublishedEpoch lastMarked() throws IOException {
    String newest = newestMark(notes());
    Instant committed = newest.isEmpty() ? null : read(newest, Set.of()).committed();
    return committed == null
        ? null
        : new PublishedEpoch(Long.parseLong(newest.substring(marks.length())), committed);
  }

  /** Whether anything has been published here, even if it has been moved away. */
  public boolean used() throws IOException {
    return !newestMark(notes()).isEmpty();
  }

  /** Throws if the folder lacks an epoch that was published to it, as an old copy of it does. */
  public void checkHas(long epoch) throws IOException {
    if (claim != null && claim.expects(epoch) && newestMark(notes()).compareTo(mark(epoch)) < 0) {
      throw claim.notThere(mark(epoch));
    }
  }

  /** Deletes a directory's hidden copies. No further epoch may be published here. */
  public void clear() throws IOException {
    for (String name : hiding.isAPath() ? notes() : List.<String>of()) {
      if (name.length() > marks.length() + Layout.DIGITS) {
        folder.delete(name);
      }
    }
  }

  /** Writes a hidden copy of a file, and returns its ticket. Any thread may call this. */
  public String hide(long epoch, String file, Content content) throws IOException {
    return hiding.hide(mark(epoch), file, content);
  }

  /** Whether a copy is still there. */
  public boolean holds(String file, String ticket) throws IOException {
    return hiding.holds(file, ticket);
  }

  /** Deletes a copy whose ticket no leader has been given. */
  public void discard(String file, String ticket) throws IOException {
    hiding.discard(file, ticket);
  }

  /**
   * Shows an epoch's files, unless that has been done. Every earlier epoch must be out.
   *
   * @param files by name
   */
  public void publish(
      Footprint commit,
      Map<String, Content> files,
      Commits commits,
      Helpers helpers,
      Executor threads)
      throws IOException {
    Stamp stamp = commit.stamp();
    var last = new PublishedEpoch(stamp.epoch(), Instant.ofEpochMilli(stamp.committedMillis()));
    publish(last, stamp.token(), commit, files, commits, helpers, threads);
  }

  /** The same for files that cover all the epochs since the last mark. */
  public void publishUpTo(
      PublishedEpoch last,
      @Nullable Footprint commit,
      Map<String, Content> files,
      Commits commits,
      Executor threads)
      throws IOException {
    publish(last, null, commit, files, commits, Map::of, threads);
  }

  private void publish(
      PublishedEpoch last,
      @Nullable String token,
      @Nullable Footprint commit,
      Map<String, Content> files,
      Commits commits,
      Helpers helpers,
      Executor threads)
      throws IOException {
    if (claim != null) {
      claim.note();
    }
    long epoch = last.epoch();
    String mark = mark(epoch);
    // An old listing is as safe as a new one, since a leader may stall after either.
    boolean follows = alone && !hiding.isAPath() && newestMark(left).compareTo(mark) < 0;
    List<String> notes = follows ? left : notes();
    String newest = newestMark(notes);
    if (!newest.isEmpty() && (!alone || newest.compareTo(mark) >= 0)) {
      commits.check(
          Long.parseLong(newest.substring(marks.length())), read(newest, Set.of()).committed());
    }
    boolean wasAlone = alone;
    alone = false;
    boolean repeated = newest.compareTo(mark) > 0;
    if (repeated && !notes.contains(mark)) {
      return;
    }
    MarksUnderWay.OfMark memory =
        underWay.of(folder.url() + marks, mark + " " + token + " " + last.committed());
    var showing = new Showing(folder, hiding, mark, notes, memory);
    boolean allHelped = false;
    EpochMark own = null;
    if (newest.compareTo(mark) < 0) {
      Map<String, Content> due = new TreeMap<>(files);
      boolean asked = Showing.asked(mark, notes);
      if (asked) {
        Set<String> inDoubt = Showing.inDoubt(mark, notes);
        if (!files.keySet().containsAll(inDoubt)) {
          throw new IOException(
              "%s in %s must be written again; give the output its earlier compression until they are"
                  .formatted(inDoubt, folder.url()));
        }
        due.keySet().retainAll(inDoubt);
      }
      allHelped = gatherWithWitness(memory.gathered(), epoch, due, helpers, threads) && !asked;
      var tickets = new TreeMap<>(memory.gathered());
      tickets.keySet().retainAll(due.keySet());
      var made =
          EpochMark.of(
              last,
              commit,
              tickets,
              tickets.isEmpty() ? null : memory.gathered().get(Showing.witness(mark)));
      memory.unused().addAll(made.tickets().values());
      own = folder.create(mark, Json.bytes(made)) ? made : null;
    }
    EpochMark named = own != null ? own : read(mark, files.keySet());
    commits.check(epoch, named.committed());
    // A slow leader may have re-created a deleted mark, so look for a later one after reading.
    notes = notesWith(mark);
    newest = newestMark(notes);
    if (newest.equals(mark) && !named.tickets().isEmpty()) {
      show(showing, mark, named, files, threads);
      helpers.shown();
      // It tells other leaders where the copies went, and so must come before the witness goes.
      folder.put(mark, ByteBuffer.wrap(Json.bytes(named.spent())));
      if (hiding.isAPath()) { // If this leader was slow, that has made a deleted mark again.
        notes = notesWith(mark);
        newest = newestMark(notes);
      }
    } else if (newest.equals(mark) && named.committed() == null && Showing.asked(mark, notes)) {
      // An operator has emptied the mark, which must say whose it is before the question goes.
      folder.put(
          mark, ByteBuffer.wrap(Json.bytes(EpochMark.of(last, commit, new TreeMap<>(), null))));
    }
    boolean counted = own != null && newest.equals(mark);
    List<Parallel.Step> tidying = new ArrayList<>();
    String witness = named.witness();
    if (!(wasAlone && counted && allHelped)) {
      Set<String> hiddenAs = new TreeSet<>(files.keySet());
      hiddenAs.add(Showing.witness(mark));
      tidying.add(() -> hiding.discardOthers(hiddenAs, threads));
    } else if (witness != null) {
      tidying.add(() -> hiding.discardWitness(Showing.witness(mark), witness));
    }
    Set<String> used = newest.equals(mark) ? Set.copyOf(named.tickets().values()) : Set.of();
    List<String> needless = new ArrayList<>();
    for (String name : notes) {
      // The later epoch may be half shown, and then needs this mark to tell what a reader does.
      boolean outdated = name.compareTo(newest) < 0 && !(repeated && name.equals(mark));
      if (outdated || (isNoteOf(mark, name) && !used.contains(name))) {
        needless.add(name);
      }
    }
    tidying.add(() -> deleteInOrder(needless));
    Parallel.run(threads, tidying);
    alone = counted;
    left = List.of(mark);
  }

  private void deleteInOrder(List<String> names) throws IOException {
    for (String name : names) {
      folder.delete(name);
    }
  }

  /** What the folder remembers of a family's commits. */
  public List<Footprint> footprints(String family) throws IOException {
    return requireNonNull(claim).footprints(family);
  }

  /**
   * Has the folder remember a commit on behalf of an output. Each has its own note, so one that
   * lags erases nothing.
   */
  public void note(Footprint commit, String output) throws IOException {
    folder.put(hidden + FolderFootprints.COMMIT + output, ByteBuffer.wrap(Json.bytes(commit)));
  }

  /** Notes that the pipeline's later commits, or its forks', leave no footprints here. */
  public void noteLeft() throws IOException {
    folder.put(hidden + FolderFootprints.LEFT);
  }

  private void show(
      Showing showing, String mark, EpochMark named, Map<String, Content> files, Executor threads)
      throws IOException {
    Map<String, Outcome> outcomes = showing.show(named, files, threads);
    if (outcomes.values().stream().allMatch(Outcome.SHOWN::equals)) {
      return;
    }
    // One listing must have the mark and none of its copies, as the folder may have been away.
    List<String> notes = notesWith(mark);
    if (!newestMark(notes).equals(mark)) {
      return;
    }
    if (!Collections.disjoint(Set.copyOf(notes), named.tickets().values())) {
      throw new IOException(folder.url() + " was away while its files were being shown");
    }
    Set<String> doubtful = showing.doubtful(named, outcomes, notes, it -> keep(it, files.get(it)));
    if (!doubtful.isEmpty() && !read(mark, files.keySet()).tickets().isEmpty()) {
      throw showing.ask(named, doubtful, notes);
    }
  }

  /** The epoch lacks a file's content if the output's compression has changed since its mark. */
  private boolean keep(String file, @Nullable Content content) throws IOException {
    if (content != null) {
      new KeptFiles(folder, pipeline).keep(file, content);
      underWay.keptFor.add(pipeline);
      LOG.warn(
          "An earlier leader's copy or upload of {} has gone, and {} lacks the file. A reader is"
              + " taken to have moved it, and a copy is kept: see `reprise status {}`",
          file,
          folder.url(),
          pipeline);
    }
    return content != null;
  }

  /** As {@link #gather}, while it gets the witness's ticket too. */
  private boolean gatherWithWitness(
      Map<String, String> tickets,
      long epoch,
      Map<String, Content> files,
      Helpers helpers,
      Executor threads)
      throws IOException {
    var helped = new AtomicBoolean();
    List<Parallel.Step> steps = new ArrayList<>();
    steps.add(() -> helped.set(gather(tickets, epoch, files, helpers, threads)));
    if (!files.isEmpty()) {
      steps.add(() -> witness(mark(epoch), tickets));
    }
    Parallel.run(threads, steps);
    return helped.get();
  }

  /**
   * Gets a ticket for each file, and returns whether the helpers gave them all. It keeps those of
   * earlier tries, or else tries that fail would fill the folder with copies.
   */
  private boolean gather(
      Map<String, String> tickets,
      long epoch,
      Map<String, Content> files,
      Helpers helpers,
      Executor threads)
      throws IOException {
    boolean first = tickets.keySet().stream().allMatch(Showing.witness(mark(epoch))::equals);
    if (first) {
      tickets.putAll(helpers.hide());
    }
    List<Boolean> helped =
        Parallel.map(
            threads,
            List.copyOf(files.entrySet()),
            file -> {
              String ticket = tickets.get(file.getKey());
              if (ticket != null
                  && ((first && !hiding.isAPath()) || stillHolds(file.getKey(), ticket))) {
                return first;
              }
              tickets.put(file.getKey(), hide(epoch, file.getKey(), file.getValue()));
              return false;
            });
    return !helped.contains(false);
  }

  private void witness(String mark, Map<String, String> gathered) throws IOException {
    String name = Showing.witness(mark);
    String ticket = gathered.get(name);
    if (ticket == null || !stillHolds(name, ticket)) {
      gathered.put(name, hiding.hide(mark, name, target -> target.put(ByteBuffer.allocate(1))));
    }
  }

  private boolean stillHolds(String file, String ticket) throws IOException {
    try {
      return holds(file, ticket);
    } catch (AccessDeniedException _) {
      // A bucket need not allow the question.
      return false;
    }
  }

  private String mark(long epoch) {
    return marks + Layout.number(epoch);
  }

  /** Whether the name is that of a copy or a note which belongs to the mark. */
  static boolean isNoteOf(String mark, String name) {
    return name.startsWith(mark + "-") && name.indexOf('/', mark.length()) < 0;
  }

  private EpochMark read(String mark, Set<String> files) throws IOException {
    return EpochMark.parse(mark, folder.read(mark), files);
  }

  private String newestMark(List<String> notes) {
    return notes.stream()
        .filter(name -> name.length() == marks.length() + Layout.DIGITS)
        .reduce("", (_, later) -> later);
  }

  private List<String> notesWith(String mark) throws IOException {
    List<String> notes = notes();
    if (newestMark(notes).compareTo(mark) < 0) {
      throw new IOException(
          "a listing of " + folder.url() + " lacks " + mark + " and any later mark");
    }
    return notes;
  }

  /** The marks and what belongs to them. Whatever else is there is somebody else's. */
  private List<String> notes() throws IOException {
    // MinIO refuses a prefix whose last part is a dot.
    String inside = marks.substring(0, marks.length() - 1);
    return folder.list(inside, "").stream()
        .map(Store.Listed::name)
        .filter(name -> name.startsWith(marks))
        .filter(name -> NOTE.matcher(name.substring(marks.length())).matches())
        .toList();
  }
}
