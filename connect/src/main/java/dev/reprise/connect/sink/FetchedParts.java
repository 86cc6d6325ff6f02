package dev.reprise.connect.sink;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bytes of the parts of one call to a sink.
 *
 * <p>A call may stall while another node publishes its epoch, whose parts are then collected. A
 * sink that overwrites would destroy what it has, fail to read, and never be given the epoch again.
 * So the parts are first fetched to a nameless file on this node.
 */
final class FetchedParts implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FetchedParts.class);

  /** The JDK passes a heap buffer through a native one of its size, and keeps that. */
  private static final int PIECE_BYTES = 256 << 10;

  private static final int READ_AT_ONCE = 4;

  /** Shared by a call's parts, which bounds the heap that publishing takes. */
  final BlockingQueue<ByteWriter> buffers =
      new LinkedBlockingQueue<>(Stream.generate(ByteWriter::new).limit(READ_AT_ONCE).toList());

  final Store store;

  /** Runs the reads of the store that can overlap. */
  final Executor reads;

  private final KeptParts kept;
  private final Map<StoredObject, Long> offsets = new HashMap<>();
  private @Nullable FileChannel file;

  FetchedParts(Store store, KeptParts kept) {
    this(store, kept, Runnable::run);
  }

  FetchedParts(Store store, KeptParts kept, Executor reads) {
    this.reads = reads;
    this.store = store;
    this.kept = kept;
  }

  /** Throws if a part can't be read. The node's disk is a cache, so its failing stops nothing. */
  void fetch(List<OutgoingPart> parts, Path folder, Runnable progress) throws IOException {
    var buffer = new ByteWriter();
    long end = 0;
    for (StoredObject object : OutgoingPart.objects(parts)) {
      Bytes bytes = read(object, buffer);
      try {
        if (file == null) {
          Path name = Files.createTempFile(folder, "parts-", "");
          file = FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE);
        }
        for (int at = 0; at < bytes.length(); ) {
          at += file.write(piece(bytes.array(), at, bytes.length()), end + at);
        }
      } catch (IOException e) {
        LOG.warn("A sink reads from the store, as {} can't hold its parts: {}", folder, "" + e);
        return;
      }
      offsets.put(object, end);
      end += bytes.length();
      progress.run();
    }
  }

  /** Reads and checks a part, into the start of the buffer's array. Any thread may call this. */
  Bytes read(StoredObject object, ByteWriter buffer) throws IOException {
    byte[] array = StagedOutput.roomFor(object, buffer);
    int length = (int) object.length();
    boolean here = kept.moveInto(object, array) || readFetched(object, array);
    return here && Checked.crc32c(array, 0, length) == object.crc32c()
        ? new Bytes(array, 0, length)
        : StagedOutput.read(store, object, buffer);
  }

  private boolean readFetched(StoredObject object, byte[] array) {
    Long offset = offsets.get(object);
    if (offset == null || file == null) {
      return false;
    }
    try {
      for (int at = 0, count = 0; at < object.length() && count >= 0; at += count) {
        count = file.read(piece(array, at, (int) object.length()), offset + at);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ByteBuffer piece(byte[] array, int from, int end) {
    return ByteBuffer.wrap(array, from, Math.min(end - from, PIECE_BYTES));
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
