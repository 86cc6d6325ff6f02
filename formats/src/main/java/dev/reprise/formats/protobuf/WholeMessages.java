package dev.reprise.formats.protobuf;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineWriter;
import dev.reprise.types.ProtobufClasses;
import dev.reprise.types.StandIn;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * JSON has no place for the fields that a Protobuf message's class does not know. So such a message
 * is staged with one more member at its end, which has its own bytes in Base64. So is one with a
 * large unsigned number, which its JSON shows as it is meant, and not as the schema has it.
 */
public final class WholeMessages {
  private static final byte[] START = "\"@protobuf\":\"".getBytes(US_ASCII);
  private static final byte[] END = "\"}\n".getBytes(US_ASCII);

  private WholeMessages() {}

  public static <T> LineWriter<T> added(LineWriter<T> json, Class<T> type) {
    var screen = new ProtobufScreen(type, InputUse.UNKNOWN);
    Function<Object, Object> serializer = ProtobufClasses.serializer(type);
    StandIn unsigned = StandIn.unsigned(type);
    @SuppressWarnings("unchecked") // It writes the stand-in's own values.
    var wide = unsigned == null ? null : (LineWriter<Object>) JsonLines.writer(unsigned.type());
    var meant = new ByteWriter();
    return (value, out) -> {
      int start = out.size();
      json.write(value, out);
      boolean large = false;
      if (unsigned != null && wide != null) {
        meant.clear();
        wide.write(unsigned.toOutput(value), meant);
        large = !Arrays.equals(out.array(), start, out.size(), meant.array(), 0, meant.size());
        out.size(start);
        out.write(meant.array(), 0, meant.size());
      }
      byte[] whole = (byte[]) serializer.apply(value);
      int brace = out.size() - 2;
      if (out.array()[brace] == '}' && (large || screen.hasUnknownFields(Bytes.of(whole)))) {
        out.size(brace);
        if (out.array()[brace - 1] != '{') {
          out.writeByte(',');
        }
        out.write(START);
        out.write(Base64.getEncoder().encode(whole));
        out.write(END);
      }
    };
  }

  /** The message's own bytes, or null if its JSON says all. */
  public static byte @Nullable [] in(byte[] staged) {
    int end = staged.length - 2;
    if (end < START.length || staged[end] != '"') {
      return null;
    }
    int from = end;
    while (from > START.length && staged[from - 1] != '"') {
      from--;
    }
    int member = from - START.length;
    return member > 0
            && staged[member - 1] != '\\'
            && Arrays.equals(staged, member, from, START, 0, START.length)
        ? Base64.getDecoder().decode(Arrays.copyOfRange(staged, from, end))
        : null;
  }
}
