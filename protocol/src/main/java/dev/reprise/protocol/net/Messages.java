package dev.reprise.protocol.net;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.reprise.connect.sink.PublishingErrand;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.runtime.Report;
import dev.reprise.store.Json;
import java.io.IOException;
import java.util.List;

/**
 * The control plane's messages on the wire: JSON, in which a variant is {@code {"Name":{...}}}.
 *
 * <p>Two releases exchange them during a rolling upgrade, so the names of variants, components and
 * constants that have been released are fixed, as {@code WireNamesTest} checks. To rename one in
 * Java, keep its old name with {@code @JsonTypeName} or {@code @JsonProperty}.
 */
public final class Messages {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  private interface Named {}

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.SIMPLE_NAME,
      include = JsonTypeInfo.As.WRAPPER_OBJECT,
      defaultImpl = Request.Unrecognised.class)
  private interface NamedRequest {}

  private static final ObjectMapper MAPPER = Json.MAPPER.copy();

  static {
    for (Class<?> sealed :
        List.of(
            ControlMessage.class,
            Request.class,
            Reply.class,
            Report.class,
            PublishingErrand.class)) {
      MAPPER.addMixIn(sealed, sealed == Request.class ? NamedRequest.class : Named.class);
      registerVariants(sealed);
    }
  }

  private Messages() {}

  public static byte[] encode(ControlMessage message) {
    try {
      return MAPPER.writeValueAsBytes(message);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(message.getClass() + " can't be written as JSON", e);
    }
  }

  public static ControlMessage decode(byte[] bytes) throws IOException {
    ControlMessage message = MAPPER.readValue(bytes, ControlMessage.class);
    if (message == null) {
      throw new IOException("a message is null");
    }
    return message;
  }

  private static void registerVariants(Class<?> type) {
    if (type.isSealed()) {
      List.of(type.getPermittedSubclasses()).forEach(Messages::registerVariants);
    } else {
      MAPPER.registerSubtypes(type);
    }
  }
}
