package dev.reprise.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.Message;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.RepairedState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorts a repair's corrections into the last values to write, and those that are the user's. */
final class CorrectionSorter {
  interface Places extends MergedKeys.Hasher {
    /** Null if neither the code, the place nor the user has said. */
    @Nullable KeyMeaning meaning(String output) throws IOException;

    boolean hasOtherWriters(String output) throws IOException;
  }

  interface Taker {
    /**
     * {@code id} is that of the published line which it corrects, of the event that it comes from,
     * or else its own.
     */
    void take(String output, String id, Message message) throws IOException;
  }

  private final Places places;
  private final Taker taker;
  private final MergedKeys merged;
  private final LastValues.Count count =
      new LastValues.Count(
          new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>());

  private CorrectionSorter(Path folder, Places places, Taker taker) {
    this.merged = new MergedKeys(folder, places);
    this.places = places;
    this.taker = taker;
  }

  static LastValues.Count sort(Path folder, Places places, Taker taker) throws IOException {
    var sorter = new CorrectionSorter(folder, places, taker);
    try (var all =
        Json.MAPPER
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(folder.resolve(RepairedState.CORRECTIONS).toFile())) {
      while (all.hasNextValue()) {
        JsonNode next = all.nextValue();
        sorter.add(next.path("output").asText(), next);
      }
    }
    return sorter.count;
  }

  private void add(String output, JsonNode correction) throws IOException {
    KeyMeaning meaning =
        !correction.has("key") || correction.has("appended")
            ? KeyMeaning.APPEND
            : places.meaning(output);
    boolean isLast =
        correction.path("action").asText().equals("add") && !correction.has("superseded");
    if (meaning == KeyMeaning.APPEND) {
      count.left().merge(output, 1L, Long::sum);
    } else if (correction.has("lastValueUnknown")
        || (undoesARow(correction) && places.hasOtherWriters(output))) {
      count.unknown().merge(output, 1L, Long::sum);
    } else if (isLast && merged.of(output).contains(correction.path("key").asText())) {
      count
          .merged()
          .computeIfAbsent(output, _ -> new ArrayList<>())
          .add(correction.path("key").asText());
    } else if (isLast && (meaning == KeyMeaning.REPLACE || isNew(correction))) {
      count.keys().merge(output, 1L, Long::sum);
      String own = correction.path("id").asText().replaceFirst("c$", "");
      taker.take(
          output,
          correction.path("replaces").asText(correction.path("event").asText(own)),
          message(correction));
    } else if (isLast && !correction.has("unchanged")) {
      throw LastValues.refusal(
          output,
          "a key would need an earlier message again, or a tombstone, and nothing says that a message there replaces the earlier ones of its key. If it does, add --keys %s=replace. If each is an event of its own, add --keys %1$s=append"
              .formatted(output));
    } else if (meaning == null) {
      count.leftIfEvents().merge(output, 1L, Long::sum);
    }
  }

  /** Whether the fix writes this line and production did not, so that it repeats nothing. */
  private static boolean isNew(JsonNode added) {
    return !added.path("id").asText().endsWith("c");
  }

  /** Release 0.5.0 did not mark such a deletion. */
  private static boolean undoesARow(JsonNode correction) {
    return correction.has("undoes")
        || (correction.path("line").isNull() && !isNew(correction) && !correction.has("replaces"));
  }

  private static Message message(JsonNode correction) throws IOException {
    List<Message.Header> headers = new ArrayList<>();
    for (JsonNode header : correction.path("headers")) {
      headers.add(new Message.Header(header.path("name").asText(), bytes(header.path("value"))));
    }
    return new Message(
        bytes(correction.path("key")),
        bytes(correction.path("line")),
        headers,
        correction.path("timestamp").asLong(Message.NO_TIMESTAMP));
  }

  private static byte @Nullable [] bytes(JsonNode value) throws IOException {
    return value.isTextual() ? value.asText().getBytes(UTF_8) : value.path("base64").binaryValue();
  }
}
