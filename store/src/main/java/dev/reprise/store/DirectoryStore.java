package dev.reprise.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A store in a directory of a POSIX file system, one file an object.
 *
 * <pre>
 * 1. write a hidden draft, and fsync it       beside the anchor if there is one, or in the root
 * 2. link the object's name to the draft      visible, two links
 * 3. fsync the directories above the name     durable
 * 4. unlink the draft                         settled, one link
 * </pre>
 *
 * <p>A writer may die between 2 and 3, and a power cut would then take back an object that others
 * have acted on. So whoever lists or wholly reads a file that has a second link does step 3 first.
 * Ranged reads need not: they follow a reference, which was made after the write returned.
 */
public final class DirectoryStore implements RenamingStore {
  private static final String DRAFT = ".reprise-draft-";
  private static final Pattern DATA = Pattern.compile("pipelines/([^/]+)/data/");

  /**
   * A live writer that loses its draft only fails, and by now the kernel has done its step 3, even
   * if this node's clock is 15 minutes ahead.
   */
  private static final Duration DRAFT_LIFE = Duration.ofMinutes(30);

  private static final Duration SWEEP_PERIOD = Duration.ofMinutes(1);
  private static final long FULL_BELOW_BYTES = 1 << 20;
  private static final int OTHERS_BITS = 0b111;

  /** Forces a directory's entries to disk. */
  interface DirectorySync {
    void force(Path directory) throws IOException;
  }

  private interface FileAction {
    void run() throws IOException;
  }

  private record Stat(boolean directory, long length, boolean settled) {
    static Stat of(Path file) throws IOException {
      Map<String, Object> stat = Files.readAttributes(file, "unix:isDirectory,size,nlink");
      return new Stat(
          Boolean.TRUE.equals(stat.get("isDirectory")),
          (Long) stat.getOrDefault("size", 0L),
          stat.getOrDefault("nlink", 0).equals(1));
    }
  }

  private final Path root;
  private final DirectoryBounds bounds;
  private final DirectorySync sync;
  private final DurablePaths durablePaths = new DurablePaths();
  private volatile boolean rootIsDurable;
  private volatile boolean pipelinesAreClosed;
  private volatile Instant nextSweep = Instant.MIN;

  public DirectoryStore(Path root) {
    this(root, DirectoryStore::fsync);
  }

  DirectoryStore(Path root, DirectorySync sync) {
    this(new DirectoryBounds(root.toAbsolutePath().normalize(), null, null, true), sync);
  }

  private DirectoryStore(DirectoryBounds bounds, DirectorySync sync) {
    this.root = bounds.root();
    this.bounds = bounds;
    this.sync = sync;
  }

  @Override
  public DirectoryStore anchoredAt(String anchor) throws IOException {
    Path file = root.resolve(ObjectNames.check(anchor));
    return new DirectoryStore(bounds.anchoredAt(file), sync);
  }

  @Override
  public DirectoryStore withoutLinks() {
    return new DirectoryStore(
        new DirectoryBounds(root, bounds.anchor(), bounds.inode(), false), sync);
  }

  @Override
  public String url() {
    return root.toString();
  }

