package dev.reprise.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.store.Checked;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
 * Sends signed PUTs over plain HTTP, each on a connection of its own, and fails as the SDK would.
 *
 * <p>A try that fails may still reach the server after its buffers have been reused, so this is
 * safe only with a server that checks the body against the signed checksum.
 */
final class ZeroCopyPut {
  static final boolean AVAILABLE =
      (System.getProperty("os.name") + System.getProperty("os.arch"))
          .matches("Linux(amd64|aarch64)");

  private static final Pattern STATUS = Pattern.compile("HTTP/1\\.[01] (\\d{3})");
  private static final int MOST_REPLY_BYTES = 16 << 10;

  private final URI endpoint;
  private final String bucket;
  private final Region region;
  private final AwsCredentialsProvider credentials;
  private final Duration patience;

  ZeroCopyPut(
      URI endpoint,
      String bucket,
      Region region,
      AwsCredentialsProvider credentials,
      Duration patience) {
    this.endpoint = endpoint;
    this.bucket = bucket;
    this.region = region;
    this.credentials = credentials;
    this.patience = patience;
  }

  /** {@code crc32c} is in Base64. */
  void send(String key, String crc32c, ByteBuffer... content) {
    int port = endpoint.getPort() < 0 ? 80 : endpoint.getPort();
    SdkHttpRequest request = sign(key, port, crc32c, Checked.length(content));
    var head = new StringBuilder("PUT " + request.encodedPath() + " HTTP/1.1\r\n");
    request.forEachHeader((name, values) -> head.append(name + ": " + values.getFirst() + "\r\n"));
    try (var socket = new SplicingSocket()) {
      socket.connect(InetAddress.getAllByName(endpoint.getHost())[0], port, patience);
      try {
        socket.send(ISO_8859_1.encode(head + "Connection: close\r\n\r\n"));
        for (ByteBuffer buffer : content) {
          socket.send(buffer);
        }
      } catch (SocketTimeoutException e) {
        throw e;
      } catch (IOException e) {
        // A server that refuses a write says why and hangs up, without waiting for the body.
        refuseUnlessOk(reply(socket));
        throw e;
      }
      refuseUnlessOk(reply(socket));
    } catch (IOException e) {
      throw SdkClientException.create(e.getMessage(), e);
    }
  }

  private SdkHttpRequest sign(String key, int port, String crc32c, long length) {
    String path = bucket + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key);
    SdkHttpRequest unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.PUT)
            .protocol("https") // For "http" the signer insists on a SHA-256 of the body.
            .host(endpoint.getHost())
            .port(port)
            .encodedPath(endpoint.getRawPath().replaceFirst("/?$", "/") + path)
            .putHeader("Content-Length", Long.toString(length))
            .putHeader("x-amz-checksum-crc32c", crc32c)
            .build();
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
    var reply = new StringBuilder();
    while (status(reply) != 200 && reply.indexOf("</Error>") < 0) {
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
