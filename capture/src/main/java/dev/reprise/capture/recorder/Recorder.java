package dev.reprise.capture.recorder;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.data.host.Threads;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's means of recording: bounded memory, and one thread that packs logs into objects. A task
 * never waits for either; when the memory runs out, its log is abandoned.
 */
public final class Recorder implements AutoCloseable {
  final ChunkPool chunks;

  /** The chunks that wait for the packer. */
  final AtomicLong backlog = new AtomicLong();

  /** The chunks that wait for the store. */
  final AtomicLong uploading = new AtomicLong();

  final SpareCores spare;
  final BlockCompressor compressor = new BlockCompressor();
  final ExecutorService packer = Executors.newSingleThreadExecutor(Threads.shared("recorder"));

  public Recorder(long memoryBytes) {
    this(memoryBytes, new SpareCores());
  }

  Recorder(long memoryBytes, SpareCores spare) {
    this.chunks = new ChunkPool(memoryBytes);
    this.spare = spare;
  }

  @Override
  public void close() {
    packer.close();
    compressor.close();
  }
}
