package dev.reprise.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.protocol.Member;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.store.NotPermitted;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** The client's end of a {@link Query}'s reply. It ends only if the whole reply has come. */
final class ReplyInput extends InputStream {
  /** What the name of each reply's stream starts with, and that of no attempt. */
  static final String NAMES = "query ";

  private record Piece(int meaning, ByteBuffer bytes) {}

  private final BlockingQueue<Piece> arrived = new LinkedBlockingQueue<>();
  private final Link link;
  private final String name = NAMES + UUID.randomUUID();
  private final Exchange exchange;
  private final Peer writer;
  private Piece piece = new Piece(Query.MORE, ByteBuffer.allocate(0));

  ReplyInput(Transport transport, Member node, byte[] request) {
    exchange = transport.exchange(name, why -> arrived.add(failure(why)));
    exchange.receiveInto(new Pieces());
    link = transport.link(node);
    writer = exchange.peer(node);
    link.sendFirst(packet -> packet.query(name, request));
  }

  @Override
  public int read() throws IOException {
    return fill() ? piece.bytes.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length > 0 && !fill()) {
      return -1;
    }
    int count = Math.min(length, piece.bytes.remaining());
    piece.bytes.get(into, offset, count);
    return count;
  }

  private boolean fill() throws IOException {
    while (piece.meaning == Query.MORE && !piece.bytes.hasRemaining()) {
      try {
        piece = arrived.take();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for a node's reply");
      }
      writer.grant(Query.MORE, 0, 0, 0);
    }
    if (piece.meaning == Query.DENIED) {
      throw new NotPermitted(UTF_8.decode(piece.bytes.duplicate()).toString());
    } else if (piece.meaning == Query.FAILED) {
      throw new IOException(UTF_8.decode(piece.bytes.duplicate()).toString());
    }
    return piece.bytes.hasRemaining();
  }

  @Override
  public void close() {
    piece = failure("the reply is closed");
    exchange.close();
    link.sendFirst(packet -> packet.attempt(name).grant(Query.END, 0, 0, 0));
  }

  private static Piece failure(String why) {
    return new Piece(Query.FAILED, UTF_8.encode(why));
  }

  private final class Pieces implements Peer {
    @Override
    public void deliver(int meaning, int channel, Batch batch) {
      arrived.add(new Piece(meaning, ByteBuffer.wrap(batch.array(), 0, batch.length())));
    }

    @Override
    public void announce(int shuffle, int producer, long watermark, @Nullable Barrier barrier) {}

    @Override
    public void grant(int shuffle, int consumer, int bytes, long consumerWatermark) {}
  }
}
