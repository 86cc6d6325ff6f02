package dev.reprise.formats.skeleton;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.record.MessageFrame;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.fields.FieldPacker;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;

/**
 * Packs text that no skeleton has: a message's numbers as differences and its Base64 as bytes, a
 * value or a line by its fields where a {@link FieldPacker} takes it, and anything else as it is. A
 * frame is packed as its line would be. See {@link MessageLines}, {@link MessageFrame} and {@link
 * PackedLines}.
 */
final class MessagePacker {
  private static final int NO = -1;
  private static final int MAX_DIGITS = 18;

  /** How far a key is sought, and for how many messages that stops each time it is not found. */
  private static final int MAX_DISTANCE = 1000;

  private static final int REST = 63;

  /** The last message's offset and timestamp, and those of the one in hand. */
  private final long[] last = new long[2];

  private final long[] numbers = new long[2];

  /** How far into its search the last key came again, and for how many not to look. */
  private int distance;

  private int unsought;

  /** Where the text of the read ends. */
  private int limit;

  private final MessageFrame frame = new MessageFrame();
  private boolean framed;

  /** Where the last frame that was begun ends. */
  private int frameEnd;

  private long lineBytes;

  private final FieldPacker values;

  /** Where the rows have the last frame's value, if that was packed by its fields. */
  private int packedValue;

  MessagePacker(FieldPacker values) {
    this.values = values;
  }

  void reset(Bytes read) {
    limit = read.to();
    framed = MessageFrame.startsAt(read.array(), read.from(), limit);
    frameEnd = read.from();
    lineBytes = framed ? 0 : read.length();
    packedValue = NO;
    last[0] = 0;
    last[1] = 0;
  }

  /** How many bytes the read has as lines, once all of it is packed. */
  long lineBytes() {
    return lineBytes;
  }

  /** Takes whole lines or frames, but that it may start and stop where a message's value starts. */
  void pack(byte[] text, int from, int to, ByteWriter rows) {
    if (!framed) {
      packLines(text, from, to, rows);
      return;
    }
    if (from < frameEnd) {
      verbatim(text, from, frameEnd, rows);
    }
    while (frameEnd < to) {
      packFrame(text, to, rows);
    }
  }

  private void packFrame(byte[] text, int to, ByteWriter rows) {
    frame.moveTo(text, frameEnd);
    frameEnd = frame.end();
    lineBytes += frame.lineLength();
    if (packedValue != NO && frame.offset() == last[0] + 1 && frame.timestamp() == last[1]) {
      rows.array()[packedValue] |= PackedLines.FOLLOWED;
    } else {
      rows.writeByte(PackedLines.MESSAGE);
      rows.writeZigzag(frame.offset() - last[0]);
      rows.writeZigzag(frame.timestamp() - last[1]);
    }
    packedValue = NO;
    last[0] = frame.offset();
    last[1] = frame.timestamp();
    int value = frame.fields() - 1;
    for (int field = packRepeatedKey(text, value, rows) ? 1 : 0; field < value; field++) {
      packField(text, field, 0, rows);
    }
    if (frameEnd > to) {
      rows.writeByte(PackedLines.OPEN_FIELD);
    } else {
      packField(text, value, PackedLines.LAST_FIELD, rows);
    }
  }

  /** Writes nothing and returns false unless the frame's key is also in its value. */
  private boolean packRepeatedKey(byte[] text, int value, ByteWriter rows) {
    if (!frame.isText(0)
        || !frame.isText(value)
        || !comesAgain(text, frame.from(0), frame.to(0), frame.from(value), frame.to(value))) {
      return false;
    }
    long inLine = distance + 2L; // The key's tab, and the sign that starts the value.
    for (int header = 1; header < value; header++) {
      inLine += frame.lineLength(header);
    }
    rows.writeVarint(8L * (frame.to(0) - frame.from(0)) + PackedLines.NULL_FIELD);
    rows.writeVarint(inLine);
    return true;
  }

  private void packField(byte[] text, int field, int ending, ByteWriter rows) {
    if (frame.isNull(field)) {
      rows.writeByte(ending + PackedLines.NULL_FIELD);
      return;
    }
    int kind = frame.isText(field) ? PackedLines.TEXT_FIELD : PackedLines.BINARY_FIELD;
    packBytes(text, frame.from(field), frame.to(field), kind, ending, rows);
  }

  private void packBytes(byte[] bytes, int from, int to, int kind, int ending, ByteWriter rows) {
    if (ending == PackedLines.LAST_FIELD && values.takes(to - from)) {
      packedValue = rows.size();
      rows.writeByte(8 * kind + ending + PackedLines.OPEN_FIELD);
      values.pack(bytes, from, to, rows);
    } else {
      rows.writeVarint(8L * (to - from) + ending + kind);
      rows.write(bytes, from, to - from);
    }
  }

  private void packPlainLines(byte[] text, int from, int to, ByteWriter rows) {
    for (int start = from, end = from; start < to; start = end) {
      do {
        end = Math.min(to, MessageLines.nextControl(text, end, to) + 1);
      } while (end < to && text[end - 1] != '\n');
      if (values.takes(end - start)) {
        verbatim(text, start, start, rows);
        values.pack(text, start, end, rows);
      } else {
        verbatim(text, start, end, rows);
      }
    }
  }

