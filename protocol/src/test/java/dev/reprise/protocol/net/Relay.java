package dev.reprise.protocol.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.protocol.Member;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import javax.net.ServerSocketFactory;
import javax.net.SocketFactory;

/** Stands in for the network in front of one listener, so that a test can stall or cut it. */
final class Relay implements AutoCloseable {
  private final ServerSocket server;
  private final SocketFactory calling;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Semaphore flowing = new Semaphore(1);
  private final Member target;
  private final ByteArrayOutputStream seen = new ByteArrayOutputStream();

  Relay(Member target) throws IOException {
    this(target, ServerSocketFactory.getDefault(), SocketFactory.getDefault());
  }

  /** With the factories of TLS, it decrypts what it passes on, as a proxy would. */
  Relay(Member target, ServerSocketFactory answering, SocketFactory calling) throws IOException {
    this.server = answering.createServerSocket(0, 16, InetAddress.getLoopbackAddress());
    this.calling = calling;
    this.target = target;
    Thread.startVirtualThread(this::accept);
  }

  /** The listener, as reached through this relay. */
  Member member() {
    return new Member(target.id(), target.host(), server.getLocalPort(), 1);
  }

  /** All that has passed, both ways. */
  String seen() {
    return seen.toString(ISO_8859_1);
  }

  void stall() throws InterruptedException {
    flowing.acquire();
  }

  /** Whether it has bytes that wait for {@link #resume}. */
  boolean holdsBytes() {
    return flowing.hasQueuedThreads();
  }

  void resume() {
    flowing.release();
  }

  void cut() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = server.accept();
        Socket listener = calling.createSocket(InetAddress.getLoopbackAddress(), target.port());
        sockets.addAll(List.of(caller, listener));
        Thread.startVirtualThread(() -> pump(caller, listener));
        Thread.startVirtualThread(() -> pump(listener, caller));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pump(Socket from, Socket to) {
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        flowing.acquire();
        flowing.release();
        seen.write(buffer, 0, count);
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException cut) {
      // Both ends are closed, as they should be.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    cut();
    resume();
  }
}
