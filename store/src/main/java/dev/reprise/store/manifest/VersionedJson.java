package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.reprise.store.Damaged;
import dev.reprise.store.Json;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * How the manifest and the control plane store a value: as text that a person can read.
 *
 * <pre>
 * reprise 5 9f3c01ab\n     the format's version, and the CRC32C of that and the rest
 * {"number":7,...}         JSON
 * </pre>
 */
public final class VersionedJson {
  public static final int VERSION = 5;

  private static final String FORMAT = "reprise " + VERSION + " ";

  /** Earlier versions have fewer kinds of entry. */
  private static final List<String> READABLE =
      List.of("reprise 1 ", "reprise 2 ", "reprise 3 ", "reprise 4 ", FORMAT);

  /** These have a checksum of the JSON alone. */
  private static final List<String> UNCHECKED = READABLE.subList(0, 2);

  private static final int HEADER_BYTES = FORMAT.length() + 9;

  private VersionedJson() {}

  public static byte[] seal(Object value) {
    byte[] json = Json.bytes(value);
    return ByteBuffer.allocate(HEADER_BYTES + json.length)
        .put((FORMAT + checksum(FORMAT, json)).getBytes(US_ASCII))
        .put(json)
        .array();
  }

  public static <T> T open(String name, byte[] bytes, Class<T> type) throws Damaged {
    String header = new String(bytes, 0, Math.min(bytes.length, HEADER_BYTES), US_ASCII);
    if (header.length() < HEADER_BYTES || READABLE.stream().noneMatch(header::startsWith)) {
      throw new Damaged(name + " is damaged, or was written by a newer version of Reprise");
    }
    byte[] json = Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
    if (!header.substring(FORMAT.length()).equals(checksum(header, json))) {
      throw new Damaged(name + " is damaged: its checksum does not match");
    }
    return Json.parse(json, type);
  }

  private static String checksum(String header, byte[] json) {
    var crc = new CRC32C();
    String format = header.substring(0, FORMAT.length());
    if (!UNCHECKED.contains(format)) {
      crc.update(format.getBytes(US_ASCII));
    }
    crc.update(json);
    return HexFormat.of().toHexDigits((int) crc.getValue()) + "\n";
  }
}
