package dev.reprise.faults.rig;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URLDecoder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One HTTP request that {@link StoreProxy} has read in full. Its bytes go on as they came, so its
 * signature holds.
 */
public final class StoreRequest {
  private static final String END_OF_HEAD = "\r\n\r\n";
  private static final Pattern LENGTH = Pattern.compile("(?i)\r\ncontent-length: *(\\d+)");
  private static final Pattern EXPECT = Pattern.compile("(?i)\r\nexpect: *100-continue");
  private static final Pattern CONNECTION = Pattern.compile("(?i)\r\nconnection:[^\r]*");

  private final Socket client;
  private final InetSocketAddress server;
  private final String head;
  private final byte[] body;
  private boolean answered;

  StoreRequest(Socket client, InputStream in, InetSocketAddress server) throws IOException {
    this.client = client;
    this.server = server;
    head = readHead(in);
    if (EXPECT.matcher(head).find()) {
      client.getOutputStream().write(("HTTP/1.1 100 Continue" + END_OF_HEAD).getBytes(ISO_8859_1));
    }
    Matcher header = LENGTH.matcher(head);
    int length = header.find() ? Integer.parseInt(header.group(1)) : 0;
    body = in.readNBytes(length);
    if (body.length < length) {
      throw new EOFException();
    }
  }

  public InetAddress sender() {
    return client.getInetAddress();
  }

  public String method() {
    return head.substring(0, head.indexOf(' '));
  }

  /** The bucket, the object's name and the query. */
  public String target() {
    return URLDecoder.decode(head.split(" ", 3)[1], UTF_8);
  }

  public boolean bodyContains(String text) {
    return new String(body, ISO_8859_1).contains(text);
  }

  /** Does what a healthy network would. */
  public void pass() throws IOException {
    answer(forward());
  }

  /** Has the server carry out the request, and returns its reply. */
  public byte[] forward() throws IOException {
    try (var upstream = new Socket(server.getAddress(), server.getPort())) {
      upstream.setTcpNoDelay(true);
      // One write: a server that refuses a small request unread would reset the connection.
      OutputStream out = new BufferedOutputStream(upstream.getOutputStream(), 1 << 16);
      // With a connection for each request, the reply ends where the stream does.
      out.write(
          (withoutConnection(head) + "\r\nConnection: close" + END_OF_HEAD).getBytes(ISO_8859_1));
      out.write(body);
      out.flush();
      String reply = readReply(upstream);
      int start = reply.startsWith("HTTP/1.1 100") ? reply.indexOf(END_OF_HEAD) + 4 : 0;
      int end = reply.indexOf(END_OF_HEAD, start);
      if (end < 0) {
        throw new EOFException();
      }
      return (withoutConnection(reply.substring(start, end)) + reply.substring(end))
          .getBytes(ISO_8859_1);
    }
  }

  public void answer(byte[] reply) throws IOException {
    client.getOutputStream().write(reply);
    answered = true;
  }

  /** Answers with an S3 error, such as 503 and {@code SlowDown}. */
  public void refuse(int status, String code) throws IOException {
    String error =
        method().equals("HEAD")
            ? ""
            : "<Error><Code>%s</Code><Message>injected</Message></Error>".formatted(code);
    answer(
        "HTTP/1.1 %d %s\r\nContent-Type: application/xml\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(status, code, error.length(), error)
            .getBytes(ISO_8859_1));
  }

  boolean answered() {
    return answered;
  }

  private static String readReply(Socket upstream) throws IOException {
    var reply = new ByteArrayOutputStream();
    try {
      upstream.getInputStream().transferTo(reply);
    } catch (SocketException reset) {
      // MinIO resets the connection after it has refused a conditional write.
      if (reply.size() == 0) {
        throw reset;
      }
    }
    return reply.toString(ISO_8859_1);
  }

  private static String withoutConnection(String head) {
    return CONNECTION.matcher(head).replaceAll("");
  }

  private static String readHead(InputStream in) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf(END_OF_HEAD, head.length() - END_OF_HEAD.length()) < 0) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    return head.substring(0, head.length() - END_OF_HEAD.length());
  }
}
