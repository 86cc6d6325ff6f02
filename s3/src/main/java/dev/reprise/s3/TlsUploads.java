package dev.reprise.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.store.Abort;
import dev.reprise.store.Checked;
import dev.reprise.store.Pace;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentLengthStrategy;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.impl.io.ChunkedInputStream;
import org.apache.hc.core5.http.impl.io.ContentLengthInputStream;
import org.apache.hc.core5.http.impl.io.DefaultHttpResponseParser;
import org.apache.hc.core5.http.impl.io.IdentityInputStream;
import org.apache.hc.core5.http.impl.io.SessionInputBufferImpl;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Sends the SDK's large writes over a {@link TlsSocket}, for under half of the usual client's CPU.
 * The SDK still addresses, signs and retries them, and reads their replies.
 */
final class TlsUploads implements SdkHttpClient {
  /** The body of the thread's request, which the SDK itself would copy through the heap. */
  static final ScopedValue<ByteBuffer[]> BODY = ScopedValue.newInstance();

  /** Servers close idle connections, Amazon's after about five seconds. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MOST_REPLY_BYTES = 64 << 10;

  private record Idle(String server, TlsSocket socket, long since) {}

  private final SdkHttpClient usual;
  private final SslContextBuilder trust;
  private final Duration patience;

  // Guarded by this.
  private final List<Idle> idle = new ArrayList<>();
  private @Nullable SslContext tls;

  TlsUploads(SdkHttpClient usual, SslContextBuilder trust, Duration patience) {
    this.trust = trust;
    this.usual = usual;
    this.patience = patience;
  }

  /**
   * Trusts what the JVM does. It is {@code usual} alone if connections need a proxy or a client
   * certificate.
   */
  static SdkHttpClient over(SdkHttpClient usual, Duration patience) {
    return mayConnectDirectly() && PlainHttp.AVAILABLE
        ? new TlsUploads(usual, SslContextBuilder.forClient(), patience)
        : usual;
  }

  static boolean mayConnectDirectly() {
    return ProxyConfiguration.builder().build().host() == null
        && ProxyConfiguration.builder().scheme("https").build().host() == null
        && System.getProperty("javax.net.ssl.keyStore") == null;
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest call) {
    SdkHttpRequest request = call.httpRequest();
    long length = request.firstMatchingHeader("Content-Length").map(Long::parseLong).orElse(0L);
    if (request.method() != SdkHttpMethod.PUT
        || !request.protocol().equals("https")
        || !S3Writer.worthAConnection(length)
        || !BODY.isBound()
        || Checked.length(BODY.get()) != length) {
      return usual.prepareRequest(call);
    }
    ByteBuffer[] content = BODY.get();
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        return put(request, content);
      }

      // The socket gives up by itself once it makes no progress.
      @Override
      public void abort() {}
    };
  }

  private HttpExecuteResponse put(SdkHttpRequest request, ByteBuffer[] content) throws IOException {
    String server = request.host() + ":" + request.port();
    TlsSocket reused = take(server);
    TlsSocket socket =
        reused != null ? reused : new TlsSocket(tls(), request.host(), request.port());
    boolean reusable = false;
    Abort.Scope abortable = () -> {};
    try {
      if (reused == null) {
        socket.connect(patience);
      }
      abortable = Abort.by(socket::hangUp);
      try {
        socket.write(ISO_8859_1.encode(head(request)));
        Pace.send(socket::write, content);
      } catch (SocketTimeoutException e) {
        throw e;
      } catch (IOException e) {
        // A server that refuses a write says why and hangs up, without waiting for the body.
        HttpExecuteResponse refusal = reply(socket);
        if (refusal.httpResponse().isSuccessful()) {
          throw e;
        }
        return refusal;
      }
      HttpExecuteResponse reply = reply(socket);
      reusable =
          reply.httpResponse().isSuccessful()
              && reply.httpResponse().firstMatchingHeader("Content-Length").isPresent()
              && !reply.httpResponse().matchingHeaders("Connection").contains("close");
      return reply;
    } finally {
      abortable.close();
      if (reusable && !Abort.isWanted()) {
        give(server, socket);
      } else {
        socket.close();
      }
    }
  }

  private static String head(SdkHttpRequest request) {
    String query = request.encodedQueryParameters().map(text -> "?" + text).orElse("");
    var head = new StringBuilder("PUT " + request.encodedPath() + query + " HTTP/1.1\r\n");
    request.forEachHeader((name, values) -> {
      if (!name.toLowerCase(Locale.ROOT).equals("expect")) {
        values.forEach(value -> head.append(name + ": " + value + "\r\n"));
      }
    });
    return head + "\r\n";
  }

  private static HttpExecuteResponse reply(InputStream socket) throws IOException {
    var buffer = new SessionInputBufferImpl(4096);
    try {
      ClassicHttpResponse head = new DefaultHttpResponseParser().parse(buffer, socket);
      if (head == null) {
        throw new IOException("the server hung up without an HTTP reply");
      }
      long length = DefaultContentLengthStrategy.INSTANCE.determineLength(head);
      InputStream body =
          length >= 0
              ? new ContentLengthInputStream(buffer, socket, length)
              : length == ContentLengthStrategy.CHUNKED
                  ? new ChunkedInputStream(buffer, socket)
                  : new IdentityInputStream(buffer, socket);
      var reply = SdkHttpResponse.builder().statusCode(head.getCode());
      for (Header header : head.getHeaders()) {
        reply.appendHeader(header.getName(), header.getValue());
      }
      byte[] bytes = body.readNBytes(MOST_REPLY_BYTES);
      if (bytes.length == MOST_REPLY_BYTES) {
        throw new IOException("the server's reply to a write is too long");
      }
      return HttpExecuteResponse.builder()
          .response(reply.statusText(head.getReasonPhrase()).build())
          .responseBody(AbortableInputStream.create(new ByteArrayInputStream(bytes)))
          .build();
    } catch (HttpException e) {
      throw new IOException("the server's reply is not HTTP: " + e.getMessage(), e);
    }
  }

  /** Netty encrypts with BoringSSL, if that is on the class path. */
  private synchronized SslContext tls() throws IOException {
    if (tls == null) {
      tls = trust.endpointIdentificationAlgorithm("HTTPS").build();
    }
    return tls;
  }

  private synchronized @Nullable TlsSocket take(String server) throws IOException {
    while (!idle.isEmpty() && System.nanoTime() - idle.getFirst().since > IDLE_NANOS) {
      idle.removeFirst().socket.close();
    }
    for (int i = idle.size() - 1; i >= 0; i--) {
      if (idle.get(i).server.equals(server)) {
        return idle.remove(i).socket;
      }
    }
    return null;
  }

  private synchronized void give(String server, TlsSocket socket) {
    idle.add(new Idle(server, socket, System.nanoTime()));
  }

  @Override
  public String clientName() {
    return usual.clientName();
  }

  /** Stores share it for as long as the process lives. */
  @Override
  public void close() {}
}
