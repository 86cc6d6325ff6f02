package dev.reprise.connect.source;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import dev.reprise.connect.source.FolderListing.Directory;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lists an input folder. Other programs fill it, so unlike a store it may hold anything, and
 * nothing that is not input may get in the way.
 */
final class FolderLister {
  private static final Pattern HIDDEN = Pattern.compile("(^|/)[._]");
  private static final String DELTA_LOG = "_delta_log";
  private static final int MOST_TRIES = 5;
  private static final String ATTRIBUTES =
      "unix:ino,size,lastModifiedTime,isDirectory,isRegularFile,isSymbolicLink,";

  private final Store folder;
  private final Predicate<String> pattern;

  /** Null unless the folder is a directory. */
  private final @Nullable Path root;

  /** The attribute that has a time of birth. A test may stand for a file system that has none. */
  volatile String birth = "creationTime";

  /** The files in hidden folders that a deep listing has besides the sought ones. */
  volatile Predicate<String> notesHidden = _ -> false;

  FolderLister(Store folder, Predicate<String> pattern) {
    this.folder = folder;
    this.pattern = pattern;
    this.root = folder instanceof DirectoryStore ? Path.of(folder.url()) : null;
  }

  boolean isInput(String name) {
    return !HIDDEN.matcher(name).find() && pattern.test(name);
  }

  /** Hadoop and EMR leave an empty object of such a name beside each folder. */
  static boolean isFolderMarker(String name) {
    return name.endsWith("_$folder$");
  }

  static boolean isInHiddenFolder(String name) {
    return HIDDEN.matcher(name.substring(0, name.lastIndexOf('/') + 1)).find();
  }

  /** {@code sought} has the inodes that are to be noted even under names that are not input. */
  FolderListing list(boolean deep, Set<Long> sought) throws IOException {
    var listing = new FolderListing(deep);
    if (root == null) {
      listObjects(listing);
      return listing;
    }
    Directory before = directory(root);
    if (before != null) {
      try {
        Path real = root.toRealPath();
        new Walk(listing, real, sought).through(real, "", false);
      } catch (NoSuchFileException _) {
        return listing;
      }
      Directory after = directory(root);
      listing.directory = after != null && before.isSameAs(after) ? after : null;
    }
    return listing;
  }

  /**
   * A listing that lacks no file which was there all along. One that a rename overtakes may have
   * neither name, but the listing before it then has the old one.
   */
  FolderListing listWhole() throws IOException {
    FolderListing listing = list(false, Set.of());
    for (int tries = 1; ; tries++) {
      Set<String> before = listing.inputs.keySet();
      listing = list(false, Set.of());
      Optional<String> gone = before.stream().filter(not(listing.inputs::containsKey)).findFirst();
      if (gone.isEmpty()) {
        return listing;
      } else if (tries == MOST_TRIES) {
        throw new IllegalArgumentException(
            "files keep leaving %s as it is listed, such as %s, so a renamed one could be missed: pause what moves them, or leave them out with files=PATTERN"
                .formatted(folder.url(), gone.get()));
      }
    }
  }

  private void listObjects(FolderListing listing) throws IOException {
    for (Store.Versioned object : folder.listVersions()) {
      String name = object.name();
      int log = ("/" + name).indexOf("/" + DELTA_LOG + "/");
      if (log >= 0) {
        listing.deltaTables.add(name.substring(0, log));
      } else if (isInput(name) && ("/" + name).contains("//")) {
        refuse(listing, name, "has two slashes in a row in its key: give it another");
      } else if (isInput(name)) {
        FileId version =
            object.version() == null
                ? FileId.UNKNOWN
                : FileId.ofObject(object.version(), object.length());
        listing.inputs.put(
            name, new Entry(object.length(), FileId.UNKNOWN, object.modifiedMillis(), version));
      }
    }
  }

  private void refuse(FolderListing listing, String name, String why) {
    listing.unusable.put(name, "%s in %s %s".formatted(name, folder.url(), why));
  }

