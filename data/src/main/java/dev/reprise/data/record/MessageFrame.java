package dev.reprise.data.record;

import static dev.reprise.data.bytes.LittleEndian.getInt;
import static dev.reprise.data.bytes.LittleEndian.getLong;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.DecimalText;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message as a running source has it, between the fetch and the log. Its parts are bytes with
 * lengths, so they are decoded and logged where they lie. A frame is never stored: a log gives back
 * the message's line, as {@link MessageLines} has it.
 *
 * <pre>
 * frame = mark: i32 | fields: i32 | offset: i64 | timestamp: i64 | key | (name | value)... | value
 * field = length, or -1 for null: i32 | bytes | a line feed if they are text, or else 0
 * </pre>
 *
 * An instance is a cursor, which is valid while its array is.
 */
public final class MessageFrame {
  /** It starts as a message's line does, and goes on as no line can. */
  private static final int MARK = 0xF9F50000 | MessageLines.MARK;

  private static final int FIELDS = 4;
  private static final int OFFSET = 8;
  private static final int TIMESTAMP = 16;
  private static final int KEY = 24;
  private static final int NULL = -1;

  private byte[] array = {};
  private int start;
  private int fields;

  /** Where each field starts, and then where the frame ends. */
  private int[] bounds = new int[8];

  /** Whether these messages are frames. A read has frames alone, or none. */
  public static boolean startsAt(byte[] array, int from, int to) {
    return to - from > KEY && getInt(array, from) == MARK;
  }

  /** Leaves the buffers' positions as they are. */
  public static void write(
      long offset,
      long timestamp,
      @Nullable ByteBuffer key,
      List<Message.Header> headers,
      @Nullable ByteBuffer value,
      ByteWriter out) {
    out.writeFixedInt(MARK);
    out.writeFixedInt(2 + 2 * headers.size());
    out.writeFixedLong(Math.max(offset, MessageLines.NO_OFFSET));
    out.writeFixedLong(timestamp);
    writeField(key, out);
    for (int i = 0; i < headers.size(); i++) {
      writeField(wrap(headers.get(i).name().getBytes(UTF_8)), out);
      writeField(wrap(headers.get(i).value()), out);
    }
    writeField(value, out);
  }

  public static void write(long offset, Message message, ByteWriter out) {
    write(
        offset,
        message.timestamp(),
        wrap(message.key()),
        message.headers(),
        wrap(message.value()),
        out);
  }

  private static @Nullable ByteBuffer wrap(byte @Nullable [] bytes) {
    return bytes == null ? null : ByteBuffer.wrap(bytes);
  }

  private static void writeField(@Nullable ByteBuffer bytes, ByteWriter out) {
    if (bytes == null) {
      out.writeFixedInt(NULL);
      out.writeByte(0);
      return;
    }
    int length = bytes.remaining();
    out.writeFixedInt(length);
    int at = out.size();
    byte[] to = out.reserve(length);
    bytes.get(bytes.position(), to, at, length);
    out.size(at + length);
    out.writeByte(MessageLines.isText(to, at, at + length) ? '\n' : 0);
  }

  /** Moves to the frame that starts here. */
  @SuppressWarnings("ReferenceEquality")
  public void moveTo(byte[] newArray, int at) {
    if (array != newArray) { // Spares the collector's write barrier.
      array = newArray;
    }
    start = at;
    fields = getInt(newArray, at + FIELDS);
    if (fields >= bounds.length) {
      bounds = Arrays.copyOf(bounds, fields + 1);
    }
    int next = at + KEY;
    for (int field = 0; field < fields; field++) {
      bounds[field] = next;
      next += Integer.BYTES + Math.max(0, getInt(newArray, next)) + 1;
    }
    bounds[fields] = next;
  }

  public int end() {
    return bounds[fields];
  }

  public long offset() {
    return getLong(array, start + OFFSET);
  }

  public long timestamp() {
    return getLong(array, start + TIMESTAMP);
  }

  /** The first is the key, and the last the value. */
  public int fields() {
    return fields;
  }

  public boolean isNull(int field) {
    return getInt(array, bounds[field]) == NULL;
  }

  /** As {@link MessageLines#isText}. */
  public boolean isText(int field) {
    return array[to(field)] == '\n';
  }

  /** Where a field's bytes start. */
  public int from(int field) {
    return bounds[field] + Integer.BYTES;
  }

  public int to(int field) {
    return bounds[field + 1] - 1;
  }

  @Nullable Bytes bytes(int field) {
    return isNull(field) ? null : new Bytes(array, from(field), to(field));
  }

  /** How many bytes the message's line has. */
  public long lineLength() {
    long length = 1L + numberLength(offset()) + numberLength(timestamp());
    for (int field = 0; field < fields; field++) {
      length += lineLength(field);
    }
    return length;
  }

  /** How many of those a field takes, with the tab or the line feed that ends it. */
  public long lineLength(int field) {
    int length = to(field) - from(field);
    return isNull(field) ? 1 : 2 + (isText(field) ? length : 4L * ((length + 2) / 3));
  }

  private static int numberLength(long number) {
    return number == -1 ? 1 : 1 + DecimalText.length(number);
  }
}
