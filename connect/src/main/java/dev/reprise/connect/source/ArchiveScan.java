package dev.reprise.connect.source;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.InputCompression;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** Compares a file that is not input, expanded if need be, with what was read of some logs. */
final class ArchiveScan {
  private static final int HEAD_BYTES = 512;
  private static final int PIECE_BYTES = 64 << 10;

  /** Enough for {@code xz -9}. */
  private static final int XZ_MEMORY_KIB = 66 << 10;

  final String name;
  private final FolderSource source;
  private final Collection<ReadSoFar> readings;

  /** The checksums up to the places at which those of the readings end. */
  private final NavigableMap<Long, Integer> upTo = new TreeMap<>();

  private final CRC32C crc = new CRC32C();
  private final CRC32C head = new CRC32C();
  private long length;
  private boolean compressed;
  private boolean ended;
  private boolean damaged;
  private boolean binary;

  /** Reads only its start. */
  ArchiveScan(FolderSource source, String name) throws NoSuchFileException {
    this(source, name, List.of(), false);
  }

  /**
   * @param whole whether to read on once it has differed from all the readings. Only at its end
   *     does a compressed file show that it is sound
   */
  ArchiveScan(FolderSource source, String name, Collection<ReadSoFar> readings, boolean whole)
      throws NoSuchFileException {
    this.source = source;
    this.name = name;
    this.readings = readings;
    for (ReadSoFar read : readings) {
      upTo.put(read.offset(), 0);
      read.traits().starts().forEach(it -> upTo.put((long) it.length(), 0));
    }
    compressed = ArchiveNames.isCompressed(name);
    try (var file =
        new BufferedInputStream(Files.newInputStream(Path.of(source.folder.url(), name)))) {
      InputStream expanded = expand(file);
      if (compressed && expanded == null) {
        damaged = true;
        return;
      }
      try (var bytes = expanded == null ? file : expanded) {
        take(bytes, whole);
      }
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException _) {
      damaged = true;
    }
  }

  /** All its bytes. It throws unless it is compressed and sound. */
  Remains expanded() throws IOException {
    try (var file =
            new BufferedInputStream(Files.newInputStream(Path.of(source.folder.url(), name)));
        InputStream bytes = expand(file)) {
      if (bytes == null) {
        throw new IOException(name + " is not compressed");
      }
      return Remains.of(bytes);
    }
  }

  /** Null if its first bytes show no compression that is known here. */
  private @Nullable InputStream expand(InputStream file) throws IOException {
    file.mark(HEAD_BYTES);
    byte[] head = file.readNBytes(HEAD_BYTES);
    file.reset();
    InputCompression compression = InputCompression.ofStart(new Bytes(head, 0, head.length));
    if (compression == null && !XZCompressorInputStream.matches(head, head.length)) {
      return null;
    }
    compressed = true;
    return compression != null
        ? compression.expand(file)
        : XZCompressorInputStream.builder()
            .setInputStream(file)
            .setDecompressConcatenated(true)
            .setMemoryLimitKiB(XZ_MEMORY_KIB)
            .get();
  }

  private void take(InputStream bytes, boolean whole) throws IOException {
    var piece = new byte[PIECE_BYTES];
    while (whole || length < HEAD_BYTES || !readings.stream().allMatch(this::differsFrom)) {
      Long next = upTo.higherKey(length);
      int got =
          bytes.read(
              piece, 0, next == null ? piece.length : (int) Math.min(piece.length, next - length));
      if (got < 0) {
        ended = true;
        return;
      }
      for (int at = 0; at < got && length + at < HEAD_BYTES; at++) {
        binary |= piece[at] >= 0 && piece[at] < '\t';
        head.update(piece[at]);
      }
      crc.update(piece, 0, got);
      length += got;
      upTo.replace(length, (int) crc.getValue());
    }
  }

  /** Whether it is a gzip file whose last bytes give that length, which spares expanding it. */
  static boolean recordsLength(FolderSource source, String name, long size, long expanded)
      throws IOException {
    var end = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return InputCompression.ofName(name) == InputCompression.GZIP
        && size > Integer.BYTES
        && source.folder.read(name, size - Integer.BYTES, end) == Integer.BYTES
        && end.getInt(0) == (int) expanded;
  }

  /** How much was read, which is all if the scan was whole. */
  long length() {
    return length;
  }

  /** A checksum of its first bytes. */
  long head() {
    return head.getValue();
  }

  boolean isCompressed() {
    return compressed;
  }

  /** Whether it is damaged, or has a compression that can't be expanded, or may not be read. */
  boolean isUnreadable() {
    return damaged;
  }

  /** Whether it is not text, and so may hold lines in a form that is not known here. */
  boolean isBinary() {
    return binary;
  }

  private boolean differsFrom(ReadSoFar read) {
    return read.traits().starts().stream().anyMatch(it -> differsAt(it.length(), it.crc32c()))
        || (read.from() == 0 && differsAt(read.offset(), read.crc32c()));
  }

  private boolean differsAt(long end, int crc32c) {
    return end <= length && !Objects.equals(upTo.get(end), crc32c);
  }

  private boolean startsWith(ReadSoFar read) {
    return read.offset() <= length && !differsFrom(read);
  }

  /** Whether it has just what was read of that log. */
  boolean is(ReadSoFar read) {
    return ended && length == read.offset() && startsWith(read);
  }

  /** Whether it has all that was read of that log, which was something, and more. */
  boolean continues(ReadSoFar read) {
    return read.offset() > 0 && length > read.offset() && startsWith(read);
  }

  boolean isEmpty() {
    return ended && length == 0;
  }

  /** Whether another file starts with all that could be read of this one. */
  boolean startsFile(String other) throws IOException {
    try {
      return source.lister.length(other) >= length
          && new FileScan(source, other, length).upTo(length).read().crc32c()
              == (int) crc.getValue();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Whether the file that it is being made from lies beside it. */
  boolean isBeingCompressed() throws IOException {
    return ArchiveNames.isCompressed(name) && startsFile(ArchiveNames.expanded(name));
  }

  String describe(String log) {
    long read =
        readings.stream().filter(this::startsWith).mapToLong(ReadSoFar::offset).max().orElse(0);
    return (damaged || (binary && read == 0)
                ? "can't be read as lines, and may be a rotated %s with some that no task has read"
                : "seems to be a rotated %s, and to have lines that no task has read")
            .formatted(log)
        + (read == 0 ? "" : ", after its first %d bytes".formatted(read));
  }
}
