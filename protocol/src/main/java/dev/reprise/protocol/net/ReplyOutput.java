package dev.reprise.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Peer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The node's end of a {@link Query}'s reply. */
final class ReplyOutput extends OutputStream {
  private static final int BATCH_BYTES = 64 << 10;
  private static final int BATCHES_IN_FLIGHT = 64;

  /** Takes the reader's grants. */
  static final class Credit implements Peer {
    private final Semaphore batches = new Semaphore(BATCHES_IN_FLIGHT);
    private final CompletableFuture<String> ended = new CompletableFuture<>();

    @Override
    public void deliver(int task, int channel, Batch unexpected) {}

    @Override
    public void announce(int shuffle, int producer, long watermark, @Nullable Barrier barrier) {}

    @Override
    public void grant(int meaning, int route, int bytes, long consumerWatermark) {
      if (meaning == Query.MORE) {
        batches.release();
      } else {
        end("the client has stopped reading");
      }
    }

    void end(String why) {
      ended.complete(why);
      batches.release();
    }

    void awaitEnd() {
      ended.join();
    }

    private void check() throws IOException {
      if (ended.isDone()) {
        throw new IOException(ended.join());
      }
    }
  }

  private final ByteWriter batch = new ByteWriter();
  private final Peer reader;
  private final Credit credit;

  ReplyOutput(Peer reader, Credit credit) {
    this.reader = reader;
    this.credit = credit;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, BATCH_BYTES - batch.size());
      batch.write(bytes, offset + done, count);
      done += count;
      if (batch.size() == BATCH_BYTES) {
        flush();
      }
    }
  }

  @Override
  public void flush() throws IOException {
    credit.check();
    if (batch.size() > 0) {
      try {
        credit.batches.acquire();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the node is stopping");
      }
      send(Query.MORE, batch.toArray());
      batch.clear();
    }
  }

  /** Marks the reply as whole. Closing doesn't, since a writer that fails may close it too. */
  void finish() {
    send(Query.END, batch.toArray());
  }

  void fail(int meaning, String why) {
    send(meaning, why.getBytes(UTF_8));
  }

  private void send(int meaning, byte[] bytes) {
    reader.deliver(meaning, 0, new Batch(bytes, 0, null));
  }
}