  @Override
  public void put(String name, ByteBuffer... content) throws IOException {
    Path file = path(name);
    Path draft = draft(name, content);
    // Only a rename replaces a file, and renaming the draft itself would give up the second link.
    Path twin = newDraftName(name);
    try {
      inFolderOf(twin, () -> Files.createLink(twin, draft));
      inFolderOf(file, () -> Files.move(twin, file, ATOMIC_MOVE));
    } catch (IOException e) {
      Files.deleteIfExists(twin);
      Files.deleteIfExists(draft);
      throw e;
    }
    settle(file, draft);
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    Path file = path(name);
    Path draft = draft(name, ByteBuffer.wrap(content));
    try {
      inFolderOf(file, () -> Files.createLink(file, draft));
    } catch (FileAlreadyExistsException _) {
      Files.deleteIfExists(draft);
      return Arrays.equals(read(name), content);
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
    settle(file, draft);
    return true;
  }

  @Override
  public byte[] read(String name) throws IOException {
    return ask(name, this::readWhole);
  }

  private byte[] readWhole(Path file) throws IOException {
    byte[] bytes;
    try (var channel = FileChannel.open(file)) {
      long length = channel.size();
      if (length > Integer.MAX_VALUE - 8) {
        throw new IOException(file + " is too long to read whole: " + length + " bytes");
      }
      bytes = new byte[(int) length];
      if (FileContent.read(channel, 0, ByteBuffer.wrap(bytes)) < length) {
        throw new IOException(file + " shrank while it was being read");
      }
    }
    if (!Stat.of(file).settled()) {
      makeDurable(folderOf(file));
    }
    return bytes;
  }

  @Override
  public int read(String name, long offset, ByteBuffer into) throws IOException {
    try (var channel = ask(name, FileChannel::open)) {
      return FileContent.read(channel, offset, into);
    }
  }

  @Override
  public boolean has(String name) throws IOException {
    Path file = path(name);
    Stat stat = statIfPresent(file);
    if (stat != null && !stat.directory() && !stat.settled()) {
      makeDurable(folderOf(file));
    }
    bounds.checkThere();
    return stat != null && !stat.directory();
  }

  @Override
  public String version(String name) throws IOException {
    return ask(name, file -> new TreeMap<>(Files.readAttributes(file, "unix:ctime,size")))
        .toString();
  }

  @Override
  public long modifiedMillis(String name) throws IOException {
    return ask(name, file -> Files.getLastModifiedTime(file)).toMillis();
  }

  /**
   * It asks the object's folder, since a copy made of hard links shares every file. A copy can get
   * the inode number of an original that was deleted, but not its time of birth.
   */
  @Override
  public String birth(String name) throws IOException {
    return ask(
        name,
        file -> {
          var folder = Files.readAttributes(folderOf(file), "unix:ino,creationTime");
          return folder.get("ino") + "/" + folder.get("creationTime");
        });
  }

  private <T> T ask(String name, Parallel.Call<Path, T> question) throws IOException {
    try {
      return question.apply(path(name));
    } catch (NoSuchFileException e) {
      bounds.checkThere();
      throw e;
    }
  }

  @Override
  public List<Listed> list(String prefix, String startAfter) throws IOException {
    List<Listed> found = new ArrayList<>();
    collect(ObjectNames.folderOf(prefix), prefix, startAfter, found);
    bounds.checkThere();
    found.sort(Comparator.comparing(Listed::name));
    return found;
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    List<String> found = new ArrayList<>();
    for (Path child : children(bounds.inside(root.resolve(ObjectNames.inside(folder))))) {
      if (Files.isDirectory(child) && holdsAFile(child)) {
        found.add(child.getFileName().toString());
      }
    }
    bounds.checkThere();
    found.sort(null);
    return found;
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = path(name);
    bounds.checkThere();
    if (!Files.deleteIfExists(file)) {
      bounds.checkThere();
    }
    Path folder = file.getParent();
    // This is rmdir, which refuses a directory that holds anything.
    while (folder != null && !folder.equals(root) && Files.isDirectory(folder, NOFOLLOW_LINKS)) {
      if (!folder.toFile().delete()) {
        break;
      }
      folder = folder.getParent();
    }
  }

  @Override
  public void copy(Store source, StoredObject original, String name) throws IOException {
    // A link to another directory would let whoever edits a file there change this store's object.
    boolean same = source instanceof DirectoryStore other && other.root.equals(root);
    if (!(same && !original.isPiece() && link(original, path(name)))) {
      Checked.copy(source, original, this, name);
    }
  }

  @Override
  public Set<String> rename(Map<String, String> names) throws IOException {
    Set<Path> folders = new LinkedHashSet<>();
    Set<String> absent = new HashSet<>();
    bounds.checkThere();
    for (var name : names.entrySet()) {
      Path from = path(name.getKey());
      Path to = path(name.getValue());
      inFolderOf(
          to,
          () -> {
            // A move that fails for want of its folder would hide the file from a rival for a
            // moment.
            if (Files.notExists(folderOf(to)) && Files.exists(from)) {
              throw new NoSuchFileException(folderOf(to).toString());
            }
            if (!new NotedMove(from).to(to)) {
              bounds.checkThere();
              absent.add(name.getKey());
            }
          });
      folders.addAll(List.of(folderOf(to), folderOf(from)));
    }
    for (Path folder : folders) {
      makeDurable(folder);
    }
    bounds.checkThere();
    return absent;
  }

  @Override
  public boolean lacksNoteOfMove(String name) throws IOException {
    boolean lacks = !new NotedMove(path(name)).isNoted();
    bounds.checkThere();
    return lacks;
  }

  @Override
  public boolean moveWasOnlyBegun(String name) throws IOException {
    return new NotedMove(path(name)).wasOnlyBegun();
  }

  @Override
  public void close() {}

  /** Gives the original a second name, unless the name is taken or the link is refused. */
  private boolean link(StoredObject original, Path file) throws IOException {
    Path existing = path(original.name());
    Checked.checkLength(original, ask(original.name(), Files::size));
    try {
      // An edit under either name would change both.
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(existing);
      permissions.removeIf(permission -> permission.name().endsWith("_WRITE"));
      Files.setPosixFilePermissions(existing, permissions);
      inFolderOf(file, () -> Files.createLink(file, existing));
    } catch (FileSystemException _) {
      if (!Files.exists(file) || !Files.isSameFile(file, existing)) {
        return false;
      }
    }
    makeNameDurable(file);
    bounds.checkThere();
    return true;
  }

  private void settle(Path file, Path draft) throws IOException {
    makeNameDurable(file);
    Files.deleteIfExists(draft);
    bounds.checkThere();
  }

  Path path(String name) throws IOException {
    if (name.startsWith(DRAFT)) {
      throw new IllegalArgumentException("names that start with " + DRAFT + " are reserved");
    }
    return bounds.inside(root.resolve(ObjectNames.check(name)));
  }

  private static Path folderOf(Path file) {
    return requireNonNull(file.getParent());
  }

  private Path newDraftName(String name) throws IOException {
    Matcher data = DATA.matcher(name);
    return bounds
        .drafts()
        .resolve((data.lookingAt() ? draftsOf(data.group(1)) : DRAFT) + UUID.randomUUID());
  }

  private static String draftsOf(String pipeline) {
    return DRAFT + pipeline + "~";
  }

  private Path draft(String name, ByteBuffer... content) throws IOException {
    bounds.checkThere();
    sweepDrafts();
    if (!pipelinesAreClosed && name.startsWith(PIPELINES)) {
      closePipelines();
    }
    Path draft = newDraftName(name);
    try {
      inFolderOf(draft, () -> FileContent.write(draft, permissionsOf(name), content));
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
    return draft;
  }

  /** A pipeline's objects hold its records. Other files, such as output, go by the umask alone. */
  private static String permissionsOf(String name) {
    return name.startsWith(PRIVATE)
        ? "rw-------"
        : name.startsWith(PIPELINES) ? "rw-rw----" : "rw-rw-rw-";
  }

  /** Releases before 0.7.0 left a pipeline's objects open to all. Only the owner can mend that. */
  private void closePipelines() throws IOException {
    Path folder = root.resolve(PIPELINES);
    try {
      // Unlike the POSIX view, this one keeps the bit by which files inherit the folder's group.
      int mode = (Integer) Files.getAttribute(folder, "unix:mode");
      Files.setAttribute(folder, "unix:mode", mode & ~OTHERS_BITS);
    } catch (FileSystemException _) {
      // It is another user's, or has no objects.
    }
    pipelinesAreClosed = true;
  }

  /** Removes what crashed writers left. */
  private void sweepDrafts() throws IOException {
    Instant now = Instant.now();
    if (now.isBefore(nextSweep)) {
      return;
    }
    nextSweep = now.plus(SWEEP_PERIOD);
    long oldest = now.minus(DRAFT_LIFE).toEpochMilli();
    for (Path draft : drafts(DRAFT)) {
      if (draft.toFile().lastModified() < oldest) {
        Files.deleteIfExists(draft);
      }
    }
  }

  /**
   * A draft that has a second link stays, as the sign that its object's name may not be durable.
   */
  @Override
  public void dropDrafts(String pipeline) throws IOException {
    for (Path draft : drafts(draftsOf(pipeline))) {
      Path taken = draft.resolveSibling(draftsOf(pipeline) + UUID.randomUUID());
      try {
        // Once it has another name, its writer can no longer link it.
        if (Stat.of(draft).settled() && Stat.of(Files.move(draft, taken, ATOMIC_MOVE)).settled()) {
          Files.delete(taken);
        }
      } catch (NoSuchFileException _) {
        // Its writer has finished.
      }
    }
  }

  private List<Path> drafts(String prefix) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path folder : Set.copyOf(List.of(root, bounds.drafts()))) {
      for (Path child : children(folder)) {
        if (child.getFileName().toString().startsWith(prefix)) {
          found.add(child);
        }
      }
    }
    return found;
  }

