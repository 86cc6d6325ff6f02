package dev.reprise.bench.peer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/** A string of up to 64 KiB, kept as the bytes between its quotes so that it is encoded once. */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes the bytes.
public record Escaped(byte[] bytes) {
  static Escaped of(JsonParser json) throws IOException {
    char[] chars = json.getTextCharacters();
    int from = json.getTextOffset();
    byte[] bytes = new byte[json.getTextLength()];
    for (int i = 0; i < bytes.length; i++) {
      char c = chars[from + i];
      if (c < ' ' || c > '~' || c == '"' || c == '\\') {
        return new Escaped(JsonStringEncoder.getInstance().quoteAsUTF8(json.getText()));
      }
      bytes[i] = (byte) c;
    }
    return new Escaped(bytes);
  }

  public static Escaped read(DataInput in) throws IOException {
    byte[] bytes = new byte[in.readUnsignedShort()];
    in.readFully(bytes);
    return new Escaped(bytes);
  }

  public void write(DataOutput out) throws IOException {
    out.writeShort(bytes.length);
    out.write(bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Escaped text && Arrays.equals(bytes, text.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
