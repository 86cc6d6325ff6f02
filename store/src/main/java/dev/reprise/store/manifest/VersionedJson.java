package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.reprise.store.Damaged;
import dev.reprise.store.Json;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * How the manifest and the control plane store a value: as text that a person can read.
 *
 * <pre>
 * reprise 8 9f3c01ab\n     the format's version, and the CRC32C of that and the rest
 * {"number":7,...}         JSON
 * </pre>
 */
public final class VersionedJson {
  public static final int VERSION = 8;

  private static final String FORMAT = format(VERSION);

  /** Earlier versions have fewer kinds of entry. */
  private static final List<String> READABLE =
      IntStream.rangeClosed(1, VERSION).mapToObj(VersionedJson::format).toList();

  /** These have a checksum of the JSON alone. */
  private static final List<String> UNCHECKED = READABLE.subList(0, 2);

  static final int HEADER_BYTES = FORMAT.length() + 9;

  private VersionedJson() {}

  private static String format(int version) {
    return "reprise " + version + " ";
  }

  /**
   * For a value whose form is the same at every {@link FeatureLevel} that this release supports.
   */
  public static byte[] seal(Object value) {
    return seal(value, FeatureLevel.Supported.BY_THIS_RELEASE.oldest());
  }

  static byte[] seal(Object value, int version) {
    String format = format(version);
    byte[] json = Json.bytes(value);
    return ByteBuffer.allocate(HEADER_BYTES + json.length)
        .put((format + checksum(format, json)).getBytes(US_ASCII))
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

  /** The version of bytes that {@link #open} has accepted. */
  static int versionOf(byte[] sealed) {
    return READABLE.indexOf(new String(sealed, 0, FORMAT.length(), US_ASCII)) + 1;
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
