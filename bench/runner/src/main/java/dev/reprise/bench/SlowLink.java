package dev.reprise.bench;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Loopback proxies that stand for a laptop's one link: all their connections share its bandwidth
 * each way, every byte takes half its round trip, and a new connection takes a whole one first. It
 * has no packet loss, slow start or TLS.
 */
final class SlowLink {
  private static final int CHUNK = 16 << 10;
  private static final int CHUNKS_IN_FLIGHT = 64;

  /** Bytes and when they arrive. None is the end of the stream. */
  private record Chunk(ByteBuffer bytes, long dueNanos) {}

  private final double nanosAByte;
  private final Duration roundTrip;
  private final Direction up = new Direction();
  private final Direction down = new Direction();

  SlowLink(double megabitsASecond, Duration roundTrip) {
    this.nanosAByte = 8000 / megabitsASecond;
    this.roundTrip = roundTrip;
  }

  /** The bytes that have crossed, either way. */
  long bytes() {
    return up.bytes.get() + down.bytes.get();
  }

  /** Forwards {@code from} to a server until this process ends, and returns the port it took. */
  int forward(InetSocketAddress from, InetSocketAddress server) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open().bind(from, 1024);
    start(() -> {
      while (true) {
        SocketChannel client = listener.accept();
        start(() -> serve(client, server));
      }
    });
    return listener.socket().getLocalPort();
  }

  private void serve(SocketChannel client, InetSocketAddress server)
      throws IOException, InterruptedException {
    try (client;
        var upstream = SocketChannel.open(server)) {
      Thread.sleep(roundTrip);
      Thread requests = start(() -> up.carry(client, upstream));
      down.carry(upstream, client);
      requests.join();
    }
  }

  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  private static Thread start(Work work) {
    return Thread.startVirtualThread(() -> {
      try {
        work.run();
      } catch (IOException | InterruptedException _) {
        // One end has gone, which the other sees as it would without a proxy.
      }
    });
  }

  private final class Direction {
    final AtomicLong bytes = new AtomicLong();
    private long freeAt = System.nanoTime();

    void carry(SocketChannel from, SocketChannel to) throws IOException, InterruptedException {
      BlockingQueue<Chunk> inFlight = new ArrayBlockingQueue<>(CHUNKS_IN_FLIGHT);
      to.setOption(StandardSocketOptions.TCP_NODELAY, true);
      Thread reader = start(() -> send(from, inFlight));
      try {
        for (Chunk next = inFlight.take(); next.bytes.hasRemaining(); next = inFlight.take()) {
          Thread.sleep(Duration.ofNanos(next.dueNanos - System.nanoTime()));
          while (next.bytes.hasRemaining()) {
            to.write(next.bytes);
          }
        }
        to.shutdownOutput();
      } finally {
        reader.interrupt();
      }
    }

    private void send(SocketChannel from, BlockingQueue<Chunk> inFlight)
        throws IOException, InterruptedException {
      try {
        for (var chunk = ByteBuffer.allocate(CHUNK);
            from.read(chunk) >= 0;
            chunk = ByteBuffer.allocate(CHUNK)) {
          inFlight.put(new Chunk(chunk.flip(), arrival(chunk.remaining())));
        }
      } finally {
        inFlight.put(new Chunk(ByteBuffer.allocate(0), 0));
      }
    }

    private synchronized long arrival(int length) {
      bytes.addAndGet(length);
      freeAt = Math.max(freeAt, System.nanoTime()) + (long) (length * nanosAByte);
      return freeAt + roundTrip.toNanos() / 2;
    }
  }
}
