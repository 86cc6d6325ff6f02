package dev.reprise.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.store.Abort;
import dev.reprise.store.Checked;
import dev.reprise.store.Pace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Moves large objects between native memory and a server over plain HTTP, each on a connection of
 * its own, and fails as the SDK would.
 *
 * <p>A write that fails may still reach the server after its buffers have been reused, so this is
 * safe only with a server that checks the body against the signed checksum.
 */
final class PlainHttp {
  static final boolean AVAILABLE =
      (System.getProperty("os.name") + System.getProperty("os.arch"))
          .matches("Linux(amd64|aarch64)");

  private static final Pattern STATUS = Pattern.compile("HTTP/1\\.[01] (\\d{3})");
  private static final Pattern LENGTH = Pattern.compile("(?i)\ncontent-length: (\\d{1,18})\r");
  private static final Pattern RANGE =
      Pattern.compile("(?i)\ncontent-range: bytes 0-\\d+/(\\d{1,18})\r");
  private static final Pattern ETAG = Pattern.compile("(?i)\netag: (\\S+)\r");
  private static final String END_OF_HEAD = "\r\n\r\n";
  private static final int PARTIAL_CONTENT = 206;
  private static final int MOST_REPLY_BYTES = 16 << 10;

  private final URI endpoint;
  private final String bucket;
  private final Region region;
  private final AwsCredentialsProvider credentials;
  private final ServerGate gate;
  private final Duration patience;

  PlainHttp(
      URI endpoint,
      String bucket,
      Region region,
      AwsCredentialsProvider credentials,
      ServerGate gate,
      Duration patience) {
    this.gate = gate;
    this.endpoint = endpoint;
    this.bucket = bucket;
    this.region = region;
    this.credentials = credentials;
    this.patience = patience;
  }

  /** {@code crc32c} is in Base64. Returns the ETag, if the reply has one. */
  @Nullable String put(
      String key, Map<String, List<String>> query, String crc32c, ByteBuffer... content) {
    return gate.<@Nullable String>pass(() -> putNow(key, query, crc32c, content));
  }

  private @Nullable String putNow(
      String key, Map<String, List<String>> query, String crc32c, ByteBuffer... content) {
    String length = Long.toString(Checked.length(content));
    ByteBuffer head =
        head(
            request(SdkHttpMethod.PUT, key)
                .rawQueryParameters(query)
                .putHeader("Content-Length", length)
                .putHeader("x-amz-checksum-crc32c", crc32c));
    try (var arena = Arena.ofConfined();
        var socket = new SplicingSocket(arena)) {
      connect(socket);
      try (var _ = Abort.by(socket::hangUp)) {
        return send(socket, head, content);
      }
    } catch (IOException e) {
      throw SdkClientException.create(e.getMessage(), e);
    }
  }

  private static @Nullable String send(SplicingSocket socket, ByteBuffer head, ByteBuffer[] content)
      throws IOException {
    try {
      socket.send(head);
      Pace.send(socket::send, content);
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException e) {
      // A server that refuses a write says why and hangs up, without waiting for the body.
      refuseUnlessOk(reply(socket));
      throw e;
    }
    String reply = reply(socket);
    refuseUnlessOk(reply);
    Matcher tag = ETAG.matcher(reply);
    return tag.find() ? tag.group(1) : null;
  }