  private static void verbatim(byte[] text, int from, int to, ByteWriter rows) {
    rows.writeByte(PackedLines.VERBATIM);
    rows.writeVarint(to - from);
    rows.write(text, from, to - from);
  }

  private void packLines(byte[] text, int from, int to, ByteWriter rows) {
    for (int at = from; at < to; ) {
      int size = rows.size();
      int next = MessageLines.isMessage(text, at) ? message(text, at, to, rows) : NO;
      if (next == NO) {
        next = nextMessage(text, at, to);
        rows.size(size);
        if (values.isOn()) {
          packPlainLines(text, at, next, rows);
        } else {
          verbatim(text, at, next, rows);
        }
      }
      at = next;
    }
  }

  private static int nextMessage(byte[] text, int from, int to) {
    int at = from;
    do {
      at = MessageLines.nextControl(text, at + 1, to);
    } while (at < to && !MessageLines.isMessage(text, at));
    return at;
  }

  /** Returns where the message ends, or {@link #NO} unless it would be written again as it is. */
  private int message(byte[] text, int start, int to, ByteWriter rows) {
    rows.writeByte(PackedLines.MESSAGE);
    int at = start + 1;
    for (int i = 0; i < numbers.length; i++) {
      at = number(text, at, to, i);
      if (at == NO) {
        return NO;
      }
      rows.writeZigzag(numbers[i] - last[i]);
    }
    int key = at;
    for (boolean ended = false; !ended; ) {
      int end = MessageLines.nextControl(text, at, to);
      if (end == to && at == to - 1 && text[at] == '=') {
        rows.writeByte(PackedLines.OPEN_FIELD);
        ended = true;
        at = to;
      } else if (end < to
          && (text[end] == '\t' || text[end] == '\n')
          && field(text, at, end, at == key, rows)) {
        ended = text[end] == '\n';
        at = end + 1;
      } else {
        return NO;
      }
    }
    last[0] = numbers[0];
    last[1] = numbers[1];
    return at;
  }

  /** Reads a number and its tab. One that is left out is -1. */
  private int number(byte[] text, int from, int to, int index) {
    long value = 0;
    int at = from;
    for (; at < to && text[at] >= '0' && text[at] <= '9'; at++) {
      value = value * 10 + (text[at] - '0');
    }
    numbers[index] = at == from ? -1 : value;
    boolean plain = at - from <= 1 || (at - from <= MAX_DIGITS && text[from] != '0');
    return plain && at < to && text[at] == '\t' ? at + 1 : NO;
  }

  private boolean field(byte[] text, int from, int end, boolean key, ByteWriter rows) {
    int last = text[end] == '\n' ? PackedLines.LAST_FIELD : 0;
    int length = end - from - 1;
    if (from == end) {
      rows.writeByte(last + PackedLines.NULL_FIELD);
    } else if (text[from] == '='
        && key
        && last == 0
        && comesAgain(text, from + 1, end, end, limit)) {
      rows.writeVarint(8L * length + PackedLines.NULL_FIELD);
      rows.writeVarint(distance);
    } else if (text[from] == '=') {
      packBytes(text, from + 1, end, PackedLines.TEXT_FIELD, last, rows);
    } else if (text[from] == '#' && length % 4 == 0 && hasNoStrayBits(text, end)) {
      try {
        ByteBuffer bytes = Base64.getDecoder().decode(ByteBuffer.wrap(text, from + 1, length));
        packBytes(bytes.array(), 0, bytes.remaining(), PackedLines.BINARY_FIELD, last, rows);
      } catch (IllegalArgumentException _) {
        return false;
      }
    } else {
      return false;
    }
    return true;
  }

  /** Looks for a key from {@code first} to {@code to}, starting near where the last one was. */
  private boolean comesAgain(byte[] text, int from, int end, int first, int to) {
    int length = end - from;
    int last = Math.min(to - length, first + MAX_DISTANCE);
    if (length < Long.BYTES || --unsought >= 0) {
      return false;
    }
    int near = Math.max(first, first + distance - 2);
    int found = find(text, from, length, near, Math.min(last, near + 4));
    found = found == NO ? find(text, from, length, first, last) : found;
    unsought = found == NO ? REST : 0;
    distance = found == NO ? 0 : found - first;
    return found != NO;
  }

  private static int find(byte[] text, int from, int length, int first, int last) {
    long start = LittleEndian.getLong(text, from);
    for (int at = first; at <= last; at++) {
      if (LittleEndian.getLong(text, at) == start
          && Arrays.equals(text, from, from + length, text, at, at + length)) {
        return at;
      }
    }
    return NO;
  }

  /** A decoder overlooks the bits that the last character before any padding has to spare. */
  private static boolean hasNoStrayBits(byte[] text, int end) {
    return text[end - 1] != '='
        || (text[end - 2] == '='
            ? "AQgw".indexOf(text[end - 3]) >= 0
            : "AEIMQUYcgkosw048".indexOf(text[end - 2]) >= 0);
  }
}
