package dev.reprise.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.net.URL;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.presigner.model.PresignedPutObjectRequest;

/**
 * Sends one signed PUT over plain HTTP, on a connection of its own, and fails as the SDK would.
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

  private ZeroCopyPut() {}

  static void send(PresignedPutObjectRequest request, Duration patience, ByteBuffer... content) {
    URL url = request.url();
    var head = new StringBuilder("PUT " + url.getFile() + " HTTP/1.1\r\nconnection: close\r\n");
    request
        .signedHeaders()
        .forEach((name, values) -> head.append(name + ": " + String.join(",", values) + "\r\n"));
    try (var socket = new SplicingSocket()) {
      int port = url.getPort() < 0 ? url.getDefaultPort() : url.getPort();
      socket.connect(InetAddress.getAllByName(url.getHost())[0], port, patience);
      try {
        socket.send(ISO_8859_1.encode(head + "\r\n"));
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
