package dev.reprise.engine.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.format.Unreadable;
import dev.reprise.engine.record.Bytes;
import dev.reprise.engine.record.Keys;
import dev.reprise.engine.record.Records;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Reads whole lines from one file of a folder. It does not keep the file open between calls. */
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

  /** Holds the reading of followed files for a second time to 10 MB a second for each task. */
  private static final long PATROL_PAUSE_NANOS = 100_000_000;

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
    if ((source.remote || now - grewAt > QUIET_NANOS) && lengthSeen >= 0 && seemsUnchanged(now)) {
      return Status.CAUGHT_UP;
    }
    lookedAt = now;
    long before = read.offset();
    try {
      Status status = readLines(Long.MAX_VALUE, maxLines, into);
      grewAt = read.offset() > before ? now : grewAt;
      read = read.with(0, lengthSeen == read.offset());
      return status;
    } catch (NoSuchFileException e) {
      if (!read.all()) {
        throw new IOException(
            "%s in %s was deleted before all of it had been read: put it back, or cancel the pipeline"
                .formatted(name, folder.url()),
            e);
      }
      checkNotRenamed();
      source.ended();
      gone = true;
      return Status.GONE;
    }
  }

  /** Under its new name it would be a new file, and be read a second time. */
  private void checkNotRenamed() throws IOException {
    String stem = name.replaceFirst("\\.[^/]*$", "") + ".";
    for (var other : source.list().lengths().entrySet()) {
      long left = other.getValue() - read.offset();
      if (read.offset() > read.from()
          && (left == 0 || (left > 0 && (other.getKey() + ".").startsWith(stem)))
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
      return now - lookedAt < QUIET_NANOS;
    }
    return now - listing.nanos() < QUIET_NANOS
        && listing.lengths().getOrDefault(name, -1L) == lengthSeen;
  }

  private Status readLines(long left, int maxLines, Source.Receiver into) throws IOException {
    int ask = (int) Math.min(READ_BYTES, (long) maxLines * USUAL_LINE_BYTES);
    while (true) {
      int wanted = (int) Math.min(ask, left);
      byte[] buffer = source.buffer(START + wanted);
      int got = fill(buffer, wanted);
      int end =
          framed != null
              ? framed.cut(
                  new Bytes(buffer, START, START + got),
                  read.offset(),
                  source.follow ? Long.MAX_VALUE : length,
                  maxLines)
              : maxLines < got ? endOfLines(buffer, got, maxLines) : 0;
      boolean limited = end > 0 && end < got;
      if (end == 0 && framed == null) {
        end = got == left ? got : endOfLastLine(buffer, got);
      }
      if (end > 0 || got < wanted || left == 0) {
        lengthSeen = got < wanted && !limited ? read.offset() + got : -1;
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

  /** Has the task fail on a line that fills the buffer, and moves past it once it has an end. */
  private Status passLongLine(byte[] buffer, long left, Source.Receiver into) throws IOException {
    if (framed != null && !framed.framing.isLines()) {
      throw new IOException(
          "%s has a block or a record at byte %d that can't be passed over: %s"
              .formatted(name, read.offset(), Unreadable.TOO_LONG));
    }
    var line = new ByteWriter();
    Unreadable.write(
        Unreadable.TOO_LONG, new Bytes(buffer, START, START + Records.MAX_BYTES), line);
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
    int got = ahead.read(from.offset() - tail, into, source.pieceBytes()) - tail;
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
    for (int i = 0; i < length; i++) {
      if (buffer[START + i] == '\n' && --count == 0) {
        return i + 1;
      }
    }
    return 0;
  }

  private static int endOfLastLine(byte[] buffer, int length) {
    while (length > 0 && buffer[START + length - 1] != '\n') {
      length--;
    }
    return length;
  }
}
