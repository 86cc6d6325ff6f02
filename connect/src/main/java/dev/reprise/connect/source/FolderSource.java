package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import dev.reprise.api.connect.FileFormat;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Source;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.Share;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.formats.InputCompression;
import dev.reprise.formats.framing.Framing;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.OpenFiles;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder, in which each file is a partition, unless its name or its folder's starts with {@code
 * .} or {@code _}.
 */
public final class FolderSource implements Source {
  static final String PUT_IT_BACK = "put it back";
  private static final Logger LOG = LoggerFactory.getLogger(FolderSource.class);
  private static final int MAX_FILES = 10_000;
  private static final int LOOKAHEAD_BYTES = 32 << 20;
  private static final int MAX_PIECE_BYTES = 4 << 20;

  /**
   * What a task needs to follow the folder.
   *
   * @param ledger which the source restores and closes
   * @param barrierCameAt gives the {@link System#nanoTime} at which the task was sent its last
   *     barrier
   * @param lastCommit reads the input's snapshots from the store, and gives none if it can't
   */
  public record Following(
      SeenFiles seen,
      Ledger ledger,
      FileAnswers answers,
      SharedListing listings,
      LongSupplier barrierCameAt,
      Supplier<List<TaskSnapshot>> lastCommit,
      int level) {}

  final Store folder;
  final FolderLister lister;
  private final boolean follow;
  final boolean remote;

  /** Not for followed files, each read of which must show what has the name now. */
  final @Nullable OpenFiles open;

  /**
   * The files that the operator has given up. A followed folder's names come back, so they lapse.
   */
  final Set<String> lost;

  /** For each file whose records wait, a sentence that says why. */
  final NavigableMap<String, String> holdUps = new ConcurrentSkipListMap<>();

  /** Tests turn it off, to stand for a server such as NFS's, which lets a deleted file go. */
  boolean keepsLogsOpen = true;

  /** The task's feature level. */
  int level;

  private @Nullable Following following;
  volatile @Nullable FolderWatch watch;
  private final @Nullable Encoding encoding;
  final ByteWriter framedLines = new ByteWriter();
  final BlockShare blocks = new BlockShare();
  final Decompressors decompressors = new Decompressors();

  /** Shared by the files, of which one is read at a time. */
  private byte[] buffer = new byte[0];

  private int unfinished;
  private boolean hasLogs;

  final FileChoices choices;
  List<String> expected = List.of();

  /** The fields of the type that reads files of rows. */
  Supplier<List<RowSchema.Field>> wanted = List::of;

  private @Nullable FileFormat rowFormat;

  /** The range that is to finish its file before another range is read. */
  @Nullable String mustGoOn;

  private final Map<String, CompressedFileReader> compressed = new HashMap<>();
  private SharedListing listings = new SharedListing();
  private @Nullable Future<FolderListing> whole;

  /** The source closes the folder, and reads the files whose names pass {@code isInput}. */
  public FolderSource(
      Store folder,
      boolean follow,
      Set<String> lost,
      Predicate<String> isInput,
      @Nullable Encoding encoding,
      FileChoices choices) {
    this.choices = choices;
    this.remote = !(folder instanceof DirectoryStore);
    this.folder = remote ? new PatientBucket(folder) : folder;
    // A marker never grows, so as a followed partition it would hold the watermark.
    this.lister =
        new FolderLister(
            this.folder, follow ? isInput.and(not(FolderLister::isFolderMarker)) : isInput);
    this.lost = new HashSet<>(lost);

    this.encoding = encoding;
    this.follow = follow;
    this.open = !follow && folder instanceof DirectoryStore local ? new OpenFiles(local) : null;
  }

  /** Says for the plan what the input declares. */
  public FolderSource declared(FileAnswers.Feed feed) {
    hasLogs = feed == FileAnswers.Feed.LOGS;
    return this;
  }

  /** Says that the files which were given up have been gone on without, in an earlier commit. */
  public void forgetLost() {
    lost.clear();
  }

  /** A task that follows the folder calls this before it opens a file. */
  public void followWith(Following means) {
    following = means;
    serveATask(means.level());
  }

