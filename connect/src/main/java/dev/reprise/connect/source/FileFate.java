package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.Checked;
import dev.reprise.store.manifest.LedgerSnapshot.Question;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Works out from a listing what has become of one followed file, and throws if that is harmful. */
final class FileFate {
  private static final int HEAD_BYTES = 4096;

  private final FollowedFile file;
  private final FolderSource source;
  private final FolderListing listing;
  private final Collection<String> recent;
  private final Predicate<String> cameSince;

  /**
   * @param recent has at least the inputs that pass {@code cameSince}
   * @param cameSince whether an input is new enough to be this file under another name
   */
  FileFate(
      FollowedFile file,
      FolderListing listing,
      Collection<String> recent,
      Predicate<String> cameSince) {
    this.file = file;
    this.source = file.source;
    this.listing = listing;
    this.recent = recent;
    this.cameSince = cameSince;
  }

  static String succeededTooSoon(FileAnswers answers) {
    return "was replaced before all of it had been read (if by a copy of itself, %s until that has been read)"
        .formatted(
            answers.comparesSuccessors()
                ? "add replaced=grown"
                : answers.feed() == FileAnswers.Feed.BATCHES
                        || answers.feed() == FileAnswers.Feed.EITHER
                    ? "leave out repeats=new"
                    : "leave out repeats= and replaced=");
  }

  static IOException renamed(FolderSource source, String name, String other) {
    return new IOException(
        "%s in %s seems to have been renamed %s, which would be read again: rename it back. A file that is being written needs a name that starts with '.' or '_'. If they are two files, add %s"
            .formatted(name, source.folder.url(), other, FolderSource.lostOption(name)));
  }

  static IOException renamedAway(FolderSource source, String name, String other) {
    return source.missing(
        name,
        "was renamed %s, which is not input, before all of it had been read".formatted(other));
  }

  static IOException replaced(FolderSource source, String name) {
    return source.missing(name, "was replaced before any of its records had been read");
  }

  /**
   * Whether the file is still to be followed under its name.
   *
   * @param seen knows whether an attempt that was rolled back found another file under that name
   * @param asked what it waits to have answered, if anything
   */
  boolean stays(SeenFiles seen, @Nullable Question asked) throws IOException {
    if (!source.lister.isInput(file.name) || listing.aliases.contains(file.name)) {
      return false;
    }
    Entry now = listing.inputs.get(file.name);
    boolean givenUp = source.lost.contains(file.name);
    if (now != null
        && file.read.all()
        && file.read.offset() > 0
        && seen.sawReplaced(file.name, file.read)) {
      return false; // It was seen to go, so what has its name is judged afresh, whatever its bytes.
    }
    if (!file.watch.repeatsAreNew() && file.mayHaveGrownByReplacementIn(listing)) {
      return false; // What has its name asks, and has all of its bytes.
    }
    boolean succeeded = file.hasSuccessorIn(listing);
    now = succeeded ? null : now;
    boolean tookForNew = seen.tookForNew(file.name, file.read);
    if (now != null
        && (givenUp || (tookForNew && file.read.all()))
        && file.read.offset() > 0
        && (!file.read.isLastIn(source.folder, file.name) || !isIntact(now))) {
      return false; // It was deleted, and another has its name.
    }
    if (now != null
        && !file.gaveRecords()
        && !file.read.all()
        && now.length() < file.read.traits().length()
        && otherName() == null) {
      source.goOnWithout(file.name, "was cut or replaced before any of its records had been read");
    }
    boolean intact = now != null && isIntact(now);

    if (now != null
        && now.length() > file.read.offset()
        && !file.waitsWithNothingNewAt(now.length())
        && (intact || !file.watch.isOnlyAppendedTo() || !file.watch.asksOfSuccessors())) {
      file.owe();
    }
    if (intact
        && (source.remote || file.gaveRecords() || requireNonNull(now).id().equals(file.id()))) {
      return true;
    }
    String other = otherName();
    if (other == null) {
      if (now != null && !intact) {
        if (file.watch.isOnlyAppendedTo() && file.watch.asksOfSuccessors() && file.read.all()) {
          return false; // A log that was truncated in place asks once it has lines again.
        }
        file.noteChanged();
        throw file.changed();
      }
      if (now == null && !file.read.all()) {
        if (succeeded) {
          source.goOnWithout(file.name, file.watch.succeededTooSoon());
        } else if (asked == null) {
          source.goOnWithout(file.name, "was deleted before all of it had been read");
        } else if (Arrivals.isAboutACopy(asked) || !wasCopiedToNewObject()) {
          source.goOnWithout(
              file.name, "was deleted while it waited for an answer, so it was never read");
        }
      }
      return intact;
    }
    file.forgetEnd(); // What ended so has the other name now.
    if (givenUp
        || (intact
            && !listing.inputs.containsKey(other)
            && source.lister.hasAllOf(file.name, other))) {
      return intact;
    }
    if (listing.inputs.containsKey(other)) {
      if (file.read.offset() > 0) {
        throw renamed(source, file.name, other);
      }
    } else if (requireNonNull(listing.entry(other)).length() != file.read.offset()
        || !file.read.startsFile(source.folder, other)) {
      file.owe();
      throw renamedAway(source, file.name, other);
    } else if (now != null && !intact && !file.watch.asksOfSuccessors()) {
      file.noteChanged();
      throw file.changed();
    }
    return intact;
  }

