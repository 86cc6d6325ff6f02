package dev.reprise.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.replay.describe.MessageTrees;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the columns that may have been recorded in another form than the code asks for. Bytes are
 * recorded as Base64 and text as it is, unless production asked for the other, and a capture does
 * not have the file's types.
 */
final class Base64Columns {
  private record ColumnOfFile(String input, int partition, String path) {}

  /** Whether every value so far is the Base64 of some text. */
  private final Map<ColumnOfFile, Boolean> doubts = new LinkedHashMap<>();

  /** The paths are those that the code asks for as text or as bytes, and production did not. */
  void note(String input, List<String> asText, List<String> asBytes, LogEntry.Lines read)
      throws CannotVerify {
    for (String line : new String(read.lines().toArray(), UTF_8).lines().toList()) {
      JsonNode row = MessageTrees.decoded(line);
      for (String path : asBytes) {
        if (texts(row, path + ".").anyMatch(it -> !it.isEmpty())) {
          throw new CannotVerify(
              "this script asks for the column %s of %s as bytes, which production did not, and what it recorded may be text. Deploy it, and judge it on later captures"
                  .formatted(path, input));
        }
      }
      for (String path : asText) {
        var column = new ColumnOfFile(input, read.partition(), path);
        texts(row, path + ".")
            .filter(it -> !it.isEmpty())
            .forEach(it -> doubts.merge(column, encodesText(it), Boolean::logicalAnd));
      }
    }
  }

  void refuseAny() throws CannotVerify {
    for (var doubt : doubts.entrySet()) {
      if (doubt.getValue()) {
        throw new CannotVerify(
            "this script asks for the column %s of %s as text, which production did not, and what it recorded may be the Base64 of bytes. Deploy it, and judge it on later captures"
                .formatted(doubt.getKey().path, doubt.getKey().input));
      }
    }
  }

  /** A path has a dot after each field of a row, and nothing for a list or a map's values. */
  private static Stream<String> texts(JsonNode value, String path) {
    if (value.isTextual()) {
      return path.isEmpty() ? Stream.of(value.asText()) : Stream.empty();
    }
    List<String> names = value.propertyStream().map(Map.Entry::getKey).toList();
    List<String> fields = names.stream().filter(it -> path.startsWith(it + ".")).toList();
    if (!fields.isEmpty()) {
      return fields.stream().flatMap(it -> texts(value.path(it), path.substring(it.length() + 1)));
    }
    return path.equals("key.") && value.isObject()
        ? names.stream()
        : value.valueStream().flatMap(it -> texts(it, path));
  }

  private static boolean encodesText(String value) {
    try {
      String text = new String(Base64.getDecoder().decode(value), UTF_8);
      return Base64.getEncoder().encodeToString(text.getBytes(UTF_8)).equals(value);
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
