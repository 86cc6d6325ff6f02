package dev.reprise.bench.referee;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON Lines: one object a line, each wanted field once. Only a lenient read, which is for
 * input, allows other fields or a last line with no newline.
 */
final class JsonLines {
  private static final JsonFactory JSON = new JsonFactory();
  private static final long CHUNK_BYTES = 8 << 20;

  /** Thrown by a line's consumer to reject that line. */
  static final class BadLine extends RuntimeException {
    BadLine(String why) {
      super(why, null, false, false);
    }
  }

  /** The lines of a file that start in the byte range [from, to). */
  record Chunk(Path file, long from, long to) {
    static Chunk whole(Path file) {
      return new Chunk(file, 0, Long.MAX_VALUE);
    }

    static List<Chunk> split(Path file) {
      var chunks = new ArrayList<Chunk>();
      for (long from = 0, size = file.toFile().length(); from < size; from += CHUNK_BYTES) {
        chunks.add(new Chunk(file, from, from + CHUNK_BYTES));
      }
      return chunks;
    }
  }

  /** The wanted fields of the current line. */
  static final class Line {
    private final List<String> names;
    private final boolean lenient;
    private final @Nullable JsonValue[] values;

    private Line(List<String> names, boolean lenient) {
      this.names = names;
      this.lenient = lenient;
      values = new JsonValue[names.size()];
    }

    JsonValue value(String name) {
      JsonValue value = values[indexOf(name)];
      if (value == null) {
        throw new BadLine(name + " is missing");
      }
      return value;
    }

    long number(String name) {
      return value(name).whole();
    }

    int number(String name, int min, int max) {
      long value = number(name);
      if (value < min || value > max) {
        throw new BadLine(name + " is outside " + min + ".." + max);
      }
      return (int) value;
    }

    String text(String name) {
      return value(name).text();
    }

    /** Jackson interns field names, and the wanted names are literals. */
    @SuppressWarnings("ReferenceEquality")
    private int indexOf(String internedName) {
      for (int field = 0; field < values.length; field++) {
        if (names.get(field) == internedName) {
          return field;
        }
      }
      return -1;
    }

    private void parse(byte[] bytes, int from, int length) throws IOException {
      Arrays.fill(values, null);
      try (JsonParser json = JSON.createParser(bytes, from, length)) {
        if (json.nextToken() != JsonToken.START_OBJECT) {
          throw new BadLine("not a JSON object");
        }
        for (String name; (name = json.nextFieldName()) != null; json.skipChildren()) {
          int field = indexOf(name);
          json.nextToken();
          if (field < 0 ? !lenient : values[field] != null) {
            throw new BadLine("unknown or repeated field " + name);
          }
          if (field >= 0) {
            values[field] = JsonValue.read(json);
          }
        }
        if (json.nextToken() != null) {
          throw new BadLine("more than one JSON value");
        }
      } catch (JsonProcessingException e) {
        throw new BadLine("malformed JSON (" + e.getOriginalMessage() + ")");
      }
    }
  }

  interface RawLines {
    void accept(byte[] bytes, int from, int length, long offset, boolean terminated)
        throws IOException;
  }

  private JsonLines() {}

  static long count(Path file) {
    long[] lines = {0};
    split(Chunk.whole(file), (bytes, from, length, offset, terminated) -> lines[0]++);
    return lines[0];
  }

  static void read(
      Chunk chunk, List<String> fields, boolean lenient, Faults faults, Consumer<Line> consumer) {
    var line = new Line(fields, lenient);
    split(
        chunk,
        (bytes, from, length, offset, terminated) -> {
          try {
            if (!terminated && !lenient) {
              throw new BadLine("torn last line");
            }
            line.parse(bytes, from, length);
            consumer.accept(line);
          } catch (BadLine e) {
            faults.add(
                "%s: %s (%s, byte %d)",
                String.valueOf(e.getMessage()),
                new String(bytes, from, Math.min(length, 300), UTF_8),
                chunk.file,
                offset);
          }
        });
  }

  static void split(Chunk chunk, RawLines lines) {
    try (var file = new RandomAccessFile(chunk.file.toFile(), "r")) {
      // Begin one byte early: all up to the first newline then belongs to the previous chunk.
      long base = Math.max(0, chunk.from - 1);
      file.seek(base);
      byte[] buffer = new byte[1 << 16];
      int held = 0;
      for (int read; (read = file.read(buffer, held, buffer.length - held)) > 0; ) {
        int start = 0;
        for (int i = held; i < held + read; i++) {
          if (buffer[i] == '\n') {
            if (base + start >= chunk.to) {
              return;
            } else if (base + start >= chunk.from) {
              lines.accept(buffer, start, i - start, base + start, true);
            }
            start = i + 1;
          }
        }
        held += read - start;
        base += start;
        System.arraycopy(buffer, start, buffer, 0, held);
        buffer = held == buffer.length ? Arrays.copyOf(buffer, 2 * held) : buffer;
      }
      if (held > 0 && base >= chunk.from && base < chunk.to) {
        lines.accept(buffer, 0, held, base, false);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