  /** Whether its bytes are under another name, as after a move between file systems. */
  boolean wasRenamed() throws IOException {
    return otherName() != null;
  }

  /** Whether an object that has just come has its version, which is how one is renamed. */
  private boolean wasCopiedToNewObject() {
    return file.id().isKnown()
        && recent.stream()
            .filter(cameSince)
            .anyMatch(it -> requireNonNull(listing.entry(it)).version().equals(file.id()));
  }

  /** The listing may be older than the last read. If the file has left since, the next will say. */
  private boolean isIntact(Entry now) throws IOException {
    try {
      if (!source.remote || now.length() < file.read.offset()) {
        return file.read.endsIn(source.folder, file.name)
            || (!source.remote
                && source.lister.entryNow(file.name).id().number() != now.id().number());
      }
      // Nothing checks an object later, since one that stays as it is may be archived.
      return !isRewritten(now)
          || (file.read.endsIn(source.folder, file.name)
              && file.read.isStillIn(source.folder, file.name, 0));
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  private boolean isRewritten(Entry now) {
    return file.read.offset() > 0
        && now.version().isKnown()
        && !(now.version().equals(file.id())
            && now.modifiedMillis() == file.read.traits().modifiedMillis());
  }

  private @Nullable String otherName() throws IOException {
    for (String other : listing.withInodeOf(file.id())) {
      Entry entry = requireNonNull(listing.entry(other));
      if (!other.equals(file.name)
          && (!listing.inputs.containsKey(other)
              || file.read.offset() == 0
              || cameSince.test(other))
          && (entry.id().equals(file.id()) || hasItsBytes(other, entry))) {
        return other;
      }
    }
    // On S3 and between file systems, a rename is a copy and a deletion.
    for (String other : file.gaveRecords() ? recent : List.<String>of()) {
      if (!other.equals(file.name)
          && cameSince.test(other)
          && hasItsBytes(other, requireNonNull(listing.entry(other)))) {
        return other;
      }
    }
    return null;
  }

  private boolean hasItsBytes(String other, Entry entry) throws IOException {
    return file.gaveRecords()
        && file.read.offset() > file.read.from()
        && entry.length() >= file.read.offset()
        // An object does not grow as it is renamed.
        && (!source.remote || !file.read.all() || entry.length() == file.read.offset())
        && mayStartAlike(file, other, listing)
        && file.read.startsFile(source.folder, other);
  }

  /** Thousands of files may have gone and thousands come, so no pair of them costs a read. */
  private static boolean mayStartAlike(FollowedFile file, String other, FolderListing listing)
      throws IOException {
    byte[] head = listing.heads.get(other);
    if (head == null) {
      var start = ByteBuffer.allocate(HEAD_BYTES);
      try {
        int got = file.source.folder.read(other, 0, start);
        head = Arrays.copyOf(start.array(), got);
      } catch (NoSuchFileException _) {
        head = new byte[0];
      }
      listing.heads.put(other, head);
    }
    for (FileTraits.Start start : file.read.traits().starts()) {
      if (start.length() <= head.length
          && Checked.crc32c(head, 0, start.length()) != start.crc32c()) {
        return false;
      }
    }
    return true;
  }
}
