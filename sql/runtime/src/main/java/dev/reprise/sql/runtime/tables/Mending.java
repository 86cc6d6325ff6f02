package dev.reprise.sql.runtime.tables;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link JsonMender} knows beside the value.
 *
 * @param ignoring whether parts of the value that don't fit become null
 * @param schema Kafka Connect's schema of the value, which is empty if the message has none
 */
public record Mending(boolean ignoring, Map<?, ?> schema) {
  Mending describedBy(@Nullable Object other) {
    return new Mending(ignoring, other instanceof Map<?, ?> given ? given : Map.of());
  }

  Mending ofField(String name) {
    if (schema.get("fields") instanceof List<?> fields) {
      for (Object field : fields) {
        if (field instanceof Map<?, ?> it && name.equals(it.get("field"))) {
          return describedBy(it);
        }
      }
    }
    return describedBy(null);
  }
}
