package dev.reprise.replay;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads ranges of stored objects, and downloads an object once its reads have taken as long as that
 * would. So a few keys cost a few small reads however large the state is, and many keys cost little
 * more than a copy of it. Whatever goes wrong with a copy, the store is read instead. Thread-safe.
 */
final class LocalCopies {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCopies.class);

  /** What one byte of a download is taken to cost, which makes 100 MB a second. */
  private static final long NANOS_A_BYTE = 10;

  private final Store store;
  private final Supplier<Path> newFile;
  private final long mostBytes;
  private final Executor downloads;
  private final LongSupplier nanoTime;

  /** The time spent on each object that has no copy. It is negative during its download. */
  private final Map<StoredObject, Long> spentNanos = new HashMap<>();

  /** The one that was read longest ago is first. */
  private final SequencedMap<StoredObject, Path> copies = new LinkedHashMap<>(16, 0.75f, true);

  private long bytes;

  LocalCopies(
      Store store,
      Supplier<Path> newFile,
      long mostBytes,
      Executor downloads,
      LongSupplier nanoTime) {
    this.store = store;
    this.newFile = newFile;
    this.mostBytes = mostBytes;
    this.downloads = downloads;
    this.nanoTime = nanoTime;
  }

  /** As {@link Store#read(StoredObject, long, ByteBuffer)}. */
  int read(StoredObject object, long offset, ByteBuffer into) throws IOException {
    Path copy;
    synchronized (this) {
      copy = copies.get(object);
    }
    if (copy != null && offset >= 0) {
      try (var file = FileChannel.open(copy)) {
        ByteBuffer rest = into.slice();
        while (rest.hasRemaining() && file.read(rest, offset + rest.position()) >= 0) {}
        into.position(into.position() + rest.position());
        return rest.position();
      } catch (IOException e) {
        LOG.debug("The copy of {} has gone", object.name(), e);
      }
    }
    long start = nanoTime.getAsLong();
    int count = store.read(object, offset, into);
    if (hasPaid(object, nanoTime.getAsLong() - start)) {
      downloads.execute(() -> download(object));
    }
    return count;
  }

  private synchronized boolean hasPaid(StoredObject object, long nanos) {
    if (object.length() > mostBytes
        || copies.containsKey(object)
        || spentNanos.merge(object, nanos, Long::sum) < object.length() * NANOS_A_BYTE) {
      return false;
    }
    spentNanos.put(object, Long.MIN_VALUE);
    return true;
  }

  /** One that fails is not tried again. */
  private void download(StoredObject object) {
    try {
      keep(object, Files.write(newFile.get(), Checked.read(store, object)));
    } catch (IOException e) {
      LOG.debug("Could not copy {}", object.name(), e);
    }
  }

  private synchronized void keep(StoredObject object, Path copy) throws IOException {
    spentNanos.remove(object);
    copies.put(object, copy);
    for (bytes += object.length(); bytes > mostBytes; ) {
      var oldest = copies.pollFirstEntry();
      bytes -= oldest.getKey().length();
      Files.delete(oldest.getValue());
    }
  }
}
