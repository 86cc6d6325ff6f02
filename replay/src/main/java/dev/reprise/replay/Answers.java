package dev.reprise.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Outcome;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.JsonLines;
import dev.reprise.store.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a person says that lookups would answer, for questions that production never asked. */
public final class Answers {
  /** Code that is replayed with these answers. */
  public record Supplied(Supplier<PipelineDefinition> code, Answers answers)
      implements Supplier<PipelineDefinition> {
    @Override
    public PipelineDefinition get() {
      return code.get();
    }
  }

  private final Map<List<Object>, Answer> known = new HashMap<>();

  /** Those of a file, or with null none. */
  public static Answers of(@Nullable Path file) throws IOException {
    return file == null ? new Answers() : new Answers().read(file);
  }

  public Supplier<PipelineDefinition> givenTo(Supplier<PipelineDefinition> code) {
    return new Supplied(code, this);
  }

  public void add(String lookup, Object question, @Nullable Object answer) {
    put(
        lookup,
        tree(json(question)),
        Outcome.ANSWERED,
        answer == null ? new byte[0] : json(answer));
  }

  public void addFailure(String lookup, Object question, String message) {
    put(lookup, tree(json(question)), Outcome.FAILED, message.getBytes(UTF_8));
  }

  /** Reads lines of JSON, each with a lookup, a question, and an answer or a failure. */
  public Answers read(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      if (line.isBlank()) {
        continue;
      }
      JsonNode entry = Json.parse(line.getBytes(UTF_8), JsonNode.class);
      if (!entry.path("lookup").isTextual()
          || !entry.has("question")
          || entry.has("answer") == entry.has("failure")) {
        throw new IllegalArgumentException(
            "each line of %s needs a lookup, a question, and an answer or a failure, unlike %s"
                .formatted(file, line));
      }
      boolean failed = entry.has("failure");
      JsonNode answer = entry.path("answer");
      String body =
          failed ? entry.get("failure").asText() : answer.isNull() ? "" : answer.toString();
      put(
          entry.get("lookup").asText(),
          entry.get("question"),
          failed ? Outcome.FAILED : Outcome.ANSWERED,
          body.getBytes(UTF_8));
    }
    return this;
  }

  private void put(String lookup, JsonNode question, Outcome outcome, byte[] body) {
    known.put(List.of(lookup, question), new Answer(outcome, Bytes.of(body), 0, 0));
  }

  public @Nullable Answer to(Question question) {
    return known.get(List.of(question.lookup(), tree(question.json().toArray())));
  }

  @SuppressWarnings("unchecked")
  private static byte[] json(Object value) {
    Class<?> type = value instanceof Enum<?> one ? one.getDeclaringClass() : value.getClass();
    var out = new ByteWriter();
    JsonLines.writer((Class<Object>) type).write(value, out);
    return out.toArray();
  }

  private static JsonNode tree(byte[] json) {
    try {
      return Json.parse(json, JsonNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
