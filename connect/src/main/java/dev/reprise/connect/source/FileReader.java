package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.InputCompression;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Reads whole records from one file of a folder. */
abstract sealed class FileReader implements Source.Reader
    permits BoundedFile, FollowedFile, RotatedFile.At {
  /** Small enough to stay in cache, and to keep a task's partitions close in event time. */
  private static final int READ_BYTES = 64 << 10;

  private static final int USUAL_LINE_BYTES = 512;

  /** In the buffer, the tail of what was read ends here, and the new bytes follow it. */
  static final int START = ReadSoFar.MAX_TAIL_BYTES;

  final FolderSource source;
  final Store folder;
  final String name;
  final @Nullable FramedFile framed;
  final Lookahead ahead;
  volatile ReadSoFar read;
  volatile long linesRead;

  /** The version of the file that is known to start with what was read. */
  long checkedVersion;

  /** The file's length when it last had no whole line left, or -1. */
  long lengthSeen = -1;

  /** Whether whole lines then remained, which only an open quote keeps from being records. */
  boolean inQuote;

  /** Where its bytes are, if no longer under its name. */
  private volatile @Nullable Remains remains;

  FileReader(FolderSource source, String name, Cursor from) {
    this.source = source;
    this.folder = source.folder;
    this.name = name;
    this.ahead = new Lookahead(folder, name);
    this.framed = source.framed(name);
    this.read = ReadSoFar.of(from);
    this.checkedVersion = read.version();
  }

  /** How much of the file is still input, which need be exact only if it is {@code ask} or less. */
  abstract long left(int ask) throws IOException;

  /**
   * Moves on over the records at the start of the buffer's new bytes, and passes them on.
   *
   * @param toTheEnd whether those are all that is left
   * @return how many of the bytes it used
   */
  abstract int take(byte[] buffer, int got, boolean toTheEnd, int maxLines, Source.Receiver into)
      throws IOException;

  @Override
  public final Cursor cursor() {
    return read.cursor();
  }

  /** Goes on there, whatever has its name. With null it goes by its name again. */
  final void readFrom(@Nullable Remains rest) {
    remains = rest;
    if (framed != null) {
      framed.remains = rest;
    }
  }

  final boolean readsRemains() {
    return remains != null;
  }

  final boolean isText() {
    return framed == null || framed.framing.isLines();
  }

  final Status readLines(int maxLines, Source.Receiver into) throws IOException {
    long kept =
        framed == null ? 0 : source.blocks.next(framed, source.framedLines, read.taken(), maxLines);
    if (framed != null && kept > 0) {
      read = read.havingTaken(kept);
      framed.passTo(into);
      return Status.MORE;
    }
    int ask = (int) Math.min(READ_BYTES, (long) maxLines * USUAL_LINE_BYTES);
    while (true) {
      long left = left(ask);
      int wanted = (int) Math.min(ask, left);
      byte[] buffer = source.buffer(START + wanted);
      int got = fill(buffer, wanted);
      if (read.offset() == 0 && got > 0) {
        checkStart(new Bytes(buffer, START, START + got));
      }
      long from = read.offset();
      long taken = read.taken();
      boolean toTheEnd = got == left || got < wanted;
      int end = got == 0 ? 0 : take(buffer, got, toTheEnd, maxLines, into);
      if (end == 0 && read.taken() > taken) {
        lengthSeen = -1;
        return Status.MORE;
      }
      if (end > 0 || toTheEnd) {
        boolean limited = end > 0 && end < got;
        lengthSeen = got < wanted && !limited ? from + got : -1;
        inQuote = lengthSeen >= 0 && framed != null && isText() && endOfLastLine(buffer, got) > end;
        return end >= left ? Status.ENDED : lengthSeen >= 0 ? Status.CAUGHT_UP : Status.MORE;
      }
      if (ask >= Records.MAX_BYTES) {
        return passLongRecord(buffer, left, into);
      }
      ask = Math.min(ask * 4, Records.MAX_BYTES);
    }
  }

  private void checkStart(Bytes start) throws IOException {
    if (remains == null) {
      source.lister.checkNotPrivate(name);
    }
    String instead = isText() ? InputCompression.notText(start) : null;
    if (instead != null) {
      throw new IOException("%s in %s is %s".formatted(name, folder.url(), instead));
    }
  }

  /** As {@link #take}. If the bytes are the {@code last}, their end is the end of a record. */
  final int pass(byte[] buffer, int got, boolean last, int maxLines, Source.Receiver into)
      throws IOException {
    int end;
    if (framed != null) {
      long length = last ? read.offset() + got : Long.MAX_VALUE;
      end =
          framed.cut(
              source.blocks,
              new Bytes(buffer, START, START + got),
              read.offset(),
              length,
              maxLines);
      long taken;
      try {
        taken = end == 0 ? 0 : framed.keep(source.blocks, read.taken(), maxLines);
      } catch (BlockShare.Edited _) {
        throw changed();
      }
      if (taken > 0) {
        read = read.havingTaken(taken);
        framed.passTo(into);
        return 0;
      }
    } else {
      end = maxLines < got ? endOfLines(buffer, got, maxLines) : 0;
      end = end > 0 ? end : last ? got : endOfLastLine(buffer, got);
    }
    if (end > 0) {
      read = read.plus(buffer, START, end);
      if (framed == null) {
        into.lines(buffer, START, START + end);
      } else {
        framed.passTo(into);
      }
    }
    return end;
  }

  /** Has the task fail on a record that fills the buffer, and moves past it once it has an end. */
  private Status passLongRecord(byte[] buffer, long left, Source.Receiver into) throws IOException {
    ReadSoFar before = read;
    try {
      var start = new Bytes(buffer, START, START + Records.MAX_BYTES);
      var record = new LongRecord(framed == null ? null : framed.framing, start);
      for (long rest = left; rest > 0 && !record.ended(); ) {
        int got = fill(buffer, (int) Math.min(Records.MAX_BYTES, rest));
        if (got == 0) {
          lengthSeen = read.offset();
          read = before;
          return Status.CAUGHT_UP;
        }
        int used = record.take(new Bytes(buffer, START, START + got));
        read = read.plus(buffer, START, used);
        rest -= used;
      }
      if (framed != null) {
        into.context(framed.framing.context());
      }
      record.passTo(into);
    } catch (NoSuchFileException e) {
      read = before;
      throw e;
    } catch (IOException e) {
      read = before;
      throw new IOException("%s at byte %d: %s".formatted(name, read.offset(), e.getMessage()), e);
    }
    return read.offset() - before.offset() == left ? Status.ENDED : Status.MORE;
  }

  /** The file counts as ending here, whatever follows. */
  long visibleLength() {
    return Long.MAX_VALUE;
  }

  /** Reads on from the position, and checks the bytes just before it. */
  final int fill(byte[] buffer, int wanted) throws IOException {
    if (wanted == 0) {
      return 0;
    }
    ReadSoFar from = read;
    int tail = from.tailBytes();
    int visible = Math.clamp(visibleLength() - from.offset(), 0, wanted);
    var into = ByteBuffer.wrap(buffer, START - tail, tail + visible);
    int got = readAt(from.offset() - tail, into) - tail;
    if (got < 0 || Checked.crc32c(buffer, START - tail, tail) != from.tailCrc32c()) {
      throw changed();
    }
    return got;
  }

  private int readAt(long offset, ByteBuffer into) throws IOException {
    Remains rest = remains;
    if (rest != null) {
      return rest.read(offset, into);
    }
    return source.open == null
        ? ahead.read(offset, into, source.pieceBytes())
        : source.open.read(name, offset, into);
  }

  final void checkAll(long pauseNanos) throws IOException {
    long version = source.version(name);
    if (version != checkedVersion && !read.isStillIn(folder, name, pauseNanos)) {
      throw changed();
    }
    checkedVersion = version;
  }

  /** What was read is no longer in the file. */
  static final class Changed extends IOException {
    private static final long serialVersionUID = 1;

    private Changed(String message) {
      super(message);
    }
  }

  final Changed changed() {
    return new Changed(
        "%s in %s has changed at or before line %d, which was already read. An input file may only grow: put it back. If another file has its name, add %s"
            .formatted(name, folder.url(), linesRead, FolderSource.lostOption(name)));
  }

  /** Where the first {@code count} lines end, or 0 if there are fewer. */
  static int endOfLines(byte[] buffer, int length, int count) {
    var lines = new SourceLines(new Bytes(buffer, START, START + length));
    return lines.skip(count) == count ? lines.position() - START : 0;
  }

  static int endOfLastLine(byte[] buffer, int length) {
    return SourceLines.endOfWhole(buffer, START, START + length) - START;
  }
}
