package dev.reprise.formats.skeleton;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.json.JsonValues;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A string's template, decoded once, so that only its digits are read from each line. */
final class WideString {
  private final char[] decoded;

  /** Where each digit is, in the template's bytes and among its characters. */
  private final int[] bytes;

  private final int[] chars;

  /** The template has its quotes. */
  WideString(String template) {
    decoded = decode(template.replace(PackedLines.DIGIT, '0'));
    char[] other = decode(template.replace(PackedLines.DIGIT, '1'));
    bytes =
        IntStream.range(0, template.length())
            .filter(i -> template.charAt(i) == PackedLines.DIGIT)
            .toArray();
    chars = IntStream.range(0, decoded.length).filter(i -> decoded[i] != other[i]).toArray();
  }

  private static char[] decode(String json) {
    byte[] line = Arrays.copyOf(json.getBytes(ISO_8859_1), json.length() + LineCursor.PADDING);
    return new JsonValues().string(line, 0).toCharArray();
  }

  int length() {
    return decoded.length;
  }

  String fill(byte[] line, int from, char[] scratch) {
    System.arraycopy(decoded, 0, scratch, 0, decoded.length);
    for (int i = 0; i < bytes.length; i++) {
      scratch[chars[i]] = (char) Unchecked.getByte(line, (long) from + bytes[i]);
    }
    return new String(scratch, 0, decoded.length);
  }
}
