package dev.reprise.effects;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Outcome;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.JsonLines;
import dev.reprise.store.Json;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a recorded answer has all the fields of a lookup's type. Production wrote each that
 * its own type had, even if null, so nobody knows what the service would have said for another.
 */
final class AnswerFields {
  private AnswerFields() {}

  /** The first field that it lacks, or null. It runs none of the pipeline's code. */
  static @Nullable String missing(Shape type, Answer answer) {
    if (answer.outcome() != Outcome.ANSWERED || answer.body().length() == 0) {
      return null;
    }
    try {
      return missing(type, Json.MAPPER.readTree(answer.body().toArray()));
    } catch (IOException pastJacksonsLimits) {
      return null;
    }
  }

  private static @Nullable String missing(Shape type, JsonNode value) {
    return switch (type.kind()) {
      case NULLABLE -> missing(type.element(), value);
      case LIST, SET -> first(value.valueStream().map(it -> missing(type.element(), it)));
      case MAP ->
          first(
              value
                  .valueStream()
                  .map(it -> missing(type.element(), value.isArray() ? it.path("value") : it)));
      case SEALED ->
          first(
              type.members().stream()
                  .filter(it -> it.jsonName().equals(value.path(JsonLines.CASE_FIELD).asText()))
                  .map(it -> missing(it.shape(), value)));
      case RECORD ->
          value.isObject() ? first(type.members().stream().map(it -> missing(it, value))) : null;
      default -> null;
    };
  }

  /** Release 0.2.0 spelt some names in other ways. */
  private static @Nullable String missing(Shape.Member field, JsonNode object) {
    JsonNode value = object.get(field.jsonName());
    for (var other : object.properties()) {
      if (value == null
          && other.getKey().replace("_", "").equalsIgnoreCase(field.name().replace("_", ""))) {
        value = other.getValue();
      }
    }
    return value == null ? field.jsonName() : missing(field.shape(), value);
  }

  private static @Nullable String first(Stream<@Nullable String> names) {
    return names.filter(Objects::nonNull).findFirst().orElse(null);
  }
}
