package dev.reprise.client;

import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.net.Credentials;
import dev.reprise.protocol.net.Messages;
import dev.reprise.protocol.net.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** Puts one request to one node, and waits a few seconds for its reply. */
final class NodeCalls implements Transport.Listener, AutoCloseable {
  /** The node may or may not have acted on the request. */
  static final class Unanswered extends Exception {
    private static final long serialVersionUID = 1;

    Unanswered(Member node, String reason) {
      super(node + " did not answer: " + reason);
    }
  }

  private record Waiting(Member node, CompletableFuture<Reply> reply) {}

  private static final int REPLY_SECONDS = 5;

  private final AtomicLong ids = new AtomicLong();
  private final Map<Long, Waiting> waiting = new ConcurrentHashMap<>();
  private final Transport transport;

  NodeCalls(Credentials credentials) {
    transport = new Transport(credentials, 1, this);
  }

  /** A number for all the calls of one operation. */
  long newSeries() {
    return ids.incrementAndGet();
  }

  Reply call(Member node, Request request) throws Unanswered, InterruptedIOException {
    return call(node, request, 0);
  }

  Reply call(Member node, Request request, long series) throws Unanswered, InterruptedIOException {
    long id = ids.incrementAndGet();
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    waiting.put(id, new Waiting(node, reply));
    try {
      transport.send(node, Messages.encode(new ControlMessage.Ask(id, request, series)));
      return reply.get(REPLY_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw (Unanswered) e.getCause();
    } catch (TimeoutException e) {
      throw new Unanswered(node, "it was silent for " + REPLY_SECONDS + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + node);
    } finally {
      waiting.remove(id);
    }
  }

  InputStream query(Member node, byte[] request) {
    return transport.query(node, request);
  }

  @Override
  public void received(Member from, byte[] message) {
    try {
      if (Messages.decode(message) instanceof ControlMessage.Answer(long id, Reply reply)) {
        Waiting call = waiting.get(id);
        if (call != null) {
          call.reply().complete(reply);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void disconnected(Member peer, String reason) {
    for (Waiting call : waiting.values()) {
      if (call.node().equals(peer)) {
        call.reply().completeExceptionally(new Unanswered(peer, reason));
      }
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
