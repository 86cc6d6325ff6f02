package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.connect.FileFormat.BadValue;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Decimals;
import dev.reprise.data.json.JsonOutput;
import dev.reprise.store.Json;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a source's typed rows as lines of JSON. Those describe themselves, so a log can be
 * searched and replayed with neither the connector nor its server.
 */
public final class RowLines {
  /** More than any number or time takes, with what its writer may overwrite. */
  private static final int SCALAR_BYTES = 64;

  private interface Printer {
    void print(Object value, ByteWriter out);

    default void printOrNull(@Nullable Object value, ByteWriter out) {
      if (value == null) {
        out.writeLowBytes('n' | 'u' << 8 | 'l' << 16 | 'l' << 24, 4);
      } else if (value instanceof BadValue bad) {
        write(bad, out);
      } else {
        print(value, out);
      }
    }
  }

  private final byte[][] names;
  private final Printer[] printers;

  /** {@code wanted} are the fields of the type that reads the lines, as far as they are known. */
  public RowLines(List<Field> fields, List<Field> wanted) {
    names = new byte[fields.size()][];
    printers =
        fields.stream()
            .map(it ->
                printer(
                    it.type(),
                    wanted.stream()
                        .filter(own -> own.name().equals(it.name()))
                        .findFirst()
                        .orElse(it)
                        .type()))
            .toArray(Printer[]::new);
    for (int i = 0; i < names.length; i++) {
      var name = new ByteWriter();
      if (i > 0) {
        name.writeByte(',');
      }
      JsonOutput.writeString(fields.get(i).name(), name);
      name.writeByte(':');
      names[i] = name.toArray();
    }
  }

  /** Writes an object, with no line feed. */
  public void write(List<?> values, ByteWriter out) {
    if (values.size() != names.length) {
      throw new IllegalStateException(
          "a row has %d values for %d fields".formatted(values.size(), names.length));
    }
    out.writeByte('{');
    for (int i = 0; i < names.length; i++) {
      out.write(names[i]);
      printers[i].printOrNull(values.get(i), out);
    }
    out.writeByte('}');
  }

  /** No reader of a scalar, a map or a row takes an array, and no list has both these items. */
  private static void write(BadValue bad, ByteWriter out) {
    out.write("[{\"bad\":".getBytes(UTF_8));
    JsonOutput.writeString(bad.why(), out);
    out.write("},[]]".getBytes(UTF_8));
  }

  private static Printer printer(RowSchema.Type type, RowSchema.Type wanted) {
    return switch (type.name()) {
      case BOOLEAN ->
          (it, out) -> out.size(JsonOutput.putBoolean((Boolean) it, room(out), out.size()));
      case INT -> (it, out) -> out.size(JsonOutput.putInt((Integer) it, room(out), out.size()));
      case LONG -> (it, out) -> out.size(JsonOutput.putLong((Long) it, room(out), out.size()));
      case FLOAT -> (it, out) -> out.size(JsonOutput.putFloat((Float) it, room(out), out.size()));
      case DOUBLE ->
          (it, out) -> out.size(JsonOutput.putDouble((Double) it, room(out), out.size()));
      case DECIMAL -> (it, out) -> decimal((BigDecimal) it, out);
      // A place that has no type for JSON keeps it as text.
      case STRING ->
          wanted.name() == RowSchema.TypeName.JSON
              ? RowLines::json
              : (it, out) -> JsonOutput.writeString((String) it, out);
      case BYTES, UUID, DATE, TIME -> (it, out) -> JsonOutput.writeString(text(it), out);
      case INSTANT -> (it, out) -> instant((Instant) it, out);
      case TIMESTAMP ->
          (it, out) -> {
            instant(((LocalDateTime) it).toInstant(ZoneOffset.UTC), out);
            out.size(out.size() - "Z\"".length());
            out.writeByte('"');
          };
      case JSON -> RowLines::json;
      case LIST -> list(ofLastPart(type, wanted));
      case MAP -> map(ofLastPart(type, wanted));
      case ROW -> {
        var fields = new RowLines(type.parts(), wanted.parts());
        yield (it, out) -> fields.write((List<?>) it, out);
      }
    };
  }

  private static Printer ofLastPart(RowSchema.Type type, RowSchema.Type wanted) {
    return printer(
        type.parts().getLast().type(),
        (wanted.name() == type.name() ? wanted : type).parts().getLast().type());
  }

  /** Text that is not one value could pose as other columns, so it stays text. */
  private static void json(Object value, ByteWriter out) {
    String text = (String) value;
    try {
      var _ = Json.MAPPER.readValue(text, JsonNode.class);
      // JSON has a line feed only where it is white space.
      out.write(text.replace('\n', ' ').getBytes(UTF_8));
    } catch (JsonProcessingException _) {
      JsonOutput.writeString(text, out);
    }
  }

  private static byte[] room(ByteWriter out) {
    return out.reserve(SCALAR_BYTES);
  }

  private static void decimal(BigDecimal number, ByteWriter out) {
    int scale = number.scale();
    if (number.precision() <= 18 && scale >= 0 && scale <= JsonOutput.MAX_PLAIN_SCALE) {
      out.size(
          JsonOutput.putDecimal(
              number.scaleByPowerOfTen(scale).longValue(), scale, room(out), out.size()));
    } else {
      out.write(Decimals.plain(number).getBytes(UTF_8));
    }
  }

  private static void instant(Instant time, ByteWriter out) {
    if (JsonOutput.hasUsualYear(time.getEpochSecond())) {
      out.size(JsonOutput.putInstant(time.getEpochSecond(), time.getNano(), room(out), out.size()));
    } else {
      JsonOutput.writeString(time.toString(), out);
    }
  }

  private static Printer list(Printer element) {
    return (list, out) -> {
      out.writeByte('[');
      int start = out.size();
      for (Object each : (List<?>) list) {
        if (out.size() > start) {
          out.writeByte(',');
        }
        element.printOrNull(each, out);
      }
      out.writeByte(']');
    };
  }

  private static Printer map(Printer value) {
    return (map, out) -> {
      out.writeByte('{');
      int start = out.size();
      for (var entry : ((Map<?, ?>) map).entrySet()) {
        if (entry.getKey() instanceof BadValue key) {
          out.size(start - 1);
          write(key, out);
          return;
        }
        if (out.size() > start) {
          out.writeByte(',');
        }
        JsonOutput.writeString(text(entry.getKey()), out);
        out.writeByte(':');
        value.printOrNull(entry.getValue(), out);
      }
      out.writeByte('}');
    };
  }

  private static String text(Object scalar) {
    return switch (scalar) {
      case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      case LocalDateTime time -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
      default -> scalar.toString();
    };
  }
}