  /** Starts to keep account of a followed folder. See {@link FolderWatch#FolderWatch}. */
  FolderWatch follow(Share share, List<FileRead> positions, List<TaskSnapshot> restored)
      throws IOException {
    Following means = requireNonNull(following);

    var made = new FolderWatch(this, means, share, positions, restored);
    watch = made;
    return made;
  }

  @Override
  public Optional<String> holdUp() {
    FolderWatch account = watch;
    String notice = account == null ? null : account.notice();
    var first = holdUps.firstEntry();
    return (folder instanceof PatientBucket bucket ? bucket.holdUp() : Optional.<String>empty())
        .or(() -> Optional.ofNullable(first == null ? notice : first.getValue()));
  }

  @Override
  public boolean bounded() {
    return !follow;
  }

  @Override
  public List<Partition> plan() throws IOException {
    FolderListing listing = follow ? lister.list(false, Set.of()) : lister.listWhole();
    if (!remote && listing.directory == null) {
      refuseIfNoFolder();
    }
    if (!listing.unusable.isEmpty()) {
      throw new IllegalArgumentException(listing.unusable.firstEntry().getValue());
    }
    var files = listing.inputs;
    for (String table : listing.deltaTables) {
      if (files.keySet().stream().anyMatch(it -> it.startsWith(table))) {
        throw new IllegalArgumentException(
            "%s has %s_delta_log, so it holds a Delta table, whose files may have rows that were replaced or deleted; export the table's rows to a folder of their own"
                .formatted(folder.url(), table));
      }
    }
    // If the folder is followed, a second name's task finds it, and names it.
    files.keySet().removeAll(lister.secondNames(listing));
    if (files.isEmpty() && !follow) {
      throw new IllegalArgumentException(
          "an input must be a folder of files, but %s has 0 to read".formatted(folder.url()));
    }
    if (follow && files.size() > MAX_FILES) {
      throw new IllegalArgumentException(
          "a followed folder may start with %d files, but %s has %d to read; read the older ones as another input, which this one continues"
              .formatted(MAX_FILES, folder.url(), files.size()));
    }
    if (follow && (choices.format() != null || choices.ordered() || choices.headers())) {
      throw new IllegalArgumentException(
          "a followed folder can't have the options format, ordered or partitions");
    }
    if (!follow) {
      AbsentColumns.refuse(this, files);
    }
    if (files.size() > MAX_FILES || choices.ordered()) {
      return FileRange.plan(files, folder);
    }
    if (!follow) {
      return Parallel.map(
          Thread::startVirtualThread,
          List.copyOf(files.entrySet()),
          file -> PlannedEnd.plan(folder, file.getKey(), file.getValue().length()));
    }
    for (String name : files.keySet()) {
      refuseUnlessFollowable(name, IllegalArgumentException::new);
      if (hasLogs && lister.isLinkOut(name)) {
        throw new IllegalArgumentException(
            "%s in %s is a link to a log in another folder, where its rotations can't be followed: give that folder as the input, or link to the folder"
                .formatted(name, folder.url()));
      }
    }
    return files.entrySet().stream()
        .map(it -> new Partition(it.getKey(), Cursor.START, it.getValue().length()))
        .toList();
  }

  /** A followed folder may be made later, but not under these names. */
  private void refuseIfNoFolder() {
    Path path = Path.of(folder.url());
    String name = String.valueOf(path.getFileName());
    if (Files.isRegularFile(path) || name.contains("*")) {
      throw new IllegalArgumentException(
          "%s is %s, and an input must be a folder: give %s?files=%s"
              .formatted(
                  path, name.contains("*") ? "a pattern" : "a file", path.getParent(), name));
    }
    if (name.matches(".*[?&][\\w.]+=.*")) {
      throw new IllegalArgumentException(
          "%s is not an option of an input folder; give follow, files, lost, put-back, repeats, replaced, copies, others, every, rate or idle"
              .formatted(name.substring(name.indexOf('?') + 1)));
    }
  }

