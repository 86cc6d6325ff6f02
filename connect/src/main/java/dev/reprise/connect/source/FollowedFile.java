package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.connect.ledger.FileEnd;
import dev.reprise.connect.ledger.Trail;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.formats.framing.Framing;
import dev.reprise.store.Checked;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** A file that may grow. What has become of it is for the {@link FolderWatch} to say. */
final class FollowedFile extends FileReader {
  /**
   * A file that is remote, or has been quiet this long, is read only when the listing shows a
   * change.
   */
  private static final long QUIET_NANOS = 10_000_000_000L;

  /** The oldest evidence that a file is caught up. It is less than an idle partition's grace. */
  private static final long FRESH_NANOS = 3_000_000_000L;

  /** Holds the reading of followed files for a second time to 10 MB a second for each task. */
  private static final long PATROL_PAUSE_NANOS = 100_000_000;

  /** In a file that has no lines, this much stands for its start. */
  private static final int BINARY_START_BYTES = 4096;

  private static final int PIECE_BYTES = 1 << 20;
  private static final ReadSoFar NOTHING = ReadSoFar.of(Cursor.START);

  final FolderWatch watch;

  /** Where the rest of a line may be passed over, by the operator's word, or -1. */
  private final long givenUpAt;

  volatile boolean gone;
  @Nullable LeavingLog leaving;

  /** How the file was last listed, and in which of the watch's rounds. */
  @Nullable Entry listed;

  long listedInRound;

  /** What has been read beyond this is surely not committed. */
  long offsetAtBarrier;

  long grewAt = System.nanoTime();
  private long lookedAt;
  private long fetchesChecked;
  private boolean passingOver;
  private boolean mayBeMended;

  /** The place at which the last read began. */
  private ReadSoFar before;

  /** How far {@link #recoverChecksums} has got. */
  private ReadSoFar readAgain = NOTHING;

  private final HalfRecord half;

  /** What the listing had when the file was last read. */
  private @Nullable Entry lookedAs;

  FollowedFile(FolderSource source, FolderWatch watch, String name, Cursor from) {
    super(source, name, from);
    this.watch = watch;
    this.half = new HalfRecord(name);
    this.before = read;
    this.offsetAtBarrier = from.offset();
    this.givenUpAt = source.lost.contains(name) ? from.offset() : -1;
    if (givenUpAt >= 0 || watch.seen.wasBegun(name)) {
      forgetEnd();
    }
  }

  void forgetEnd() {
    read = read.with(read.traits().with(FileEnd.UNKNOWN));
  }

  /** With nothing read, only its end can show that the name is now another file's. */
  boolean isReplaced() throws IOException {
    return !gaveRecords() && read.traits().end().isMissingFrom(folder, name);
  }

  FileId id() {
    return read.traits().id();
  }

  /**
   * Whether it counts as deleted, though no listing has lacked its name. Unless repeats are new,
   * that takes a file with just its bytes, since more are growth and others are a change.
   */
  boolean hasSuccessorIn(FolderListing listing) throws IOException {
    Entry now = listing.inputs.get(name);
    if (now == null || watch.isPutBack(name)) {
      return false;
    }
    if (mayBeOverwrittenIn(listing)) {
      return true;
    }
    boolean moved = listing.hasMovedSince(read.traits());
    if (watch.takesLongerForGrowth()
        && watch.repeatsAreNew()
        && listing.withId(id()).isEmpty()
        && (gaveRecords() ? read.startsFile(folder, name) : !isReplaced())) {
      return false;
    }
    if (watch
        .repeatsAreNew()) { // A file that may be mended, or has been given up, has no end noted.
      return (gaveRecords() || (read.all() ? read.offset() > 0 : read.traits().end().isKnown()))
          && source.isAnotherFile(name, read.traits(), now, moved);
    }
    if (!gaveRecords()) {
      return watch.asksOfSuccessors()
          && !watch.arrivals.keepsUnread(name)
          && source.isAnotherFile(name, read.traits(), now, moved)
          && read.traits().mayBeSucceededBy(now, source, name);
    }
    return mayHaveGrownByReplacementIn(listing)
        || (read.all()
            && read.from() == 0
            && now.length() == read.offset()
            && (now.length() == read.traits().length() || watch.asksOfSuccessors())
            && source.isAnotherFile(name, read.traits(), now, moved)
            && read.startsFile(folder, name));
  }

