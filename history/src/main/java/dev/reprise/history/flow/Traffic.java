package dev.reprise.history.flow;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.manifest.Plan;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What an epoch's tasks have sent, until their consumers run. Records wait in slabs of memory while
 * all epochs together take under a quarter of the heap, and otherwise in a file.
 */
final class Traffic implements Closeable {
  private static final int SLAB_BYTES = 256 << 10;

  /** A run's slabs. Records outlive the young generation, so new arrays would cost far more. */
  static final class Slabs {
    private final Deque<byte[]> free = new ArrayDeque<>();
    private long unmade = Runtime.getRuntime().maxMemory() / 4 / SLAB_BYTES;

    private synchronized byte @Nullable [] take() {
      return free.isEmpty() && unmade-- > 0 ? new byte[SLAB_BYTES] : free.pollLast();
    }

    private synchronized void giveBack(Collection<byte[]> slabs) {
      free.addAll(slabs);
    }
  }

  /** Where one task puts its records. */
  final class Holder {
    private byte @Nullable [] slab;
    private int used;

    /** Keeps a copy of some records, until the epoch has ended. */
    Supplier<Bytes> hold(Bytes records) throws IOException {
      int length = records.length();
      if (length <= SLAB_BYTES && (slab == null || used + length > SLAB_BYTES)) {
        slab = slabs.take();
        used = 0;
        if (slab != null) {
          taken.add(slab);
        }
      }
      if (slab == null || length > SLAB_BYTES) {
        return spill(records);
      }
      System.arraycopy(records.array(), records.from(), slab, used, length);
      var copy = new Bytes(slab, used, used + length);
      used += length;
      return () -> copy;
    }
  }

  private record Link(int producer, int route) {}

  private final Map<Link, Passages> channels = new ConcurrentHashMap<>();
  private final Queue<byte[]> taken = new ConcurrentLinkedQueue<>();
  private final Slabs slabs;
  private final Path path;
  private @Nullable FileChannel file;
  private long fileBytes;

  Traffic(Path path, Slabs slabs) {
    this.path = path;
    this.slabs = slabs;
  }

  /** The producer fills it, and then the consumer empties it. */
  Passages channel(Plan.Task producer, int route) {
    return channels.computeIfAbsent(new Link(producer.id(), route), _ -> new Passages());
  }

  private Supplier<Bytes> spill(Bytes records) throws IOException {
    int length = records.length();
    FileChannel out;
    long at;
    synchronized (this) {
      out = file = file == null ? FileChannel.open(path, CREATE_NEW, READ, WRITE) : file;
      at = fileBytes;
      fileBytes += length;
    }
    ByteBuffer bytes = ByteBuffer.wrap(records.array(), records.from(), length).slice();
    while (bytes.hasRemaining()) {
      out.write(bytes, at + bytes.position());
    }
    return () -> read(out, at, length);
  }

  private static Bytes read(FileChannel in, long at, int length) {
    byte[] copy = new byte[length];
    try {
      for (ByteBuffer bytes = ByteBuffer.wrap(copy); bytes.hasRemaining(); ) {
        if (in.read(bytes, at + bytes.position()) < 0) {
          throw new EOFException("a temporary file is cut short");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Bytes.of(copy);
  }

  @Override
  public synchronized void close() throws IOException {
    slabs.giveBack(taken);
    taken.clear();
    if (file != null) {
      file.close();
      Files.deleteIfExists(path);
    }
  }
}
