package dev.reprise.connect.source;

import dev.reprise.api.Message;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Source;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageFrame;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.decoding.RecordLines;
import dev.reprise.formats.decoding.UnreadableLine;
import dev.reprise.formats.framing.Framing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one read gives, as lines or as frames. */
final class Chunk implements Source.Receiver {
  /** The JSON reader copies a line that ends too near the end of its array. */
  private static final int SLACK_BYTES = 64;

  private static final int ENOUGH_BYTES = 64 << 10;

  private final ByteWriter messages = new ByteWriter();
  private Bytes lines = Bytes.EMPTY;
  private Bytes context = Bytes.EMPTY;
  private @Nullable Bytes returns;
  private long recordsBefore;
  private boolean hasRows;
  private @Nullable RowSchema rowSchema;
  private RowLines rowLines = new RowLines(List.of(), List.of());
  private @Nullable List<RowSchema.Field> wanted;
  private final Supplier<List<RowSchema.Field>> columns;

  Chunk() {
    this(List::of);
  }

  /** {@code columns} gives those of the type that reads any rows. */
  Chunk(Supplier<List<RowSchema.Field>> columns) {
    this.columns = columns;
  }

  Chunk reset(long records) {
    messages.clear();
    lines = context = Bytes.EMPTY;
    returns = null;
    hasRows = false;
    recordsBefore = records;
    return this;
  }

  @Override
  public void lines(byte[] array, int from, int to) {
    take(RecordLines.escaped(new Bytes(array, from, to)));
  }

  /** Passes on what a framing last cut. */
  static void passFramed(Framing framing, ByteWriter lines, Source.Receiver into) {
    into.context(framing.context());
    passFramed(lines, into);
    if (into instanceof Chunk chunk) {
      chunk.returns = Bytes.of(framing.droppedReturns());
    }
  }

  /** Passes on lines that Reprise wrote itself, which alone may stand for messages. */
  static void passFramed(ByteWriter lines, Source.Receiver into) {
    if (into instanceof Chunk chunk) {
      chunk.take(Bytes.of(lines));
    } else {
      into.lines(lines.array(), 0, lines.size());
    }
  }

  private void take(Bytes read) {
    if (lines.length() > 0 || messages.size() > 0) {
      throw mixed();
    }
    lines = read;
  }

  @Override
  public void message(long offset, Message message) {
    MessageFrame.write(offset, message, frames());
  }

  @Override
  public void message(
      long offset,
      long timestamp,
      @Nullable ByteBuffer key,
      List<Message.Header> headers,
      @Nullable ByteBuffer value) {
    MessageFrame.write(offset, timestamp, key, headers, value, frames());
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An equal schema only costs a new writer.
  public void row(RowSchema schema, List<? extends @Nullable Object> values) {
    if (lines.length() > 0 || (!hasRows && messages.size() > 0)) {
      throw mixed();
    }
    if (schema != rowSchema) {
      rowSchema = schema;
      wanted = wanted != null ? wanted : columns.get();
      rowLines = new RowLines(schema.columns(), wanted);
    }
    hasRows = true;
    rowLines.write(values, messages);
    messages.writeByte('\n');
  }

  private ByteWriter frames() {
    if (lines.length() > 0 || hasRows) {
      throw mixed();
    }
    return messages;
  }

  private static IllegalStateException mixed() {
    return new IllegalStateException(
        "one read may give lines once, or else messages, or else rows");
  }

  @Override
  public void context(byte[] bytes) {
    context = Bytes.of(bytes);
  }

  @Override
  public long recordsBefore() {
    return recordsBefore;
  }

  @Override
  public boolean hasEnough() {
    return messages.size() >= ENOUGH_BYTES;
  }

  /** Turns the lines of a file into messages with these headers. */
  void addHeaders(List<Message.Header> headers) {
    var reader = new MessageLines.Reader();
    for (Bytes line : SourceLines.split(lines)) {
      var in = new ByteReader().reset(line.array(), line.from(), line.to());
      Bytes value = UnreadableLine.enter(in) ? null : reader.read(in).value();
      if (value == null) {
        messages.write(line.array(), line.from(), line.length());
      } else {
        MessageLines.write(
            reader.offset(),
            new Message(null, value.toArray(), headers, Message.NO_TIMESTAMP),
            messages);
      }
    }
    lines = Bytes.EMPTY;
  }

  Bytes lines() {
    if (messages.size() == 0) {
      return lines;
    }
    messages.reserve(SLACK_BYTES);
    return Bytes.of(messages);
  }

  @Nullable Bytes returns() {
    return returns;
  }

  Bytes context() {
    return context;
  }
}
