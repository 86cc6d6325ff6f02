package dev.reprise.sql.runtime.tables;

import java.io.ByteArrayOutputStream;
import java.util.Base64;

/** Bytes as Flink's JSON and CSV have them. */
public final class WireBytes {
  private static final int GROUP = 4;

  private WireBytes() {}

  /** Reads Base64. It needs its padding, and may have spaces or padding after any group of four. */
  public static byte[] read(String text) {
    var bytes = new ByteArrayOutputStream(text.length());
    for (int from = 0, to; from < text.length(); from = to) {
      to = from + 1;
      if (text.charAt(from) > ' ') {
        to = from + GROUP;
        while (to < text.length() && text.charAt(to) > ' ' && text.charAt(to - 1) != '=') {
          to += GROUP;
        }
        if (to > text.length()) {
          throw new IllegalArgumentException("Base64 must come in groups of four characters");
        }
        bytes.writeBytes(Base64.getDecoder().decode(text.substring(from, to)));
      }
    }
    return bytes.toByteArray();
  }
}