  private static boolean isADraft(Path file) {
    return file.getFileName().toString().startsWith(DRAFT);
  }

  /** Runs an action that needs the file's folder, which a delete may prune at any moment. */
  private void inFolderOf(Path file, FileAction action) throws IOException {
    for (int tries = 0; ; tries++) {
      try {
        if (tries > 0) {
          makeFolder(folderOf(file));
        }
        action.run();
        return;
      } catch (NoSuchFileException e) {
        bounds.checkThere();
        if (tries == 100) {
          throw e;
        }
      } catch (IOException e) {
        throw meansFull(e) ? new StoreFull(url(), String.valueOf(e.getMessage())) : e;
      }
    }
  }

  /** Java reports ENOSPC and EDQUOT only as text, which is in the language of the locale. */
  private boolean meansFull(IOException e) {
    if (e instanceof FileAlreadyExistsException) {
      return false;
    }
    String message = String.valueOf(e.getMessage());
    return message.endsWith("No space left on device")
        || message.endsWith("Disk quota exceeded")
        || (Files.isWritable(root) && root.toFile().getUsableSpace() < FULL_BELOW_BYTES);
  }

  private void makeFolder(Path folder) throws IOException {
    if (bounds.anchor() != null && folder.equals(bounds.drafts())) {
      return;
    }
    try {
      Files.createDirectories(folder);
    } catch (FileAlreadyExistsException e) {
      // It was made and pruned again under us, or is no directory. The next link tells which.
      throw new NoSuchFileException(e.getFile());
    }
  }

