package dev.reprise.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection's one request, and its answer. */
final class WebExchange {
  /** Pages hold production's text, so nothing in them may run, or load from elsewhere. */
  private static final String POLICY =
      "default-src 'none'; style-src 'self'; form-action 'self'; frame-ancestors 'none'";

  private static final long PROBE_MILLIS = 1_000;

  final HttpRequest request;
  final HttpHeaders answered = new DefaultHttpHeaders();
  private final Channel channel;
  private @Nullable OutputStream body;
  private volatile boolean headSent;

  WebExchange(Channel channel, HttpRequest request) {
    this.channel = channel;
    this.request = request;
  }

  List<String> header(String name) {
    return request.headers().getAll(name);
  }

  /** Gives the whole answer, and does not block. */
  void say(int status, String text) {
    sendHead(new Site.Head(status, "text/plain; charset=utf-8", null));
    end(text + "\n");
  }

  /** Writing to the body blocks while the caller is behind. */
  OutputStream begin(Site.Head head) {
    sendHead(head);
    body = new BufferedOutputStream(new Body(), 1 << 16);
    return body;
  }

  boolean hasBegun() {
    return body != null;
  }

  /** Says that the body is whole. */
  void finish() throws IOException {
    if (body != null) {
      body.flush();
    }
    end("");
  }

  /** Drops the connection, so that a short body never looks whole. */
  void drop() {
    var _ = channel.close();
  }

  void onClose(Runnable action) {
    var _ = channel.closeFuture().addListener(_ -> action.run());
  }

  /**
   * For a caller that has stopped sending, which may have gone or be waiting. Only a write tells
   * which, and HTTP/1.1 allows interim answers.
   */
  void probe() {
    Runnable ask =
        () -> {
          if (!headSent && channel.isOpen()) {
            var interim =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.PROCESSING);
            var _ =
                channel.writeAndFlush(interim).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            probe();
          }
        };
    if (request.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
      var _ = channel.eventLoop().schedule(ask, PROBE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendHead(Site.Head head) {
    headSent = true;
    answered
        .set("Content-Type", head.contentType())
        .set("Content-Security-Policy", POLICY)
        .set("X-Content-Type-Options", "nosniff")
        .set("Referrer-Policy", "no-referrer")
        .set("Cache-Control", "no-store")
        .set("Connection", "close");
    if (head.download() != null) {
      String name = head.download().replaceAll("[^A-Za-z0-9._-]", "_");
      answered.set("Content-Disposition", "attachment; filename=\"" + name + "\"");
    }
    var status = HttpResponseStatus.valueOf(head.status());
    var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, answered);
    HttpUtil.setTransferEncodingChunked(
        response, request.protocolVersion().equals(HttpVersion.HTTP_1_1));
    var _ = channel.write(response);
  }

  private void end(String last) {
    var _ =
        channel
            .writeAndFlush(new DefaultLastHttpContent(Unpooled.copiedBuffer(last, UTF_8)))
            .addListener(ChannelFutureListener.CLOSE);
  }

  private final class Body extends OutputStream {
    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      var chunk = new DefaultHttpContent(Unpooled.copiedBuffer(bytes, from, length));
      var sent = channel.writeAndFlush(chunk);
      try {
        if (!sent.await().isSuccess()) {
          throw new IOException("the caller has gone", sent.cause());
        }
      } catch (InterruptedException e) {
        throw new IOException("the server is closing", e);
      }
    }
  }
}