  /**
   * Reads the start of an object into a native buffer, whose position stays.
   *
   * @return the count, or -1 for any reply but the plainest success, which is the SDK's to handle
   */
  int get(String key, ByteBuffer into) {
    String range = "bytes=0-" + (into.remaining() - 1);
    ByteBuffer head = head(request(SdkHttpMethod.GET, key).putHeader("Range", range));
    try (var arena = Arena.ofConfined();
        var socket = new SplicingSocket(arena)) {
      connect(socket);
      socket.send(head);
      String reply = receiveUntil(socket, text -> text.indexOf(END_OF_HEAD) >= 0);
      int body = reply.indexOf(END_OF_HEAD) + END_OF_HEAD.length();
      Matcher length = LENGTH.matcher(reply).region(0, Math.min(body, reply.length()));
      Matcher part = RANGE.matcher(reply).region(0, length.regionEnd());
      if (status(reply) != PARTIAL_CONTENT || !length.find() || !part.find()) {
        return -1;
      }
      long count = Math.min(into.remaining(), Long.parseLong(part.group(1)));
      if (Long.parseLong(length.group(1)) != count || reply.length() - body > count) {
        return -1;
      }
      ByteBuffer rest = into.slice(into.position(), (int) count);
      socket.fill(rest.put(reply.substring(body).getBytes(ISO_8859_1)));
      return (int) count;
    } catch (SocketTimeoutException e) {
      throw SdkClientException.create(e.getMessage(), e);
    } catch (IOException _) {
      return -1;
    }
  }

  private int port() {
    return endpoint.getPort() < 0 ? 80 : endpoint.getPort();
  }

  private void connect(SplicingSocket socket) throws IOException {
    socket.connect(InetAddress.getAllByName(endpoint.getHost()), port(), patience);
  }

  private SdkHttpRequest.Builder request(SdkHttpMethod method, String key) {
    String path = bucket + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    return SdkHttpRequest.builder()
        .method(method)
        .protocol("https") // For "http" the signer insists on a SHA-256 of the body.
        .host(endpoint.getHost())
        .port(port())
        .encodedPath(endpoint.getRawPath().replaceFirst("/?$", "/") + path);
  }

  private ByteBuffer head(SdkHttpRequest.Builder unsigned) {
    SdkHttpRequest request = sign(unsigned.build());
    var head =
        new StringBuilder(
            request.method()
                + " "
                + request.encodedPath()
                + request.encodedQueryParameters().map(query -> "?" + query).orElse("")
                + " HTTP/1.1\r\n");
    request.forEachHeader((name, values) -> head.append(name + ": " + values.getFirst() + "\r\n"));
    return ISO_8859_1.encode(head + "Connection: close" + END_OF_HEAD);
  }

  private SdkHttpRequest sign(SdkHttpRequest unsigned) {
    return AwsV4HttpSigner.create()
        .sign(r ->
            r.identity(credentials.resolveCredentials())
                .request(unsigned)
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, region.id())
                .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
        .request();
  }

  /** Reads until the reply shows success or a whole error, or ends. */
  private static String reply(SplicingSocket socket) throws IOException {
    return receiveUntil(
        socket,
        text ->
            (status(text) == 200 && text.indexOf(END_OF_HEAD) >= 0)
                || text.indexOf("</Error>") >= 0);
  }

  private static String receiveUntil(SplicingSocket socket, Predicate<StringBuilder> enough)
      throws IOException {
    var reply = new StringBuilder();
    while (!enough.test(reply)) {
      byte[] more = socket.receive();
      if (more.length == 0 || reply.length() > MOST_REPLY_BYTES) {
        break;
      }
      reply.append(new String(more, ISO_8859_1));
    }
    return reply.toString();
  }

  private static void refuseUnlessOk(String reply) throws IOException {
    int status = status(reply);
    if (status == 0) {
      throw new IOException("the server hung up without an HTTP reply");
    }
    if (status != 200) {
      String code = element(reply, "Code");
      String message = code + " " + element(reply, "Message");
      throw S3Exception.builder()
          .statusCode(status)
          .awsErrorDetails(AwsErrorDetails.builder().errorCode(code).errorMessage(message).build())
          .build();
    }
  }

  private static String element(String reply, String name) {
    Matcher found = Pattern.compile("<" + name + ">([^<]*)<").matcher(reply);
    return found.find() ? found.group(1) : "";
  }

  private static int status(CharSequence reply) {
    Matcher line = STATUS.matcher(reply);
    return line.lookingAt() ? Integer.parseInt(line.group(1)) : 0;
  }
}
