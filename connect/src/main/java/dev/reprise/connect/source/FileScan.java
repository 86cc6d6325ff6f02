package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.ledger.FileGeneration;
import dev.reprise.connect.ledger.Trail;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.InputCompression;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The checksums of a file that has yet to be judged. It reads only as far as it is asked, and goes
 * on from there as the file grows. A file that turns out shorter than it was listed counts as
 * missing, until the next listing.
 */
final class FileScan {
  private static final int FIRST_PIECE_BYTES = 64 << 10;
  private static final int PIECE_BYTES = 1 << 20;
  private static final int START = FileReader.START;

  /** The file up to some length, and how many line feeds that has. */
  record Prefix(ReadSoFar read, long lineFeeds) {}

  final FolderSource source;
  final String name;
  private final @Nullable FramedFile framed;
  private final NavigableMap<Long, Prefix> prefixes = new TreeMap<>();
  private long length;
  private Trail trail = Trail.NONE;
  private int crc32c;
  private boolean endsLine;
  private @Nullable Trail beforeCut;

  FileScan(FolderSource source, String name, long length) {
    this.source = source;
    this.name = name;
    this.length = length;
    this.framed = source.framed(name);
    prefixes.put(0L, new Prefix(ReadSoFar.of(Cursor.START), 0));
  }

  long length() {
    return length;
  }

  void grownTo(long newLength) {
    length = newLength;
  }

  /** Its trail, with at least so many marks if it has them. */
  Trail trail(int marks) throws IOException {
    while (trail.count() < marks && trail.covered() < length && knowsFraming()) {
      long at = trail.covered();
      int size = (int) Math.min(Math.clamp(at, FIRST_PIECE_BYTES, PIECE_BYTES), length - at);
      var piece = new byte[size + Trail.LOOKAHEAD_BYTES];
      int got = read(at, ByteBuffer.wrap(piece), size);
      trail =
          trail.plus(
              crc32c,
              new Bytes(piece, 0, size),
              framed == null ? null : framed.framing,
              source.remote);
      crc32c = Checked.concatenate(crc32c, Checked.crc32c(piece, 0, size), size);
      endsLine = Trail.isLineEnd(piece[size - 1]);
      if (got == size && source.remote && source.isText() && !endsLine) {
        Trail ended = trail.withLineEnded(crc32c);
        beforeCut = ended.count() > trail.count() && !endsInWholeJson() ? trail : null;
        trail = ended;
        endsLine = true;
      }
    }
    return trail;
  }

  /**
   * Its trail without the last mark, once that has been made, if it is at the end of an object that
   * may have been cut inside a row.
   */
  @Nullable Trail beforeCut() {
    return beforeCut;
  }

  /** No longer record starts with a whole JSON object, array or string. */
  private boolean endsInWholeJson() throws IOException {
    long from = trail.rows().endOfLines(trail.count());
    if (framed != null || length - from > Records.MAX_BYTES) {
      return false;
    }
    var row = ByteBuffer.allocate((int) (length - from));
    var _ = read(from, row, row.capacity());
    try {
      JsonNode value = Json.MAPPER.readTree(row.array());
      return value.isContainerNode() || value.isTextual();
    } catch (IOException _) {
      return false;
    }
  }

  /** The first mark of a file of blocks is where its header ends. */
  private boolean knowsFraming() throws IOException {
    return framed == null || !framed.framing.hasBlocks() || framed.readHeader(Long.MAX_VALUE);
  }

  /** Whether its trail contradicts another. It reads no further than the first difference. */
  boolean contradicts(Trail other) throws IOException {
    for (int marks = 1; marks <= other.count(); marks++) {
      if (trail(marks).contradicts(other)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has a whole record, or any part of a block. */
  boolean hasRecords() throws IOException {
    return trail(marksOfARecord()).count() >= marksOfARecord();
  }

  /** How many marks a file has once it has a record. */
  int marksOfARecord() {
    return source.hasHeaders() || hasBlocks() ? 2 : 1;
  }

  /** Where the last of its first so many lines ends that lies within so many bytes. */
  long endOfLines(long lines, long bytes) throws IOException {
    long end = 0;
    long left = lines;
    for (long at = 0; at < bytes && left > 0; at += PIECE_BYTES) {
      var piece = new byte[(int) Math.min(PIECE_BYTES, bytes - at)];
      var _ = read(at, ByteBuffer.wrap(piece), piece.length);
      for (int i = 0; i < piece.length && left > 0; i++) {
        if (piece[i] == '\n') {
          end = at + i + 1;
          left--;
        }
      }
    }
    return end;
  }

  /** Whether it is empty, or ends with its header. */
  boolean isBare() throws IOException {
    return length == 0 || (!hasRecords() && trail.count() == 1 && (endsLine || hasBlocks()));
  }

  /** Whether it should be text, and starts as another kind of file does. */
  boolean isNotText() throws IOException {
    var start = new byte[(int) Math.min(length, FIRST_PIECE_BYTES)];
    int got = read(0, ByteBuffer.wrap(start), start.length);
    return got > 0 && source.isText() && InputCompression.notText(new Bytes(start, 0, got)) != null;
  }

  private boolean hasBlocks() {
    return framed != null && framed.framing.hasBlocks();
  }

  int crc32c() throws IOException {
    var _ = trail(Integer.MAX_VALUE);
    return crc32c;
  }

  /** Lengths that are asked for in rising order take one pass between them. */
  Prefix upTo(long end) throws IOException {
    Prefix prefix = requireNonNull(prefixes.floorEntry(end)).getValue();
    while (prefix.read.offset() < end) {
      int size = (int) Math.min(PIECE_BYTES, end - prefix.read.offset());
      int tail = prefix.read.tailBytes();
      var piece = new byte[START + size];
      var into = ByteBuffer.wrap(piece, START - tail, tail + size);
      var _ = read(prefix.read.offset() - tail, into, tail + size);
      long lines = new SourceLines(new Bytes(piece, START, START + size)).skip(size);
      prefix = new Prefix(prefix.read.plus(piece, START, size), prefix.lineFeeds + lines);
    }
    prefixes.put(end, prefix);
    return prefix;
  }

  /** So much of it, as a reader would have left it. Only text has its lines counted. */
  FileGeneration asRead(long end) throws IOException {
    Prefix prefix = upTo(end);
    long fewest = source.hasHeaders() ? 2 : 1;
    return prefix.read.generation(Math.max(fewest, source.isText() ? prefix.lineFeeds : 0), true);
  }

  private int read(long at, ByteBuffer into, int least) throws IOException {
    int got = source.folder.read(name, at, into);
    if (got < least) {
      throw new NoSuchFileException(name);
    }
    return got;
  }
}