  private @Nullable Directory directory(Path path) throws IOException {
    try {
      Map<String, Object> stat =
          Files.readAttributes(path, "unix:ino,fileKey,isDirectory,lastModifiedTime," + birth);
      long inode = (Long) requireNonNull(stat.get("ino"));
      var born = (FileTime) requireNonNull(stat.get(birth));
      long stamp = born.equals(stat.get("lastModifiedTime")) ? 0 : born.toInstant().hashCode();
      return is("isDirectory", stat)
          ? new Directory(inode, inode ^ (stamp << 32), stat.get("fileKey"))
          : null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private static boolean is(String what, Map<String, Object> stat) {
    return Boolean.TRUE.equals(stat.get(what));
  }

  /** The file's length now. */
  long length(String name) throws IOException {
    if (root != null) {
      return Files.size(root.resolve(name));
    }
    return folder.list(name, "").stream()
        .filter(object -> object.name().equals(name))
        .findAny()
        .orElseThrow(() -> new NoSuchFileException(name))
        .length();
  }

  /** When a listed file was last written, or given its name, which no program can backdate. */
  long changedMillis(String name, Entry listed) throws IOException {
    try {
      return root == null
          ? listed.modifiedMillis()
          : ((FileTime) Files.getAttribute(root.resolve(name), "unix:ctime")).toMillis();
    } catch (NoSuchFileException _) {
      return Long.MAX_VALUE;
    }
  }

  /** How a file of a directory would be listed now, but for its volume. */
  Entry entryNow(String name) throws IOException {
    return entry(
        Files.readAttributes(requireNonNull(root).resolve(name), ATTRIBUTES + birth), null);
  }

  /** Whether a file has a time of birth. If not, Java gives its time of writing for that. */
  boolean knowsBirthOf(String name) throws IOException {
    Path file = requireNonNull(root).resolve(name).toRealPath();
    for (Path each : List.of(file, requireNonNull(file.getParent()))) {
      Map<String, Object> stat = Files.readAttributes(each, ATTRIBUTES + birth);
      var born = (FileTime) requireNonNull(stat.get(birth));
      if (!born.equals(stat.get("lastModifiedTime"))) {
        return born.toMillis() > 0;
      }
    }
    return false;
  }

  /** Whether two names are one file, and not files of two devices that have the same inode. */
  boolean areOneFile(String name, String other) throws IOException {
    try {
      return root != null && Files.isSameFile(root.resolve(name), root.resolve(other));
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  /** The inputs that are a hard link to one with an earlier name. */
  Set<String> secondNames(FolderListing listing) throws IOException {
    Map<Long, String> firstNames = new HashMap<>();
    Set<String> second = new HashSet<>();
    for (var file : root == null ? Map.<String, Entry>of().entrySet() : listing.inputs.entrySet()) {
      String first = firstNames.putIfAbsent(file.getValue().id().number(), file.getKey());
      if (first != null && areOneFile(first, file.getKey())) {
        second.add(file.getKey());
      }
    }
    return second;
  }

  /** Whether one file of a directory starts with all that another has. */
  boolean hasAllOf(String name, String other) throws IOException {
    try {
      return sharedBytes(name, other) >= length(other);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** How many first bytes two files of a directory have in common, or -1 if one has gone. */
  long sharedBytes(String name, String other) throws IOException {
    try {
      long differsAt = Files.mismatch(requireNonNull(root).resolve(name), root.resolve(other));
      return differsAt < 0 ? length(other) : differsAt;
    } catch (NoSuchFileException _) {
      return -1;
    }
  }

  /** Whether a link leads out of the folder to the file, and not to a folder that has it. */
  boolean isLinkOut(String name) throws IOException {
    return root != null
        && Files.isSymbolicLink(root.resolve(name))
        && !root.resolve(name).toRealPath().startsWith(root.toRealPath());
  }

  /** A file may have been swapped for a link since it was listed. */
  void checkNotPrivate(String name) throws IOException {
    if (root != null && isPrivate(root.resolve(name).toRealPath(), root.toRealPath())) {
      throw new IOException("%s in %s %s".formatted(name, folder.url(), Walk.PRIVATE));
    }
  }

  /** Whoever can leave a link in the folder must not get to read with the node's rights. */
  private static boolean isPrivate(Path file, Path realRoot) throws IOException {
    if (file.startsWith(realRoot)) {
      return false;
    }
    var needed = Set.of(GROUP_READ, OTHERS_READ);
    for (Path at = file; at != null && !realRoot.startsWith(at); at = at.getParent()) {
      if (Collections.disjoint(Files.getPosixFilePermissions(at), needed)) {
        return true;
      }
      needed = Set.of(GROUP_EXECUTE, OTHERS_EXECUTE);
    }
    return false;
  }

  /** One pass over a directory's tree. */
  private final class Walk {
    static final String PRIVATE =
        "is a link to a file outside the folder that only its owner may read, so it is not"
            + " followed: remove it, or let the file's group read it";

    private final FolderListing listing;
    private final Path realRoot;
    private final Set<Long> sought;
    private final Set<Path> entered = new HashSet<>();
    private final Set<Path> linkedTo = new HashSet<>();
    private @Nullable Directory volume;

    Walk(FolderListing listing, Path realRoot, Set<Long> sought) {
      this.sought = sought;
      this.listing = listing;
      this.realRoot = realRoot;
    }

    /** {@code linked} says that a link led to the directory, which is given by its real path. */
    void through(Path directory, String prefix, boolean linked) throws IOException {
      List<Path> children = new ArrayList<>();
      try (var entries = Files.newDirectoryStream(directory)) {
        entries.forEach(children::add);
      } catch (DirectoryIteratorException e) {
        throw requireNonNull(e.getCause());
      }
      children.sort(null);
      entered.add(directory);
      for (Path child : children) {
        String name = prefix + child.getFileName();
        try {
          look(child, name, linked);
        } catch (NoSuchFileException _) {
          // It went while the folder was listed.
        } catch (FileSystemException e) {
          if (mayMatter(name) || (!isHidden(name) && Files.isDirectory(child))) {
            refuse(listing, name, "can't be read: " + e);
          }
        }
      }
      entered.remove(directory);
    }

    private void look(Path child, String name, boolean linked) throws IOException {
      Map<String, Object> stat = Files.readAttributes(child, ATTRIBUTES + birth, NOFOLLOW_LINKS);
      if (is("isSymbolicLink", stat)) {
        if (!isHidden(name)) {
          followLink(child, name);
        }
      } else if (is("isDirectory", stat)) {
        if (("/" + name).endsWith("/" + DELTA_LOG)) {
          listing.deltaTables.add(name.substring(0, name.length() - DELTA_LOG.length()));
        }
        if (!entered.contains(child) && (listing.deep || !isHidden(name))) {
          descend(child, name, linked);
        }
      } else if (is("isRegularFile", stat)) {
        take(child, name, entry(stat, volume), linked);
      }
    }

    private void descend(Path child, String name, boolean linked) throws IOException {
      Directory outer = volume;
      Path named = realRoot.resolve(isFaithful(name) ? name : "");
      try {
        if (Files.isSymbolicLink(named) || !device(child).equals(device(child.resolve("..")))) {
          volume = directory(child);
        }
        through(child, name + "/", linked);
      } finally {
        volume = outer;
      }
    }

    private static Object device(Path path) throws IOException {
      return Files.getAttribute(path, "unix:dev");
    }

    private void take(Path child, String name, Entry entry, boolean linked) throws IOException {
      if (!isInput(printable(name))) {
        if (sought.contains(entry.id().number()) && isFaithful(name)) {
          listing.others.put(name, entry);
        }
        if (isFaithful(name) && !isInHiddenFolder(name)) {
          listing.passedOver.put(name, entry);
        } else if (isFaithful(name) && notesHidden.test(name)) {
          listing.hidden.put(name, entry);
        }
      } else if (!isFaithful(name)) {
        refuse(listing, printable(name), "has a name that is not UTF-8: rename it");
      } else if (linked && (isInputItself(child) || !linkedTo.add(child))) {
        listing.aliases.add(name);
      } else if (linked && isPrivate(child, realRoot)) {
        refuse(listing, name, PRIVATE);
      } else {
        listing.inputs.put(name, entry);
      }
    }

    private void followLink(Path link, String name) throws IOException {
      Path target;
      try {
        target = link.toRealPath();
      } catch (NoSuchFileException _) {
        if (mayMatter(name) && Files.isSymbolicLink(link)) {
          refuse(listing, name, "is a symbolic link to nothing; repair or remove it");
        }
        return;
      }
      look(target, name, true);
    }

    private boolean isInputItself(Path real) {
      return real.startsWith(realRoot) && isInput(printable(realRoot.relativize(real).toString()));
    }

    /** Of something that can't be looked at. Without an extension it may well be a folder. */
    private boolean mayMatter(String name) {
      return isInput(printable(name))
          || (!isHidden(name) && name.lastIndexOf('.') <= name.lastIndexOf('/'));
    }

    /** Whether the name leads back to its file, which it does not if bytes were lost to make it. */
    private boolean isFaithful(String name) {
      try {
        return name.indexOf('\uFFFD') < 0 || Files.exists(realRoot.resolve(name));
      } catch (InvalidPathException _) {
        return false;
      }
    }

    private static String printable(String name) {
      return name.replace('\uFFFD', '?');
    }

    private static boolean isHidden(String name) {
      return HIDDEN.matcher(name).find();
    }
  }

  private Entry entry(Map<String, Object> stat, @Nullable Directory volume) {
    return new Entry(
        (Long) requireNonNull(stat.get("size")),
        new FileId(
            (Long) requireNonNull(stat.get("ino")),
            ((FileTime) requireNonNull(stat.get(birth))).toInstant().hashCode()),
        ((FileTime) requireNonNull(stat.get("lastModifiedTime"))).toMillis(),
        FileId.UNKNOWN,
        volume);
  }
}
