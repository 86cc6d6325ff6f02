package dev.reprise.faults.rig;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * Stands between nodes and an S3 server, where any request or reply can be held, lost or refused.
 */
public final class StoreProxy implements AutoCloseable {
  /**
   * Decides a request's fate, on the request's own thread. With no answer, the client is cut off.
   */
  @FunctionalInterface
  public interface Interceptor {
    void handle(StoreRequest request) throws IOException, InterruptedException;
  }

  private final ServerSocket listener;
  private final InetSocketAddress server;
  private volatile Interceptor interceptor = StoreRequest::pass;

  public StoreProxy(InetAddress listen, InetSocketAddress server) throws IOException {
    this(new InetSocketAddress(listen, 0), server);
  }

  StoreProxy(InetSocketAddress listen, InetSocketAddress server) throws IOException {
    this.listener = new ServerSocket(listen.getPort(), 1024, listen.getAddress());
    this.server = server;
    Thread.startVirtualThread(this::accept);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** Applies to the requests that arrive from now on. */
  public void intercept(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  public void passAll() {
    intercept(StoreRequest::pass);
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException closed) {
      // The proxy was closed.
    }
  }

  private void serve(Socket client) {
    try (client) {
      client.setTcpNoDelay(true);
      InputStream in = new BufferedInputStream(client.getInputStream());
      StoreRequest request;
      do {
        request = new StoreRequest(client, in, server);
        interceptor.handle(request);
      } while (request.answered());
    } catch (IOException | InterruptedException gone) {
      // Clients die all the time here, and closing the connection is all there is to do.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
