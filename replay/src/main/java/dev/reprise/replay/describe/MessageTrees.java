package dev.reprise.replay.describe;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.MessageLines;
import dev.reprise.store.Json;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A broker's message, which logs and staged output hold as a line of {@link MessageLines}. */
public final class MessageTrees {
  private MessageTrees() {}

  /** Null if the line is no message. Bytes that are not text appear as Base64. */
  static @Nullable JsonNode of(String line) {
    return of(line, bytes -> part(bytes, MessageTrees::isReadable));
  }

  /** The same as approved files have it, where text with a tab or a line end is Base64 too. */
  static @Nullable JsonNode forApproval(String line) {
    return of(line, bytes -> part(bytes, MessageTrees::isText));
  }

  /** Any line as a tree, in which a message's text is read even if it has control characters. */
  public static JsonNode decoded(String line) {
    JsonNode message =
        of(line, bytes -> bytes == null ? Json.MAPPER.nullNode() : Trees.of(Bytes.of(bytes)));
    return message == null ? Trees.of(line) : message;
  }

  /** A line for people to read: a message as an object, and any other as it is. */
  public static String shown(String line) {
    JsonNode message = of(line);
    return message == null ? line : Trees.print(message);
  }

  public static boolean isMessage(String line) {
    return read(line) != null;
  }

  /** A message's key, headers and value as text, or any other line as it is. */
  public static String text(String line) {
    MessageLines.Reader reader = read(line);
    if (reader == null) {
      return line;
    }
    Message message = reader.message();
    return Stream.concat(
            Stream.of(message.key(), message.value()),
            message.headers().stream().map(Message.Header::value))
        .map(it -> it == null ? "" : new String(it, UTF_8))
        .collect(joining("\n"));
  }

  private static @Nullable JsonNode of(String line, Function<byte @Nullable [], JsonNode> part) {
    MessageLines.Reader reader = read(line);
    if (reader == null) {
      return null;
    }
    Message message = reader.message();
    ObjectNode tree = Json.MAPPER.createObjectNode();
    if (reader.offset() != MessageLines.NO_OFFSET) {
      tree.put("offset", reader.offset());
    }
    if (message.timestamp() != Message.NO_TIMESTAMP) {
      tree.put("timestamp", message.timestamp());
    }
    if (message.key() != null) {
      tree.set("key", part.apply(message.key()));
    }
    message
        .headers()
        .forEach(it ->
            tree.withArrayProperty("headers").addObject().set(it.name(), part.apply(it.value())));
    return tree.set("value", part.apply(message.value()));
  }

  private static JsonNode part(byte @Nullable [] bytes, Predicate<byte[]> isShownAsText) {
    if (bytes == null) {
      return Json.MAPPER.nullNode();
    }
    return isShownAsText.test(bytes)
        ? Trees.of(Bytes.of(bytes))
        : Json.MAPPER.createObjectNode().put("base64", bytes);
  }

  /** The message with its key, headers and value changed, or null if the line is no message. */
  public static @Nullable Bytes rewrite(
      String line, UnaryOperator<Bytes> ofKeyOrHeader, UnaryOperator<Bytes> change) {
    MessageLines.Reader reader = read(line);
    if (reader == null) {
      return null;
    }
    Message was = reader.message();
    var headers =
        was.headers().stream()
            .map(it -> new Message.Header(it.name(), rewrite(it.value(), ofKeyOrHeader)))
            .toList();
    var out = new ByteWriter();
    MessageLines.write(
        reader.offset(),
        new Message(
            rewrite(was.key(), ofKeyOrHeader),
            rewrite(was.value(), change),
            headers,
            was.timestamp()),
        out);
    return Bytes.of(out);
  }

  private static byte @Nullable [] rewrite(byte @Nullable [] bytes, UnaryOperator<Bytes> change) {
    if (bytes != null && !isText(bytes)) {
      throw new IllegalArgumentException(
          "the test has a source's binary input, where nothing can be replaced; keep it without"
              + " pseudonyms, or from a bundle that starts after the source");
    }
    return bytes == null ? null : change.apply(Bytes.of(bytes)).toArray();
  }

  /** Whether it is text whose only control characters are tabs and line ends. */
  private static boolean isReadable(byte[] bytes) {
    return isText(new String(bytes, ISO_8859_1).replaceAll("[\t\r\n]", " ").getBytes(ISO_8859_1));
  }

  private static boolean isText(byte[] bytes) {
    return MessageLines.isText(bytes, 0, bytes.length);
  }

  private static MessageLines.@Nullable Reader read(String line) {
    byte[] bytes = line.getBytes(UTF_8);
    if (bytes.length == 0 || !MessageLines.isMessage(bytes, 0)) {
      return null;
    }
    try {
      MessageLines.Reader reader = new MessageLines.Reader().read(new ByteReader(bytes));
      // A field is checked only when it is asked for.
      var _ = reader.message();
      var _ = reader.offset();
      return reader;
    } catch (BadLine notAMessage) {
      return null;
    }
  }
}
