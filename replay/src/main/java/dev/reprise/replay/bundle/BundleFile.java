package dev.reprise.replay.bundle;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.reprise.store.Damaged;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bundle's file. Opening it checks every byte, so that damage is never taken for a
 * divergence, and sections are streamed, so that a bundle may be larger than memory.
 *
 * <pre>
 * file:    "REPRISE\n" | version: i32 | sections, in any order | table | CRC32C of all before: i32
 * table:   for each {@link Section}: offset: i64 | length: i64
 * section: one zstd stream of frames, each: length: i32 | bytes
 * </pre>
 *
 * Numbers are big-endian. Later versions keep the first two fields and the last.
 */
public final class BundleFile implements AutoCloseable {
  static final byte[] MAGIC = "REPRISE\n".getBytes(StandardCharsets.US_ASCII);

  /** Version 1 has no chains, and only the log entries of a log's version 1. */
  static final int VERSION = 5;

  static final int HEAD_BYTES = MAGIC.length + Integer.BYTES;
  static final int TABLE_BYTES = Section.values().length * 2 * Long.BYTES;
  static final int MAX_FRAME_BYTES = 1 << 28;
  private static final int TRUSTED_BYTES = 1 << 20;

  private final Path path;
  private final FileChannel channel;
  private final ByteBuffer table;

  private BundleFile(Path path, FileChannel channel) throws IOException {
    this.path = path;
    this.channel = channel;
    long size = channel.size();
    if (size < HEAD_BYTES + TABLE_BYTES + Integer.BYTES
        || !read(0, MAGIC.length).equals(ByteBuffer.wrap(MAGIC))) {
      throw new Damaged(path + " is not a bundle, or is damaged; fetch it again");
    }
    long checked = size - Integer.BYTES;
    if (checksum(checked) != read(checked, Integer.BYTES).getInt()) {
      throw damaged("its checksum is wrong, so it was changed or cut short");
    }
    int version = read(MAGIC.length, Integer.BYTES).getInt();
    if (version < 1 || version > VERSION) {
      throw new IOException(
          "%s is a bundle of version %d, but this release reads up to version %d; use the release that fetched it"
              .formatted(path, version, VERSION));
    }
    table = read(checked - TABLE_BYTES, TABLE_BYTES);
  }

  public static BundleFile open(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path);
    try {
      return new BundleFile(path, channel);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Starts reading a section. Any number may be read at once. */
  public Frames read(Section section) throws IOException {
    long offset = table.getLong(tableOffset(section));
    long length = table.getLong(tableOffset(section) + Long.BYTES);
    if (offset < 0 || length < 0 || length > channel.size() - offset) {
      throw damaged("a section lies outside it");
    }
    return new Frames(
        length == 0
            ? InputStream.nullInputStream()
            : new BufferedInputStream(
                new ZstdInputStreamNoFinalizer(new Range(offset, offset + length)), 1 << 16));
  }

  @SuppressWarnings("EnumOrdinal") // The order of the sections is part of the format.
  static int tableOffset(Section section) {
    return section.ordinal() * 2 * Long.BYTES;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private int checksum(long length) throws IOException {
    CRC32C crc = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(1 << 18);
    for (long at = 0; at < length; at += buffer.limit()) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), length - at));
      crc.update(fill(buffer, at));
    }
    return (int) crc.getValue();
  }

  private ByteBuffer read(long offset, int length) throws IOException {
    return fill(ByteBuffer.allocate(length), offset);
  }

  private ByteBuffer fill(ByteBuffer buffer, long offset) throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw damaged("it was cut short while being read");
      }
    }
    return buffer.flip();
  }

  private Damaged damaged(String how) {
    return new Damaged(path + " is damaged: " + how + "; fetch it again");
  }

  /** A section's frames, in order. */
  public final class Frames implements AutoCloseable {
    private final InputStream in;
    private final ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES);

    private Frames(InputStream in) {
      this.in = in;
    }

    /** The next frame, or null after the last. */
    public byte @Nullable [] next() throws IOException {
      int got = in.readNBytes(prefix.array(), 0, Integer.BYTES);
      if (got == 0) {
        return null;
      }
      int length = got == Integer.BYTES ? prefix.getInt(0) : -1;
      if (length < 0 || length > MAX_FRAME_BYTES) {
        throw damaged("a frame has an impossible length");
      }
      // A long one grows with the bytes that are really there.
      byte[] frame = length <= TRUSTED_BYTES ? new byte[length] : in.readNBytes(length);
      if ((length <= TRUSTED_BYTES ? in.readNBytes(frame, 0, length) : frame.length) < length) {
        throw damaged("a frame is cut short");
      }
      return frame;
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }

  private final class Range extends InputStream {
    private final long end;
    private long position;

    Range(long start, long end) {
      this.position = start;
      this.end = end;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (position == end) {
        return -1;
      }
      int count = (int) Math.min(length, end - position);
      fill(ByteBuffer.wrap(into, offset, count).slice(), position);
      position += count;
      return count;
    }
  }
}
