package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.InputCompression;
import dev.reprise.formats.framing.Framing;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a compressed file of a bounded folder. A cursor counts the expanded bytes, and notes their
 * checksum. After a restart they are expanded again up to there, a piece at a time.
 */
final class CompressedFileReader implements Source.Reader {
  private static final Logger LOG = LoggerFactory.getLogger(CompressedFileReader.class);
  private static final int READ_BYTES = 64 << 10;
  private static final int SKIPPED_AT_ONCE = 8 << 20;

  private final FolderSource source;
  private final String name;
  private final CompressedFile file;
  private final @Nullable Framing framing;

  /** Where to go on, once the file has been expanded up to there. */
  private Cursor start;

  private final CRC32C crc = new CRC32C();
  private boolean headerRead;
  private boolean last;
  private long offset;

  /** How many records have been passed on of the block that is next to be read. */
  private long taken;

  /** What has been expanded and not passed on is {@code buffer[from, to)}. */
  private byte[] buffer = {};

  private int from;
  private int to;

  CompressedFileReader(
      FolderSource source, Source.Partition file, InputCompression compression, Cursor start) {
    this.source = source;
    this.name = file.name();
    this.file = new CompressedFile(source, file, compression);
    this.framing = source.framing();
    this.start = start;
    String[] note = start.note().split(" ", -1);
    this.taken = note.length > 1 ? Long.parseLong(note[1]) : 0;
    source.decompressors.added();
  }

  @Override
  public Cursor cursor() {
    return offset < start.offset()
        ? start
        : new Cursor(offset, crc.getValue() + (taken == 0 ? "" : " " + taken));
  }

  /** Whether it would hold a decompressor only as far as its first records. */
  boolean isAtItsStart() {
    return cursor().offset() == 0;
  }

  @Override
  public Status read(int limit, Source.Receiver into) throws IOException {
    try {
      if (!file.isChecked()) {
        return Status.MORE;
      }
      while (framing != null && !headerRead) {
        expandMore();
        headerRead = framing.readHeader(waiting(), last || isFull());
      }
      boolean first = isAtItsStart();
      Status status = offset < start.offset() ? skip() : readRecords(limit, into);
      if (first && status == Status.MORE && source.decompressors.areScarce()) {
        putAside();
      }
      return status;
    } catch (IOException e) {
      if (file.unreachable) {
        throw e;
      }
      String problem =
          "can't read %s in %s as %s after %d records: %s"
              .formatted(name, source.folder.url(), file.compression, into.recordsBefore(), e);
      if (!source.lost.contains(name)) {
        throw new IOException(
            "%s. Put a sound copy in its place. To go on without the rest of it, add %s"
                .formatted(problem, FolderSource.lostOption(name)),
            e);
      }
      LOG.warn("Going on, though it {}", problem);
      return end();
    }
  }

  /** Its first records have shown where it is in time, and others may have to be read before it. */
  private void putAside() throws IOException {
    start = cursor();
    offset = from = to = 0;
    last = false;
    crc.reset();
    buffer = new byte[0];
    file.close();
  }

  private Status end() throws IOException {
    buffer = new byte[0];
    file.close();
    source.decompressors.ended();
    source.ended(name);
    return Status.ENDED;
  }

  private Status skip() throws IOException {
    long until = Math.min(start.offset(), offset + SKIPPED_AT_ONCE);
    while (offset < until && !(last && from == to)) {
      if (from == to) {
        expandMore();
      }
      pass((int) Math.min(to - from, until - offset));
    }
    if (offset < until || (offset == start.offset() && !cursor().equals(start))) {
      throw new IOException("it has changed since those were read");
    }
    return Status.MORE;
  }

  private Status readRecords(int limit, Source.Receiver into) throws IOException {
    if (to - from < READ_BYTES / 2 && !last) {
      expandMore();
    }
    if (offset == 0 && (framing == null || framing.isLines())) {
      String instead = InputCompression.notText(waiting());
      if (instead != null) {
        throw new IOException("once expanded, it is " + instead);
      }
    }
    while (from < to) {
      long before = taken;
      int used = framing == null ? cutLines(limit, into) : cut(framing, limit, into);
      if (used > 0 || taken > before) {
        pass(used);
        return Status.MORE;
      }
      if (isFull()) {
        passLongRecord(into);
        return Status.MORE;
      }
      expandMore();
    }
    return end();
  }

  private void passLongRecord(Source.Receiver into) throws IOException {
    var record = new LongRecord(framing, waiting());
    pass(record.take(waiting()));
    while (!record.ended() && !last) {
      expandMore();
      pass(record.take(waiting()));
    }
    if (framing != null) {
      into.context(framing.context());
    }
    record.passTo(into);
  }

  private boolean isFull() {
    return to - from >= Records.MAX_BYTES;
  }

  private int cutLines(int limit, Source.Receiver into) {
    var lines = new SourceLines(waiting());
    int end =
        limit < to - from && lines.skip(limit) == limit
            ? lines.position()
            : last ? to : SourceLines.endOfWhole(buffer, from, to);
    if (end > from) {
      into.lines(buffer, from, end);
    }
    return end - from;
  }

  private int cut(Framing records, int limit, Source.Receiver into) throws IOException {
    ByteWriter lines = source.framedLines;
    int used = 0;
    long kept = source.blocks.next(this, lines, taken, limit);
    if (kept > 0) {
      taken = kept;
    } else {
      lines.clear();
      used = source.blocks.cut(records, waiting(), offset, last, limit, lines);
      if (used == 0) {
        return 0;
      }
      taken = records.hasBlocks() ? source.blocks.keep(this, lines, taken, limit) : 0;
    }
    Chunk.passFramed(records, lines, into);
    return taken > 0 ? 0 : used;
  }

  private Bytes waiting() {
    return new Bytes(buffer, from, to);
  }

  private void pass(int bytes) {
    crc.update(buffer, from, bytes);
    from += bytes;
    offset += bytes;
  }

  private void expandMore() throws IOException {
    int kept = to - from;
    int room = Math.min(kept + Math.max(kept, READ_BYTES), Records.MAX_BYTES);
    if (buffer.length < room) {
      buffer = Arrays.copyOfRange(buffer, from, from + room + READ_BYTES / 2);
    } else {
      System.arraycopy(buffer, from, buffer, 0, kept);
    }
    from = 0;
    to = kept + file.read(buffer, kept, room - kept);
    last = to < room;
  }
}
