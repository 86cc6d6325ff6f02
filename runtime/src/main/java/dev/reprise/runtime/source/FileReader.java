package dev.reprise.runtime.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.format.UnreadableLine;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.InputCompression;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads whole lines from one file of a folder. */
final class FileReader implements Source.Reader {
  /** Small enough to stay in cache, and to keep a task's partitions close in event time. */
  private static final int READ_BYTES = 64 << 10;

  private static final int USUAL_LINE_BYTES = 512;

  /** In the buffer, the tail of what was read ends here, and the new bytes follow it. */
  private static final int START = ReadSoFar.MAX_TAIL_BYTES;

  /**
   * A followed file that is remote, or has been quiet this long, is read only when the listing
   * shows a change.
   */
  private static final long QUIET_NANOS = 10_000_000_000L;

  /** The oldest evidence that a file is caught up. It is less than an idle partition's grace. */
  private static final long FRESH_NANOS = 3_000_000_000L;

  /** Holds the reading of followed files for a second time to 10 MB a second for each task. */
  private static final long PATROL_PAUSE_NANOS = 100_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(FileReader.class);

  /** How long a followed file may end inside a quote, or inside any record, before it is named. */
  private static final long OPEN_QUOTE_NANOS = 5_000_000_000L;

  private static final long HALF_RECORD_NANOS = 60_000_000_000L;

  private final FolderSource source;
  private final Store folder;
  private final String name;
  private final Lookahead ahead;
  private final long length;
  private final @Nullable FramedFile framed;
  private volatile ReadSoFar read;
  private volatile long linesRead;
  private volatile boolean gone;

  /** The version of the file that is known to start with what was read. */
  private long checkedVersion;

  private long grewAt = System.nanoTime();
  private long lookedAt;

  /** The file's length when it last had no whole line left, or -1. */
  private long lengthSeen = -1;

  /** Whether whole lines then remained, which only an open quote keeps from being records. */
  private boolean inQuote;

  /** When the file last gave a record, or had no part of one left. */
  private long wholeAt = System.nanoTime();

  /** The last listing that was seen to have the file. */
  private FolderSource.@Nullable Listing listedIn;

  FileReader(FolderSource source, Source.Partition file, Cursor from) {
    this.source = source;
    this.folder = source.folder;
    this.name = file.name();
    this.ahead = new Lookahead(folder, name);
    this.length = file.end();
    this.framed = source.framed(name);
    this.read = ReadSoFar.of(from);
    this.checkedVersion = read.version();
  }

  /** Checks that a followed file still has what was read of it before a rollback or a step back. */
  void takeUp(boolean isNew) throws IOException {
    for (ReadSoFar reached : source.seenFiles().claim(name)) {
      read = read.with(0, false);
      if (!source.lost.contains(name) && !has(name, reached)) {
        throw missing("was deleted or replaced, and what was read of it must be read again");
      }
    }
    if (isNew) {
      source.seenFiles().saw(name, read);
    }
  }

