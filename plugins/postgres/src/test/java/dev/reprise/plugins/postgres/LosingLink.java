package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** A proxy on which the first connection that carries a word falls silent, and stays open. */
final class LosingLink implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<Socket> lost = new AtomicReference<>();
  private final String word;
  private final boolean bothWays;

  LosingLink(int serverPort, String word, boolean bothWays) throws IOException {
    this.word = word;
    this.bothWays = bothWays;
    var _ =
        threads.submit(() -> {
          while (true) {
            Socket client = listener.accept();
            var server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
            threads.execute(() -> pump(client, server));
            threads.execute(() -> pump(server, client));
          }
        });
  }

  int port() {
    return listener.getLocalPort();
  }

  boolean hasLostOne() {
    return lost.get() != null;
  }

  private void pump(Socket from, Socket to) {
    var buffer = new byte[1 << 16];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        if ((new String(buffer, 0, count, ISO_8859_1).contains(word)
                && lost.compareAndSet(null, from))
            || (bothWays && to.equals(lost.get()))) {
          Thread.sleep(Long.MAX_VALUE);
        }
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException _) {
      // Both ends see a closed connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
