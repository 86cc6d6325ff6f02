package dev.reprise.cluster.net;

import dev.reprise.cluster.control.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/** Stands in for the network in front of one listener, so that a test can stall or cut it. */
final class Relay implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Semaphore flowing = new Semaphore(1);
  private final Member target;

  Relay(Member target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::accept);
  }

  /** The listener, as reached through this relay. */
  Member member() {
    return new Member(target.id(), target.host(), server.getLocalPort(), 1);
  }

  void stall() throws InterruptedException {
    flowing.acquire();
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
        Socket listener = new Socket(InetAddress.getLoopbackAddress(), target.port());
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
