package dev.reprise.replay.bundle;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.reprise.store.Temporary;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;

/** Writes a {@link BundleFile}, which appears whole on {@link #commit} or not at all. */
public final class BundleFileWriter implements AutoCloseable {
  private static final int COMPRESSION_LEVEL = 1;

  private final Path path;
  private final Temporary partial;
  private final OutputStream file;
  private final CRC32C crc = new CRC32C();
  private final ByteBuffer table = ByteBuffer.allocate(BundleFile.TABLE_BYTES);
  private long size;

  public BundleFileWriter(Path path) throws IOException {
    this.path = path.toAbsolutePath();
    Path folder = this.path.getParent();
    // The file is renamed into place, which would replace a device or a link.
    boolean special =
        Files.exists(path, NOFOLLOW_LINKS) && !Files.isRegularFile(path, NOFOLLOW_LINKS);
    if (folder == null || !Files.isDirectory(folder) || special) {
      throw new IllegalArgumentException(path + " must name a plain file in a folder that exists");
    }
    partial = Temporary.file(folder, ".bundle-", ".partial");
    file = Files.newOutputStream(partial.path());
    byte[] head =
        ByteBuffer.allocate(BundleFile.HEAD_BYTES)
            .put(BundleFile.MAGIC)
            .putInt(BundleFile.VERSION)
            .array();
    append(head, 0, head.length);
  }

  /** Starts a section, which must be closed before another is started. */
  public Frames write(Section section) throws IOException {
    return new Frames(section);
  }

  /** Gives the file its name, and returns its length. */
  public long commit() throws IOException {
    append(table.array(), 0, table.capacity());
    file.write(ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array());
    file.close();
    Files.move(partial.path(), path, StandardCopyOption.ATOMIC_MOVE);
    return size + Integer.BYTES;
  }

  @Override
  public void close() throws IOException {
    file.close();
    partial.close();
  }

  private void append(byte[] bytes, int offset, int length) throws IOException {
    file.write(bytes, offset, length);
    crc.update(bytes, offset, length);
    size += length;
  }

  /** Takes a section's frames. */
  public final class Frames implements AutoCloseable {
    private final Section section;
    private final long start = size;
    private final DataOutputStream out;

    private Frames(Section section) throws IOException {
      this.section = section;
      OutputStream compressed =
          new OutputStream() {
            @Override
            public void write(int one) throws IOException {
              append(new byte[] {(byte) one}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              append(bytes, offset, length);
            }
          };
      out =
          new DataOutputStream(
              new BufferedOutputStream(
                  new ZstdOutputStreamNoFinalizer(compressed, COMPRESSION_LEVEL), 1 << 16));
    }

    public void add(byte[] bytes, int length) throws IOException {
      if (length > BundleFile.MAX_FRAME_BYTES) {
        throw new IOException(
            "one batch and its outputs take %d bytes, but a bundle allows %d"
                .formatted(length, BundleFile.MAX_FRAME_BYTES));
      }
      out.writeInt(length);
      out.write(bytes, 0, length);
    }

    @Override
    public void close() throws IOException {
      out.close();
      int at = BundleFile.tableOffset(section);
      table.putLong(at, start).putLong(at + Long.BYTES, size - start);
    }
  }
}