  /** Whether a file has the bytes that came last before that place. */
  private boolean has(String file, ReadSoFar reached) throws IOException {
    try {
      return reached.endsIn(folder, file);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private IOException missing(String how) throws IOException {
    source.seenFiles().await();
    return new IOException(
        "%s in %s %s: put it back. To go on without those records, add lost=%s to the input's options with `reprise upgrade --in`"
            .formatted(name, folder.url(), how, URLEncoder.encode(name, UTF_8)));
  }

  @Override
  public Cursor cursor() {
    return read.cursor();
  }

  @Override
  public Status read(int maxLines, Source.Receiver into) throws IOException {
    linesRead = into.recordsBefore();
    return source.follow ? follow(maxLines, into) : readBounded(maxLines, into);
  }

  /** A file that nobody wrote to between its first line and its last is not read twice. */
  private Status readBounded(int maxLines, Source.Receiver into) throws IOException {
    if (read.offset() == 0) {
      checkedVersion = version();
      read = read.with(checkedVersion, false);
    }
    Status status = readLines(length - read.offset(), maxLines, into);
    if (status == Status.ENDED) {
      checkAll(0);
      source.ended();
    }
    return status;
  }

  private Status follow(int maxLines, Source.Receiver into) throws IOException {
    long now = System.nanoTime();
    FolderSource.Listing listing = source.listing();
    if (listing != null && listing.lengths().containsKey(name)) {
      listedIn = listing;
    }
    if ((source.remote || now - grewAt > QUIET_NANOS) && lengthSeen >= 0 && seemsUnchanged(now)) {
      return noteHoldUp(Status.CAUGHT_UP, now);
    }
    lookedAt = now;
    ReadSoFar before = read;
    try {
      Status status = readLines(Long.MAX_VALUE, maxLines, into);
      if (read.offset() > before.offset()) {
        grewAt = wholeAt = now;
      }
      read = read.with(0, lengthSeen == read.offset());
      if (read.offset() > before.offset() || (before.all() && !read.all())) {
        source.seenFiles().saw(name, read);
      }
      return noteHoldUp(status, now);
    } catch (NoSuchFileException _) {
      if (source.isAway()) {
        lengthSeen = -1;
        source.holdUps.put(
            name, "the input folder " + folder.url() + " has gone; its files wait for it");
        return Status.WAITING;
      }
      if (!read.all()) {
        if (!source.lost.contains(name)) {
          throw missing("was deleted before all of it had been read");
        }
        LOG.warn("Going on without {} in {} from byte {}", name, folder.url(), read.offset());
      }
      checkNotRenamed();
      source.ended();
      source.seenFiles().gone(name);
      source.deleted().add(name, read, linesRead);
      source.holdUps.remove(name);
      gone = true;
      return Status.GONE;
    }
  }

  /** Rows that wait behind an open quote are a backlog, so their file must not become idle. */
  private Status noteHoldUp(Status status, long now) {
    boolean half = status == Status.CAUGHT_UP && lengthSeen > read.offset();
    wholeAt = half ? wholeAt : now;
    if (now - wholeAt < (inQuote ? OPEN_QUOTE_NANOS : HALF_RECORD_NANOS)) {
      source.holdUps.remove(name);
    } else {
      String what =
          inQuote
              ? "has a quote in line %d that is not closed, and the rows after it wait. Close it,"
                  + " or after 16 MiB that line is a bad record"
              : "ends in the middle of record %d, which is read once it is whole. A line needs its"
                  + " line feed";
      source.holdUps.put(name, name + " in " + folder.url() + " " + what.formatted(linesRead + 1));
    }
    return half && inQuote ? Status.WAITING : status;
  }

  /** Under its new name it would be a new file, and be read a second time. */
  private void checkNotRenamed() throws IOException {
    String stem = name.replaceFirst("\\.[^/]*$", "") + ".";
    for (var other : source.list().lengths().entrySet()) {
      long left = other.getValue() - read.offset();
      boolean isNew = listedIn == null || !listedIn.lengths().containsKey(other.getKey());
      // Files that are no kin may share a short start, such as a header.
      boolean mayBeKin =
          (other.getKey() + ".").startsWith(stem) || (isNew && (linesRead > 1 || framed == null));
      if (read.offset() > read.from()
          && !other.getKey().equals(name)
          && (left == 0 || (left > 0 && mayBeKin))
          && has(other.getKey(), read)
          && read.isStillIn(folder, other.getKey(), 0)) {
        throw new IOException(
            "%s in %s seems to have been renamed %s, which would be read again: rename it back. A file that is being written needs a name that starts with '.' or '_'"
                .formatted(name, folder.url(), other.getKey()));
      }
    }
  }

  /** Goes by the last look or the last listing, whichever is later, if that is recent. */
  private boolean seemsUnchanged(long now) {
    FolderSource.Listing listing = source.listing();
    if (listing == null || listing.nanos() - lookedAt < 0) {
      return now - lookedAt < FRESH_NANOS;
    }
    return now - listing.nanos() < FRESH_NANOS
        && listing.lengths().getOrDefault(name, -1L) == lengthSeen;
  }

  private Status readLines(long left, int maxLines, Source.Receiver into) throws IOException {
    int ask = (int) Math.min(READ_BYTES, (long) maxLines * USUAL_LINE_BYTES);
    while (true) {
      int wanted = (int) Math.min(ask, left);
      byte[] buffer = source.buffer(START + wanted);
      int got = fill(buffer, wanted);
      if (read.offset() == 0 && (framed == null || framed.framing.isLines())) {
        String instead = InputCompression.notText(new Bytes(buffer, START, START + got));
        if (instead != null) {
          throw new IOException("%s in %s is %s".formatted(name, folder.url(), instead));
        }
      }
      boolean endsHere = got == left && !(got > 0 && lineGoesOn(buffer[START + got - 1]));
      int end =
          framed != null
              ? framed.cut(
                  new Bytes(buffer, START, START + got),
                  read.offset(),
                  source.follow || (got == left && !endsHere) ? Long.MAX_VALUE : length,
                  maxLines)
              : maxLines < got ? endOfLines(buffer, got, maxLines) : 0;
      boolean limited = end > 0 && end < got;
      if (end == 0 && framed == null) {
        end = endsHere ? got : endOfLastLine(buffer, got);
      }
      if (end == 0 && got == left && !endsHere) {
        return Status.ENDED;
      }
      if (end > 0 || got < wanted || left == 0) {
        lengthSeen = got < wanted && !limited ? read.offset() + got : -1;
        inQuote =
            lengthSeen >= 0
                && framed != null
                && framed.framing.isLines()
                && endOfLastLine(buffer, got) > end;
        if (end > 0) {
          read = read.plus(buffer, START, end);
          if (framed == null) {
            into.lines(buffer, START, START + end);
          } else {
            framed.passTo(into);
          }
        }
        return end == left ? Status.ENDED : lengthSeen >= 0 ? Status.CAUGHT_UP : Status.MORE;
      }
      if (ask >= Records.MAX_BYTES) {
        return passLongLine(buffer, left, into);
      }
      ask = Math.min(ask * 4, Records.MAX_BYTES);
    }
  }

  /**
   * Whether a bounded file was submitted with half of its last line written. That half is no
   * record, though it may read as one: 12 in place of 1234.
   */
  private boolean lineGoesOn(byte last) throws IOException {
    if (last == '\n' || (framed != null && !framed.framing.isLines())) {
      return false;
    }
    var next = ByteBuffer.allocate(1);
    return folder.read(name, length, next) > 0 && next.get(0) != '\n' && next.get(0) != '\r';
  }

  /** Has the task fail on a line that fills the buffer, and moves past it once it has an end. */
  private Status passLongLine(byte[] buffer, long left, Source.Receiver into) throws IOException {
    if (framed != null && !framed.framing.isLines()) {
      throw new IOException(
          "%s has a block or a record at byte %d that can't be passed over: %s"
              .formatted(name, read.offset(), UnreadableLine.TOO_LONG));
    }
    var line = new ByteWriter();
    UnreadableLine.write(
        UnreadableLine.TOO_LONG, new Bytes(buffer, START, START + Records.MAX_BYTES), line);
    ReadSoFar before = read;
    for (long rest = left; rest > 0; ) {
      int got = fill(buffer, (int) Math.min(Records.MAX_BYTES, rest));
      if (got == 0) {
        lengthSeen = read.offset();
        read = before;
        return Status.CAUGHT_UP;
      }
      int end = endOfLines(buffer, got, 1);
      read = read.plus(buffer, START, end > 0 ? end : got);
      rest = end > 0 ? 0 : rest - got;
    }
    into.lines(line.array(), 0, line.size());
    return read.offset() - before.offset() == left ? Status.ENDED : Status.MORE;
  }

  private int fill(byte[] buffer, int wanted) throws IOException {
    if (wanted == 0) {
      return 0;
    }
    ReadSoFar from = read;
    int tail = from.tailBytes();
    var into = ByteBuffer.wrap(buffer, START - tail, tail + wanted);
    int got = readAt(from.offset() - tail, into) - tail;
    if (got < 0 || Checked.crc32c(buffer, START - tail, tail) != from.tailCrc32c()) {
      throw changed();
    }
    if (got < wanted && !source.follow) {
      throw new IOException(
          "%s in %s is shorter than the %d bytes that it had when the pipeline was submitted"
              .formatted(name, folder.url(), length));
    }
    return got;
  }

  private int readAt(long offset, ByteBuffer into) throws IOException {
    return source.open == null
        ? ahead.read(offset, into, source.pieceBytes())
        : source.open.read(name, offset, into);
  }

  /** Checks a followed file from another thread, and returns whether it is still followed. */
  boolean patrol() throws IOException {
    try {
      checkAll(PATROL_PAUSE_NANOS);
    } catch (IOException e) {
      // The reader deals with a missing file, and another may since have taken its name.
      if (!gone && !(e instanceof NoSuchFileException)) {
        throw e;
      }
    }
    return !gone;
  }

  private void checkAll(long pauseNanos) throws IOException {
    long version = version();
    if (version != checkedVersion && !read.isStillIn(folder, name, pauseNanos)) {
      throw changed();
    }
    checkedVersion = version;
  }

  private long version() throws IOException {
    byte[] version = folder.version(name).getBytes(UTF_8);
    return Keys.hash(version, 0, version.length);
  }

  private IOException changed() {
    return new IOException(
        "%s in %s has changed at or before line %d, which was already read. An input file may only grow: put it back, or cancel the pipeline"
            .formatted(name, folder.url(), linesRead));
  }

  /** Where the first {@code count} lines end, or 0 if there are fewer. */
  private static int endOfLines(byte[] buffer, int length, int count) {
    var lines = new SourceLines(new Bytes(buffer, START, START + length));
    return lines.skip(count) == count ? lines.position() - START : 0;
  }

  private static int endOfLastLine(byte[] buffer, int length) {
    return SourceLines.endOfWhole(buffer, START, START + length) - START;
  }
}
