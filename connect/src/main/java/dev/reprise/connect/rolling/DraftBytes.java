package dev.reprise.connect.rolling;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers a file's bytes on the node's disk. That is only a cache, so whatever it does not take
 * stays in memory.
 */
final class DraftBytes extends OutputStream {
  private static final Logger LOG = LoggerFactory.getLogger(DraftBytes.class);

  private final Path folder;
  private final List<ByteBuffer> rest = new ArrayList<>();
  private @Nullable FileChannel file;
  private long onDisk;
  private long inMemory;

  DraftBytes(Path folder) {
    this.folder = folder;
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] array, int from, int length) {
    var bytes = ByteBuffer.wrap(array, from, length);
    try {
      while (rest.isEmpty() && bytes.hasRemaining()) {
        // It loses its name at once, so a node that is killed leaves nothing behind.
        file =
            file != null
                ? file
                : FileChannel.open(
                    Files.createTempFile(folder, "reprise-", ".draft"),
                    READ,
                    WRITE,
                    DELETE_ON_CLOSE);
        onDisk += file.write(bytes);
      }
    } catch (IOException e) {
      LOG.debug("A file is made in memory, as {} can't hold it: {}", folder, e.toString());
    }
    if (bytes.hasRemaining()) {
      inMemory += bytes.remaining();
      rest.add(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
    }
  }

  long bytesOnDisk() {
    return onDisk;
  }

  long bytesInMemory() {
    return inMemory;
  }

  /** All that was written, for as long as the arena is open. */
  ByteBuffer[] content(Arena arena) throws IOException {
    List<ByteBuffer> all = new ArrayList<>(rest);
    if (file != null && onDisk > 0) {
      all.addFirst(file.map(FileChannel.MapMode.READ_ONLY, 0, onDisk, arena).asByteBuffer());
    }
    return all.toArray(ByteBuffer[]::new);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
