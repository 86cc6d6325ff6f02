package dev.reprise.history.lines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.record.MessageLines;
import dev.reprise.store.Json;
import dev.reprise.store.Temporary;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes corrections as lines of JSON. The file appears under its name whole, or not at all. */
final class CorrectionWriter implements Closeable {
  /** Why a line with a key is not to be upserted, or may not have to be. */
  enum Mark {
    /** A later correction has the last value of its key. */
    SUPERSEDED("superseded"),
    LAST_VALUE_UNKNOWN("lastValueUnknown"),

    /** Its key only chooses a partition. */
    APPENDED("appended"),

    /** It is the last value that production gave its key too. */
    UNCHANGED("unchanged"),

    /** It deletes a key that the code does not write in the range. */
    UNDOES("undoes");

    private final String field;

    Mark(String field) {
      this.field = field;
    }
  }

  private final Path file;
  private final Temporary unfinished;
  private final FileChannel channel;
  private final JsonGenerator json;

  CorrectionWriter(Path file) throws IOException {
    this.file = file;
    this.unfinished =
        Temporary.file(file.toAbsolutePath().resolveSibling("."), ".corrections-", ".partial");
    this.channel = FileChannel.open(unfinished.path(), StandardOpenOption.WRITE);
    this.json = Json.MAPPER.createGenerator(Channels.newOutputStream(channel));
    json.setRootValueSeparator(null);
  }

  void withdraw(String output, ChangedLines.Line line, @Nullable Mark mark) throws IOException {
    write("withdraw", output, line, Map.of(), mark);
  }

  void add(
      String output, ChangedLines.Line line, @Nullable String replaces, @Nullable Mark... marks)
      throws IOException {
    write("add", output, line, replaces == null ? Map.of() : Map.of("replaces", replaces), marks);
  }

  /** Adds a line that replaces none, with the event of production's that it comes from. */
  void addFrom(String event, String output, ChangedLines.Line line) throws IOException {
    write("add", output, line, Map.of("event", event));
  }

  private void write(
      String action,
      String output,
      ChangedLines.Line line,
      Map<String, String> otherIds,
      @Nullable Mark... marks)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("action", action);
    json.writeStringField("output", output);
    json.writeStringField("id", line.id());
    for (var id : otherIds.entrySet()) {
      json.writeStringField(id.getKey(), id.getValue());
    }
    for (Mark mark : marks) {
      if (mark != null) {
        json.writeBooleanField(mark.field, true);
      }
    }
    byte[] text = requireNonNull(line.text()).toArray();
    if (text.length > 0 && MessageLines.isMessage(text, 0)) {
      write(new MessageLines.Reader().read(new ByteReader(text)).message());
    } else {
      json.writeStringField("line", new String(text, UTF_8));
    }
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private void write(Message message) throws IOException {
    write("line", message.value());
    if (message.key() != null) {
      write("key", message.key());
    }
    if (message.timestamp() != Message.NO_TIMESTAMP) {
      json.writeNumberField("timestamp", message.timestamp());
    }
    if (!message.headers().isEmpty()) {
      json.writeArrayFieldStart("headers");
      for (Message.Header header : message.headers()) {
        json.writeStartObject();
        json.writeStringField("name", header.name());
        write("value", header.value());
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }

  /** Text as a string, and other bytes as an object with their Base64. */
  private void write(String field, byte @Nullable [] bytes) throws IOException {
    if (bytes == null) {
      json.writeNullField(field);
    } else if (MessageLines.isText(bytes, 0, bytes.length)) {
      json.writeStringField(field, new String(bytes, UTF_8));
    } else {
      json.writeObjectFieldStart(field);
      json.writeBinaryField("base64", bytes);
      json.writeEndObject();
    }
  }

  /** A line that only names a key, as a correction does. */
  void key(String output, byte[] key) throws IOException {
    json.writeStartObject();
    json.writeStringField("output", output);
    write("key", key);
    json.writeEndObject();
    json.writeRaw('\n');
  }

  void commit() throws IOException {
    json.flush();
    channel.force(true);
    Files.move(unfinished.path(), file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    json.close();
    unfinished.close();
  }
}