  @Override
  public Reader open(Partition partition, Cursor from) throws IOException {
    FileRange range = FileRange.of(partition);
    if (range != null) {
      return new FileRangeReader(this, range, from);
    }
    unfinished++;
    if (follow) {
      refuseUnlessFollowable(partition.name(), IOException::new);
      return requireNonNull(watch).open(partition.name(), from);
    }
    // The planned start's note is about the file's end.
    Cursor start = from.offset() == 0 ? Cursor.START : from;
    boolean isMarker = partition.end() == 0 && FolderLister.isFolderMarker(partition.name());
    if (choices.hasRows(partition.name()) && !isMarker) {
      return new RowFile(this, partition, start);
    }
    Reader file = bytesOf(partition, start);
    return choices.headers() ? PathHeaders.around(file, partition.name()) : file;
  }

  private Reader bytesOf(Partition file, Cursor start) throws IOException {
    InputCompression compression = InputCompression.ofName(file.name());
    if (compression == null) {
      return new BoundedFile(this, file, start);
    }
    var reader = new CompressedFileReader(this, file, compression, start);
    compressed.put(file.name(), reader);
    return reader;
  }

  @Override
  public String turnOf(String partition) {
    if (mustGoOn != null) {
      return mustGoOn;
    }
    CompressedFileReader file = compressed.get(partition);
    return file == null || file.isAtItsStart() ? partition : decompressors.turnOf(partition);
  }

  FileFormat rowFormat() throws IOException {
    if (encoding != null) {
      throw new IOException(
          folder.url() + " has files of rows, so the pipeline must read it with no Format");
    }
    if (rowFormat == null) {
      rowFormat = choices.rowFormat();
    }
    return rowFormat;
  }

  /**
   * Has it list the folder together with the node's other tasks of the input, and write the cursors
   * of a feature level.
   */
  public void readWith(SharedListing shared, int featureLevel) {
    serveATask(featureLevel);
    listings = shared;
  }

  private void serveATask(int featureLevel) {
    level = featureLevel;
    if (folder instanceof PatientBucket bucket) {
      bucket.bePatient();
    }
  }

  /** Null until the folder has been listed, which may take minutes, and must hold no barrier up. */
  @Nullable FolderListing wholeListing() throws IOException {
    if (whole == null) {
      var listing = new FutureTask<>(() -> listings.any(lister));
      Thread.ofPlatform().daemon().name("listing").start(listing);
      whole = listing;
    }
    if (whole.state() == Future.State.FAILED) {
      throw new IOException(
          folder.url() + " can't be listed: " + whole.exceptionNow(), whole.exceptionNow());
    }
    return whole.isDone() ? whole.resultNow() : null;
  }

  /** Such a file makes a submission a wrong request, and stalls a task until it is taken away. */
  private <E extends Exception> void refuseUnlessFollowable(
      String name, Function<String, E> refusal) throws E {
    if (choices.hasRows(name) && lister.isInput(name)) {
      throw refusal.apply(
          "%s in %s is Parquet, which only a folder that is not followed may have. Leave it out with the option files=PATTERN"
              .formatted(name, folder.url()));
    }
    if (InputCompression.ofName(name) != null && lister.isInput(name)) {
      throw refusal.apply(
          "%s in %s is compressed, and a followed folder's files can't be. Expand it, or leave it out with the option files=PATTERN"
              .formatted(name, folder.url()));
    }
  }

  /** Returns only if the operator has given up the rest of that file. */
  void goOnWithout(String name, String how) throws IOException {
    goOnWithout(name, how, PUT_IT_BACK);
  }

  void goOnWithout(String name, String how, String remedy) throws IOException {
    if (!lost.contains(name)) {
      throw missing(List.of(name), how, remedy);
    }
    LOG.warn("Going on, though {} in {} {}", name, folder.url(), how);
  }

  IOException missing(String name, String how) {
    return missing(List.of(name), how);
  }

  /** Speaks of the first, and offers to give up all. */
  IOException missing(List<String> names, String how) {
    return missing(names, how, PUT_IT_BACK);
  }

  IOException missing(List<String> names, String how, String remedy) {
    return new IOException(
        "%s in %s %s: %s. To go on without those records, add %s"
            .formatted(
                names.getFirst(),
                folder.url(),
                how,
                remedy,
                lostOption(names.toArray(String[]::new))));
  }