  /** Copies keep a second link, so among them no settled file would spare the path. */
  private void makeNameDurable(Path file) throws IOException {
    Path folder = folderOf(file);
    if (durablePaths.has(folder)) {
      sync.force(folder);
      return;
    }
    var witness = DurablePaths.Witness.of(file);
    makeDurable(folder);
    if (witness != null) {
      durablePaths.add(folder, witness);
    }
  }

  /** Forces a folder's entries, and the path to it: its maker may have died before doing so. */
  private void makeDurable(Path folder) throws IOException {
    sync.force(folder);
    if (folder.equals(root) ? rootIsDurable : holdsASettledFile(folder)) {
      return;
    }
    for (Path above = folder.getParent(); above != null; above = above.getParent()) {
      if (!above.startsWith(root) && (rootIsDurable || !Files.isWritable(above))) {
        break;
      }
      sync.force(above);
    }
    rootIsDurable = true;
  }

  /** A settled file proves that the path to its folder is durable. A few entries are enough. */
  private static boolean holdsASettledFile(Path folder) throws IOException {
    try (var entries = Files.newDirectoryStream(folder)) {
      var files = entries.iterator();
      for (int seen = 0; seen < 16 && files.hasNext(); seen++) {
        Stat stat = Stat.of(files.next());
        if (!stat.directory() && stat.settled()) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException | DirectoryIteratorException _) {
      return false;
    }
  }

  private static void fsync(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory)) {
      channel.force(true);
    } catch (NoSuchFileException _) {
      // Its objects have been deleted already.
    }
  }

  private void collect(String folder, String prefix, String startAfter, List<Listed> found)
      throws IOException {
    Path directory = bounds.inside(root.resolve(folder));
    Set<String> seen = new HashSet<>();
    boolean settled = true;
    // A file that vanishes under the scan may have a successor that the scan came too early for.
    for (boolean vanished = true; vanished; ) {
      vanished = false;
      for (Path child : children(directory)) {
        String name = folder + child.getFileName();
        boolean allBefore = (name + "0").compareTo(startAfter) <= 0; // '0' follows '/'.
        if (allBefore || !name.startsWith(prefix) || isADraft(child) || !seen.add(name)) {
          continue;
        }
        if (!bounds.followsLinks() && Files.isSymbolicLink(child)) {
          continue;
        }
        Stat stat = statIfPresent(child);
        if (stat == null) {
          vanished = true;
        } else if (stat.directory()) {
          collect(name + "/", prefix, startAfter, found);
        } else if (name.compareTo(startAfter) > 0) {
          found.add(new Listed(name, stat.length()));
          settled &= stat.settled();
        }
      }
    }
    if (!settled) {
      makeDurable(directory);
    }
  }

  private static @Nullable Stat statIfPresent(Path file) throws IOException {
    try {
      return Stat.of(file);
    } catch (NoSuchFileException e) {
      if (Files.isSymbolicLink(file)) {
        throw new IOException(file + " is a symbolic link to nothing; repair or remove it", e);
      }
      return null;
    }
  }

  private static boolean holdsAFile(Path directory) throws IOException {
    for (Path child : children(directory)) {
      if (!Files.isDirectory(child) || holdsAFile(child)) {
        return true;
      }
    }
    return false;
  }

  static List<Path> children(Path directory) throws IOException {
    List<Path> children = new ArrayList<>();
    try (var entries = Files.newDirectoryStream(directory)) {
      entries.forEach(children::add);
    } catch (NoSuchFileException | NotDirectoryException _) {
      return List.of();
    } catch (DirectoryIteratorException e) {
      throw new IOException("can't list " + directory, e);
    }
    return children;
  }
}
