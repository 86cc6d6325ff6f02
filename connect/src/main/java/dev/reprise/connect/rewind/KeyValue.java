package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.MessageLines;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key's value in a place, or its deletion.
 *
 * <pre>
 * values = (length: int32 | id's length: varint | id | the message as a line)..., and then 0: int32
 * </pre>
 *
 * @param id that of the record which wrote it; empty if the place does not keep it
 * @param row the table's name for the row of its key, if that has been asked for. It is not stored
 */
public record KeyValue(String id, Message message, @Nullable String row) {
  /** Stands for the id of a message that another family, or another program, wrote. */
  static final String OF_A_STRANGER = "\0";

  public KeyValue(String id, Message message) {
    this(id, message, null);
  }

  /** Takes values in order. */
  public interface Taker {
    void take(KeyValue value) throws IOException;
  }

  /** It is equal just for the values of one row. */
  ByteBuffer key() {
    return row == null ? spelling() : ByteBuffer.wrap(row.getBytes(UTF_8));
  }

  ByteBuffer spelling() {
    return ByteBuffer.wrap(requireNonNull(message.key()));
  }

  KeyValue ofRow(@Nullable String name) {
    return new KeyValue(id, message, name);
  }

  KeyValue deletion() {
    return new KeyValue("", new Message(message.key(), null, List.of(), Message.NO_TIMESTAMP), row);
  }

  boolean deletes() {
    return message.value() == null;
  }

  public void write(DataOutput out) throws IOException {
    var bytes = new ByteWriter();
    byte[] name = id.getBytes(UTF_8);
    bytes.writeVarint(name.length);
    bytes.write(name);
    MessageLines.write(MessageLines.NO_OFFSET, message, bytes);
    out.writeInt(bytes.size());
    out.write(bytes.array(), 0, bytes.size());
  }

  public static void writeEnd(DataOutput out) throws IOException {
    out.writeInt(0);
  }

  /** Null at the end. */
  public static @Nullable KeyValue read(DataInput in) throws IOException {
    var bytes = new byte[in.readInt()];
    if (bytes.length == 0) {
      return null;
    }
    in.readFully(bytes);
    var reader = new ByteReader(bytes);
    int length = (int) reader.readVarint();
    return new KeyValue(
        new String(bytes, reader.skip(length), length, UTF_8),
        new MessageLines.Reader().read(reader).message());
  }

  public static void readAll(DataInput in, Taker taker) throws IOException {
    for (KeyValue next = read(in); next != null; next = read(in)) {
      taker.take(next);
    }
  }
}