  @Override
  public void expect(List<String> columns) {
    expected = columns;
  }

  static String lostOption(String... names) {
    return "lost=%s to the input's options with `reprise upgrade --in`"
        .formatted(asOption(List.of(names)));
  }

  static String asOption(List<String> names) {
    return names.stream().map(it -> URLEncoder.encode(it, UTF_8)).collect(Collectors.joining(","));
  }

  /** A hash of what differs once the file has been written to. */
  long version(String name) throws IOException {
    return FileId.hash(folder.version(name));
  }

  /**
   * Whether what is listed under a name is another file, or another upload, whatever its bytes.
   *
   * @param moved whether it is listed in another directory than it was
   */
  boolean isAnotherFile(String name, FileTraits was, FolderListing.Entry now, boolean moved)
      throws IOException {
    if (!was.id().isKnown() || was.id().equals(now.id())) {
      return false;
    }
    boolean rewritten = was.modifiedMillis() != now.modifiedMillis();
    if (remote) {
      return rewritten || (now.version().isKnown() && !now.version().equals(was.id()));
    }
    try {
      // Files get new ids and keep their times when their whole folder is moved to another disk.
      return lister.knowsBirthOf(name)
          ? rewritten || !moved
          : rewritten && now.id().number() != was.id().number();
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  /** Whether the same file has another time of writing, though it has not grown. */
  boolean isTouched(String name, FileTraits was, FolderListing.Entry now, boolean moved)
      throws IOException {
    return was.id().isKnown()
        && was.id().number() == now.id().number()
        && was.length() == now.length()
        && was.modifiedMillis() != now.modifiedMillis()
        && !isAnotherFile(name, was, now, moved);
  }

  /** What a cursor notes of a file's volume. */
  long volumeOf(FolderListing.Entry file) {
    return file.volume() == null || !Gate.DIRECTORY_IDS.isOpenAt(level) ? 0 : file.volume().id();
  }

  /** Whether its subfolder has been linked or mounted anew, as after a move to another disk. */
  boolean hasChangedVolume(FileTraits was, FolderListing.Entry now) {
    return was.volume() != volumeOf(now)
        && (now.volume() == null || !now.volume().wasNotedAs(was.volume()));
  }

  FileId objectId(String name, FolderListing.Entry listed) throws IOException {
    return listed.version().isKnown()
        ? listed.version()
        : FileId.ofObject(folder.version(name), listed.length());
  }

  /** Whether so many lines are more than a header, which any number of files may share. */
  boolean gaveRecords(long lines) {
    return lines > (hasHeaders() ? 1 : 0);
  }

  boolean hasHeaders() {
    return encoding instanceof Encoding.Csv csv && csv.header() != null;
  }

  boolean isText() {
    Framing framing = framing();
    return framing == null || framing.isLines();
  }

  /** Null for JSON Lines, which tasks take as it is. */
  @Nullable FramedFile framed(String file) {
    Framing framing = framing();
    return framing == null ? null : new FramedFile(framing, folder, file, framedLines);
  }

  @Nullable Framing framing() {
    return encoding == null ? null : Framing.of(encoding);
  }

  void ended(String name) {
    compressed.remove(name);
    unfinished--;
    closeFiles();
  }

  private void closeFiles() {
    if (open != null) {
      open.close();
    }
  }

  /** Each file's share of the memory for reading ahead. */
  int pieceBytes() {
    int share = Integer.highestOneBit(LOOKAHEAD_BYTES / Math.max(1, unfinished));
    return remote ? Math.min(share, MAX_PIECE_BYTES) : 0;
  }

  /** An array of at least this length, whose contents are not kept. */
  byte[] buffer(int length) {
    if (buffer.length < length) {
      buffer = new byte[length];
    }
    return buffer;
  }

  @Override
  public void close() throws IOException {
    FolderWatch account = watch;
    if (account != null) {
      account.close();
    }
    if (following != null) {
      following.ledger.close();
    }
    closeFiles();
    folder.close();
    decompressors.close();
  }
}
