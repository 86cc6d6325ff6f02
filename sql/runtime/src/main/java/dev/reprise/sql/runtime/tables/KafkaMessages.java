package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Envelope;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.sql.runtime.functions.Micros;
import dev.reprise.sql.runtime.functions.StringFunctions;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and writes what a message has beside its value. */
public final class KafkaMessages {
  /** The header that Kafka's input adds, if it is asked to. */
  public static final String PLACE = "reprise-place";

  private KafkaMessages() {}

  /** A message that was recorded without that header has no place. */
  public static @Nullable String partOf(@Nullable String place, int index) {
    return place == null ? null : StringFunctions.splitIndex(place, " ", index);
  }

  public static <K> @Nullable K key(Message message, Format.Custom<K> codec) {
    byte[] bytes = message.key();
    try {
      return bytes == null ? null : codec.decode(bytes);
    } catch (Exception e) {
      throw new IllegalArgumentException("the message's key can't be read: " + e.getMessage(), e);
    }
  }

  public static <K> void setKey(Envelope envelope, K key, Format.Custom<K> codec) {
    try {
      envelope.key(codec.encode(key));
    } catch (Exception e) {
      throw new IllegalArgumentException(
          "the message's key can't be written: " + e.getMessage(), e);
    }
  }

  /** Of headers with one name, the last counts. */
  public static Map<String, byte @Nullable []> headers(Message message) {
    Map<String, byte @Nullable []> headers = new LinkedHashMap<>();
    for (Message.Header header : message.headers()) {
      headers.put(header.name(), header.value());
    }
    headers.remove(PLACE);
    return headers;
  }

  public static void setHeaders(
      Envelope envelope, @Nullable Map<String, byte @Nullable []> headers) {
    if (headers != null) {
      headers.forEach(envelope::header);
    }
  }

  public static void setTimestamp(Envelope envelope, @Nullable Long micros) {
    envelope.timestamp(micros == null ? Message.NO_TIMESTAMP : Micros.toMillis(micros));
  }

  /** A partition column's text. A file's record has its folders' values as headers. */
  public static @Nullable String headerText(Map<String, byte @Nullable []> headers, String name) {
    byte[] value = headers.get(name);
    if (value == null && !headers.containsKey(name)) {
      throw new IllegalArgumentException(
          "this row's file is in no folder %s=VALUE, and its path names %s. Spell the column as the folders do, or leave the file out with ?files=PATTERN"
              .formatted(name, headers.keySet()));
    }
    return value == null ? null : new String(value, UTF_8);
  }
}
