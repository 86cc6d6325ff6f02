package dev.reprise.formats.decoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Records;
import java.util.Arrays;
import java.util.List;

/**
 * A line that stands for input which its reader could not cut into a record. It fails in the task,
 * as a record that can't be decoded does, and so is recorded, replayed and set aside the same way.
 *
 * <pre>
 * line = 0x1F | a message line, whose key says what is wrong and whose value is the input
 * </pre>
 */
public final class UnreadableLine {
  public static final String TOO_LONG =
      "it is longer than the limit of " + Records.MAX_BYTES + " bytes";

  static final byte MARK = 0x1F;
  private static final int KEPT_BYTES = 1 << 20;

  private UnreadableLine() {}

  public static void write(String problem, Bytes input, ByteWriter out) {
    int kept = Math.min(input.length(), KEPT_BYTES);
    String note = kept < input.length() ? problem + "; only its first MiB is kept here" : problem;
    byte[] value = Arrays.copyOfRange(input.array(), input.from(), input.from() + kept);
    out.writeByte(MARK);
    MessageLines.write(
        MessageLines.NO_OFFSET,
        new Message(note.getBytes(UTF_8), value, List.of(), Message.NO_TIMESTAMP),
        out);
  }

  /** Whether a line is one of these, and its {@code value} may be only the start of the input. */
  public static boolean isCutShort(Bytes line, Bytes value) {
    return line.array()[line.from()] == MARK && value.length() == KEPT_BYTES;
  }

  /** Moves the cursor from such a line's start to its message, or else returns false. */
  public static boolean enter(ByteReader line) {
    int at = line.position();
    boolean found =
        line.remaining() > 1
            && line.array()[at] == MARK
            && MessageLines.isMessage(line.array(), at + 1);
    line.position(found ? at + 1 : at);
    return found;
  }

  /** Moves past the message that {@link #enter} found. */
  public static BadLine problem(ByteReader message) {
    return new BadLine(String.valueOf(new MessageLines.Reader().read(message).message().keyText()));
  }
}