  /** Whether another file has its name, with all of its bytes and more. */
  boolean mayHaveGrownByReplacementIn(FolderListing listing) throws IOException {
    Entry now = listing.inputs.get(name);
    FileTraits was = read.traits();
    try {
      return now != null
          && watch.asksOfSuccessors()
          && !watch.isPutBack(name)
          && gaveRecords()
          && now.length() > Math.max(read.offset(), was.length())
          && source.isAnotherFile(name, was, now, listing.hasMovedSince(was))
          && !was.end().isMissingFrom(folder, name)
          && read.startsFile(folder, name);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  boolean isShorterIn(FolderListing listing) {
    Entry now = listing.inputs.get(name);
    return now != null && now.length() < read.traits().length();
  }

  /** Whether it still has all that was read, but may have been given those bytes a second time. */
  private boolean mayBeOverwrittenIn(FolderListing listing) throws IOException {
    return showsOverwritingIn(listing) && read.startsFile(folder, name);
  }

  boolean showsOverwritingIn(FolderListing listing) throws IOException {
    Entry now = listing.inputs.get(name);
    if (now == null || !gaveRecords() || read.from() > 0) {
      return false;
    }
    boolean moved = listing.hasMovedSince(read.traits());
    if (watch.repeatsAreNew()
        && (moved || source.hasChangedVolume(read.traits(), now))
        && now.length() > read.offset()
        && now.modifiedMillis() != read.traits().modifiedMillis()) {
      return true; // Its new id shows nothing, and it may only have grown.
    }
    if (watch.repeatsAreNew()
        && !source.remote
        && now.length() == read.offset()
        && now.modifiedMillis() == read.traits().modifiedMillis()
        && source.isAnotherFile(name, read.traits(), now, moved)) {
      return true; // So a move to another disk looks, if it leaves the input's own folder as it
      // was.
    }
    if (watch.repeatsAreNew() && watch.seen.sawChanged(name)) {
      return !source.isAnotherFile(name, read.traits(), now, moved);
    }
    return read.all()
        && !watch.isOnlyAppendedTo()
        && now.length() == read.offset()
        && source.isTouched(name, read.traits(), now, moved);
  }

  /** A batch ends where it did when it was found, since any more could be the next one's. */
  @Override
  long visibleLength() {
    return watch.takesWholeBatches() && id().isKnown() && !mayBeMended
        ? read.traits().length()
        : Long.MAX_VALUE;
  }

  /** Whether it is a batch that has been written to in place since it was found. */
  boolean isRewrittenBatchIn(FolderListing listing) throws IOException {
    Entry now = listing.inputs.get(name);
    FileTraits was = read.traits();
    return now != null
        && now.length() >= visibleLength()
        && (now.length() > was.length() || now.modifiedMillis() != was.modifiedMillis())
        && !watch.arrivals.keepsUnread(name)
        && !watch.isPutBack(name)
        && !source.isAnotherFile(name, was, now, listing.hasMovedSince(was));
  }

  /** The same, if it is no longer than it was. */
  boolean isTouchedBatchIn(FolderListing listing) throws IOException {
    return isRewrittenBatchIn(listing)
        && requireNonNull(listing.entry(name)).length() == visibleLength();
  }

  private boolean hasReachedItsEnd() {
    return read.offset() >= visibleLength() || lengthSeen == visibleLength();
  }

  /** Whether it had a record when it was found, or may yet prove to have had one. */
  boolean holdsBatch() {
    return gaveRecords() || !hasReachedItsEnd();
  }

  /** Whether all its batch's records have been read, and it still ends with them there. */
  boolean hasGivenItsBatch() throws IOException {
    return gaveRecords() && hasReachedItsEnd() && read.isLastIn(folder, name);
  }

  /**
   * If repeats are new, the next attempt must not take the same bytes for the same records.
   * Otherwise it must, in a file that was spoilt in place, since the operator is asked for those.
   */
  void noteChanged() throws IOException {
    if (gaveRecords() && (watch.repeatsAreNew() || isInPlace())) {
      watch.seen.changed(name);
    }
  }

  private boolean isInPlace() throws IOException {
    try {
      return !source.remote
          && !source.isAnotherFile(name, read.traits(), source.lister.entryNow(name), false);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Whether bytes that were just read, up to that length, may be those of a later file. */
  private boolean mayBeSuccessors(long length) throws IOException {
    FileTraits was = read.traits();
    return (watch.repeatsAreNew() || watch.asksOfSuccessors())
        && was.id().isKnown()
        && (source.remote
            ? length > was.length()
            : source.isAnotherFile(name, was, source.lister.entryNow(name), false));
  }

  /**
   * Whether the object has been replaced, since what was just fetched may then be the next one's.
   */
  private boolean mayBeOfAnotherVersion() throws IOException {
    if (!source.remote
        || !id().isKnown()
        || ahead.fetches == fetchesChecked
        || !watch.listsVersions()) {
      return false;
    }
    // A server may spell a version otherwise in a listing, which has the last word.
    if (source.version(name) != id().number() && !id().equals(watch.versionNow(name))) {
      return true;
    }
    fetchesChecked = ahead.fetches;
    return false;
  }

  boolean gaveRecords() {
    return source.gaveRecords(linesRead);
  }

  /** Whether it waits, and was found at that length to have nothing that must be read. */
  boolean waitsWithNothingNewAt(long length) {
    return watch.arrivals.owesNothing(name) && length == read.traits().length();
  }

  /** Notes that the file has bytes that have not been read, so that it may not go. */
  void owe() {
    if (read.all()) {
      read = read.withAll(false);
      watch.seen.saw(name, read);
    }
  }

  @Override
  public Status read(int maxLines, Source.Receiver into) throws IOException {
    long now = System.nanoTime();
    if (gone || watch.waitsFor(name)) {
      return absent();
    } else if (leaving != null) {
      return readRemains(leaving, maxLines, into);
    }
    if (watch.arrivals.awaitsRecords(name) && now - grewAt <= QUIET_NANOS) {
      watch.judgeIfWritten(this);
      if (gone) {
        return absent();
      }
    }
    Status held = watch.arrivals.statusOf(name);
    if (held != null) {
      lengthSeen = read.all() ? 0 : read.traits().length();
      Status status = half.note(this, held, now);
      lengthSeen = -1;
      return status;
    }
    if ((source.remote || now - grewAt > QUIET_NANOS) && lengthSeen >= 0 && seemsUnchanged(now)) {
      return half.note(this, Status.CAUGHT_UP, now);
    }
    lookedAt = now;
    lookedAs = watch.listing().inputs.get(name);
    if (isAllReadAndUnchanged(now)) {
      lengthSeen = read.offset();
      return half.note(this, Status.CAUGHT_UP, now);
    }
    before = read;
    Status status;
    boolean replaced = false;
    try {
      if (isReplaced()) {
        watch.lookNow(); // It may find the old file under another name.
        if (gone || leaving != null) {
          return absent();
        } else if (isReplaced()) {
          replaced = true;
          throw FileFate.replaced(source, name);
        }
      }
      status = readLines(maxLines, into);
    } catch (NoSuchFileException _) {
      watch.lookNow();
      return absent();
    } catch (IOException e) {
      watch.lookNow(); // It may know where the file went.
      if (gone || leaving != null) {
        return absent();
      }
      if (replaced) {
        watch.seen.await();
      } else {
        failed(e);
      }
      throw e;
    }
    if (inQuote) {
      allowMending();
    }
    read = read.withAll(lengthSeen == read.offset() && !isRewrittenBatchIn(watch.listing()));
    if (read.offset() > before.offset()) {
      grewAt = half.wholeAt = now;
    }
    if (read.offset() > before.offset() || (before.all() && !read.all())) {
      watch.seen.saw(name, read);
    }
    return half.note(this, status, now);
  }

  /** Has it read on in what is left of it, which has that length. */
  void leave(Remains rest, long length) {
    leaving = new LeavingLog(rest);
    readFrom(rest);
    read = read.with(read.traits().with(length, read.traits().modifiedMillis()));
    owe();
  }

  /** It goes by its name again. */
  void closeRemains() {
    if (leaving != null) {
      leaving.remains.close();
      leaving = null;
      readFrom(null);
    }
  }

  private Status readRemains(LeavingLog log, int maxLines, Source.Receiver into)
      throws IOException {
    if (log.isRead) {
      watch.lookNow();
      return absent();
    }
    before = read;
    try {
      log.isRead = readLines(maxLines, into) == Status.CAUGHT_UP;
    } catch (IOException e) {
      failed(e);
      throw e;
    }
    read = read.withAll(lengthSeen == read.offset());
    watch.seen.saw(name, read);
    return Status.MORE;
  }

  /** Its first records can't be read as they are, so the operator will be asked to change them. */
  private void allowMending() throws IOException {
    if (!gaveRecords() && !mayBeMended) {
      mayBeMended = true;
      forgetEnd();
      watch.seen.failedAt(name);
    }
  }

  /** The task is failing at the last read, and must not outrun its note of this file. */
  void failed(Exception failure) {
    try {
      watch.seen.takeBack(name, before);
      if (failure instanceof Changed) {
        noteChanged();
      }
      allowMending();
      watch.seen.await();
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  /** Whether it is unread, and nothing would show that it had been replaced. */
  boolean needsEnd() {
    return !gaveRecords() && !mayBeMended && !read.traits().end().isKnown();
  }

  private Status absent() {
    lengthSeen = -1;
    return gone
        ? Status.GONE
        : leaving != null && !leaving.isRead && !watch.waitsFor(name)
            ? Status.MORE
            : Status.WAITING;
  }

  @Override
  long left(int ask) {
    return Long.MAX_VALUE;
  }

  /** An object appears whole, so its last line needs no line feed. */
  @Override
  int take(byte[] buffer, int got, boolean toTheEnd, int maxLines, Source.Receiver into)
      throws IOException {
    if (!readsRemains() && (mayBeSuccessors(read.offset() + got) || mayBeOfAnotherVersion())) {
      ahead.forget();
      throw new NoSuchFileException(name); // A listing must first say whose they are.
    }
    ReadSoFar from = read;
    int end =
        isText() && read.tailBytes() > 0 && buffer[START - 1] != '\n'
            ? passEndOfLine(buffer, got)
            : pass(buffer, got, toTheEnd && source.remote && isText(), maxLines, into);
    read = withChecksums(from, read, buffer, framed == null ? null : framed.framing, true);
    return end;
  }

  /**
   * Notes at the later of two places the checksums of the buffer's bytes, which lie between.
   *
   * @param endsRecord whether a record ends at the later place
   */
  private ReadSoFar withChecksums(
      ReadSoFar earlier,
      ReadSoFar later,
      byte[] buffer,
      @Nullable Framing framing,
      boolean endsRecord)
      throws IOException {
    long from = earlier.offset();
    int before = earlier.crc32c();
    int end = (int) (later.offset() - from);
    FileTraits traits = later.traits();
    // A line may come in parts. The trail shows whether any bytes have been left out.
    long begun = from - traits.startsEnd();
    boolean inNextStart =
        begun == 0 || (isText() && begun < Records.MAX_BYTES && traits.trail().covered() == from);
    for (int lines = 1;
        end > 0 && traits.starts().size() < FileTraits.STARTS && inNextStart;
        lines++) {
      int length = isText() ? endOfLines(buffer, end, lines) : Math.min(end, BINARY_START_BYTES);
      if (length == 0 || from + length == traits.startsEnd()) {
        break;
      }
      int crc = Checked.concatenate(before, Checked.crc32c(buffer, START, length), length);
      traits = traits.plus(new FileTraits.Start((int) from + length, crc));
    }
    // However long a header is, the marker at its end is what tells most files apart.
    int header = framing == null ? 0 : framing.bytesBeforeBlocks();
    if (later.offset() == header && later.from() == 0 && traits.startsEnd() < header) {
      traits = traits.plus(new FileTraits.Start(header, later.crc32c()));
    }
    Trail trail = traits.trail();
    if (trail.covered() == from && end > 0) {
      trail = trail.plus(before, new Bytes(buffer, START, START + end), framing, source.remote);
      if (endsRecord && isText() && !Trail.isLineEnd(buffer[START + end - 1])) {
        trail = trail.withLineEnded(later.crc32c());
      }
    }
    return later.with(traits.with(trail));
  }

  /**
   * Whether its trail leaves bytes out: those that an earlier release read, or a record that was
   * too long.
   */
  boolean lacksChecksums() {
    return !readsRemains() && read.from() == 0 && read.traits().trail().covered() != read.offset();
  }

  /**
   * Reads a piece of such a file again, and gives it its checksums once it has reached the
   * position, if the bytes were those that were read.
   *
   * @return how many bytes it read, or 0 if the file was not as it should be
   */
  int recoverChecksums() {
    ReadSoFar from = readAgain;
    int length = (int) Math.min(PIECE_BYTES, read.offset() - from.offset());
    byte[] buffer = new byte[START + length + Trail.LOOKAHEAD_BYTES];
    Framing framing = source.framing();
    try {
      var into = ByteBuffer.wrap(buffer, START, buffer.length - START);
      if (folder.read(name, from.offset(), into) < length) {
        return 0;
      }
      if (from.offset() == 0 && framing != null && framing.hasBlocks()) {
        framing.readHeader(new Bytes(buffer, START, START + length), true);
        length = framing.bytesBeforeBlocks() > 0 ? framing.bytesBeforeBlocks() : length;
      }
      ReadSoFar to = from.plus(buffer, START, length);
      readAgain = withChecksums(from, to, buffer, framing, to.offset() == read.offset());
    } catch (IOException _) {
      return 0; // What has become of the file is for the listing and the reader to find.
    }
    if (readAgain.offset() < read.offset()) {
      return length;
    }
    ReadSoFar found = readAgain;
    readAgain = NOTHING;
    if (found.crc32c() != read.crc32c()) {
      return 0;
    }
    read = read.with(read.traits().withChecksumsOf(found.traits()));
    return length;
  }

  /** A later version of an object must end the line that was its last, and not continue it. */
  private int passEndOfLine(byte[] buffer, int got) throws IOException {
    int end = endOfLines(buffer, got, 1);
    boolean ends = end == (buffer[START] == '\r' ? 2 : 1) || (got == 1 && buffer[START] == '\r');
    passingOver |= read.offset() == givenUpAt;
    if (!ends && !passingOver) {
      throw source.missing(
          name,
          "has changed: line %d was its last and was read, and now goes on".formatted(linesRead));
    }
    if (!ends) {
      read = read.with(read.traits().with(Trail.NONE)); // Its last mark is at no line's end now.
    }
    passingOver &= end == 0;
    read = read.plus(buffer, START, end > 0 ? end : got);
    return end > 0 ? end : got;
  }

  /** Of an object, without reading it, which is refused once it has been archived. */
  private boolean isAllReadAndUnchanged(long now) throws IOException {
    FolderListing listing = watch.listing();
    Entry entry = listing.inputs.get(name);
    if (!read.all() || entry == null || !isVouchedFor(entry) || entry.length() != read.offset()) {
      return false;
    }
    try {
      return isFresh(listing, now)
          || FileId.ofObject(folder.version(name), read.offset()).equals(id());
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** An object is given a version only once that is known to have all that was read. */
  private boolean isVouchedFor(Entry entry) {
    return entry.version().isKnown() && entry.version().equals(id());
  }

  private boolean isFresh(FolderListing listing, long now) {
    return now - listing.nanos < FRESH_NANOS + source.choices.every().toNanos();
  }

  /** Goes by the last look or the last listing, whichever is later, if that is recent. */
  private boolean seemsUnchanged(long now) {
    FolderListing listing = watch.listing();
    if (listing.nanos - lookedAt < 0) {
      return now - lookedAt < FRESH_NANOS;
    }
    Entry entry = listing.inputs.get(name);
    // Bytes that were no record may be written over.
    return isFresh(listing, now)
        && entry != null
        && entry.length() == lengthSeen
        && (lengthSeen == read.offset() || entry.equals(lookedAs));
  }

  /** Checks the file from another thread, and returns whether it must be checked again. */
  boolean patrol() throws IOException {
    if (source.remote && watch.listsVersions()) {
      return false;
    }
    try {
      checkAllUnlessSucceeded();
    } catch (IOException e) {
      // The watch deals with a missing file, and another may since have taken its name.
      if (!gone && !readsRemains() && !(e instanceof NoSuchFileException)) {
        throw e;
      }
    }
    return !gone;
  }

  private void checkAllUnlessSucceeded() throws IOException {
    try {
      checkAll(PATROL_PAUSE_NANOS);
    } catch (Changed e) {
      if (!watch.repeatsAreNew() || !mayBeSuccessors(Long.MAX_VALUE)) {
        throw e;
      }
    }
  }
}
