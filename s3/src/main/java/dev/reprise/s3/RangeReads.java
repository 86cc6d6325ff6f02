package dev.reprise.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Reads further ranges of an object with the request that the SDK made for the first. Most of a
 * small read's CPU goes on addressing and signing it, and a signature need not cover the range. Any
 * reply but the plainest success is left to the SDK. Thread-safe.
 */
final class RangeReads {
  /** Servers take a signature for five minutes or more. */
  static final long REUSED_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final int MOST_REQUESTS = 10_000;
  private static final int READ_BYTES = 128 << 10;
  private static final ScopedValue<Call> CALL = ScopedValue.newInstance();

  private record Signed(ReadConnections server, String head, long nanos) {}

  private static final class Call {
    final String range;
    @Nullable SdkHttpRequest signed;

    Call(String range) {
      this.range = range;
    }
  }

  /** A proxy or a client certificate needs the SDK's own client. */
  private final boolean direct = TlsUploads.mayConnectDirectly();

  private final ServerGate gate;
  private final Duration patience;
  private final ScheduledExecutorService timer;
  private final Map<ReadConnections.Server, ReadConnections> servers = new ConcurrentHashMap<>();
  private final LongSupplier nanoTime;
  private final Map<String, Signed> requests = new ConcurrentHashMap<>();
  private volatile long sweptNanos;

  RangeReads(
      ServerGate gate, Duration patience, ScheduledExecutorService timer, LongSupplier nanoTime) {
    this.gate = gate;
    this.patience = patience;
    this.timer = timer;
    this.nanoTime = nanoTime;
    sweptNanos = nanoTime.getAsLong();
  }

  /** The SDK must send through this, which adds the range once a request has been signed. */
  static SdkHttpClient addingRanges(SdkHttpClient http) {
    return new SdkHttpClient() {
      @Override
      public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        // For a directory bucket, the SDK may first ask for a session.
        if (!CALL.isBound() || request.httpRequest().rawQueryParameters().containsKey("session")) {
          return http.prepareRequest(request);
        }
        Call call = CALL.get();
        call.signed = request.httpRequest();
        return http.prepareRequest(
            HttpExecuteRequest.builder()
                .request(request.httpRequest().toBuilder().putHeader("Range", call.range).build())
                .build());
      }

      @Override
      public String clientName() {
        return http.clientName();
      }

      @Override
      public void close() {}
    };
  }

  /**
   * Returns the count of bytes. The buffer's position stays.
   *
   * @param sdk asks for the whole object, and gives the reply to {@link #fill}
   */
  int read(String name, long offset, ByteBuffer into, Supplier<Integer> sdk) {
    String range = "bytes=" + offset + "-" + (offset + Math.max(into.remaining(), 1) - 1);
    long now = nanoTime.getAsLong();
    Signed known = requests.get(name);
    if (known != null && gate.isOpen() && into.hasArray() && now - known.nanos < REUSED_NANOS) {
      int count = readAgain(known, range, offset, into);
      if (count >= 0) {
        return count;
      }
      requests.remove(name, known);
    }
    var call = new Call(range);
    int count = ScopedValue.where(CALL, call).call(sdk::get);
    if (now - sweptNanos > REUSED_NANOS) {
      sweptNanos = now;
      requests.values().removeIf(it -> now - it.nanos >= REUSED_NANOS);
    }
    if (direct && call.signed != null && requests.size() < MOST_REQUESTS) {
      requests.put(name, keep(call.signed, now));
    }
    return count;
  }

  private Signed keep(SdkHttpRequest request, long now) {
    var server =
        new ReadConnections.Server(
            request.host(), request.port(), request.protocol().equals("https"));
    var head = new StringBuilder("GET " + request.encodedPath());
    request.encodedQueryParameters().ifPresent(query -> head.append('?').append(query));
    head.append(" HTTP/1.1\r\n");
    request.forEachHeader(
        (name, values) -> values.forEach(value -> head.append(name + ": " + value + "\r\n")));
    return new Signed(
        servers.computeIfAbsent(server, _ -> new ReadConnections(server, patience, timer)),
        head.toString(),
        now);
  }

  private static int readAgain(Signed signed, String range, long offset, ByteBuffer into) {
    byte[] request = (signed.head + "Range: " + range + "\r\n\r\n").getBytes(ISO_8859_1);
    try {
      return signed.server.read(
          request, offset, into.array(), into.arrayOffset() + into.position(), into.remaining());
    } catch (IOException _) {
      return -1; // The SDK tries again, and says what is wrong.
    }
  }

  /** Returns the count of bytes. The buffer's position stays. */
  static int fill(ByteBuffer buffer, long offset, @Nullable String contentRange, InputStream body)
      throws IOException {
    if (offset > 0 && !String.valueOf(contentRange).startsWith("bytes " + offset + "-")) {
      throw new IOException("the server ignored the range that was asked for");
    }
    ByteBuffer into = buffer.slice();
    if (into.hasArray()) {
      return body.readNBytes(into.array(), into.arrayOffset(), into.remaining());
    }
    byte[] piece = new byte[Math.min(into.remaining(), READ_BYTES)];
    while (into.hasRemaining()) {
      int count = body.read(piece, 0, Math.min(piece.length, into.remaining()));
      if (count < 0) {
        break;
      }
      into.put(piece, 0, count);
    }
    return into.position();
  }
}
