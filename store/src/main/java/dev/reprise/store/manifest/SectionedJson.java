package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.Extent;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * An object of the manifest whose parts can be read and checked one by one. It needs feature level
 * 7.
 *
 * <pre>
 * reprise 7 9f3c01ab\n     as in {@link VersionedJson}, for the next line
 * {"head":{...}}\n         a {@link Section}, which starts right after this line
 * head                     compressed JSON, which says where the others are
 * other sections           compressed JSON. Their offsets count from the head's end
 * </pre>
 *
 * @param start the object's first bytes, or all of them
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record SectionedJson(Store store, String name, byte[] start, int frontBytes, Section head) {
  private static final byte[] MARK = "{\"head\":".getBytes(US_ASCII);

  record Section(long offset, int length, int crc32c) {}

  private record Front(Section head) {}

  /** Gathers the sections of a new object. */
  static final class Builder {
    private final ByteArrayOutputStream sections = new ByteArrayOutputStream();

    /** Takes what {@link #compress} gave. */
    Section add(byte[] compressed) {
      var section = new Section(sections.size(), compressed.length, Checked.crc32c(compressed));
      sections.writeBytes(compressed);
      return section;
    }

    byte[] seal(Object head, FeatureLevel level) {
      byte[] compressed = compress(head);
      byte[] front =
          level.seal(new Front(new Section(0, compressed.length, Checked.crc32c(compressed))));
      return ByteBuffer.allocate(front.length + 1 + compressed.length + sections.size())
          .put(front)
          .put((byte) '\n')
          .put(compressed)
          .put(sections.toByteArray())
          .array();
    }
  }

  static byte[] compress(Object value) {
    var bytes = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var out = new DeflaterOutputStream(bytes, deflater)) {
      out.write(Json.bytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Whether an object that starts so has sections. */
  static boolean isIn(byte[] start) {
    int from = VersionedJson.HEADER_BYTES;
    int to = from + MARK.length;
    return start.length >= to && Arrays.equals(start, from, to, MARK, 0, MARK.length);
  }

  static SectionedJson open(Store store, String name, byte[] start, FeatureLevel level)
      throws Damaged {
    int end = VersionedJson.HEADER_BYTES;
    while (end < start.length && start[end] != '\n') {
      end++;
    }
    Section head = level.open(name, Arrays.copyOf(start, end), Front.class).head;
    return new SectionedJson(store, name, start, end + 1, head);
  }

  /** The object with another head. Its {@code start} must be all of it. */
  byte[] with(Object otherHead, FeatureLevel level) {
    var object = new Builder();
    int from = frontBytes + head.length;
    object.sections.write(start, from, start.length - from);
    return object.seal(otherHead, level);
  }

  <T> T head(Class<T> type) throws IOException {
    return read(frontBytes, head, type);
  }

  <T> T section(Section section, Class<T> type) throws IOException {
    return read(frontBytes + head.length + section.offset, section, type);
  }

  private <T> T read(long at, Section section, Class<T> type) throws IOException {
    byte[] compressed;
    if (at + section.length <= start.length) {
      compressed = Arrays.copyOfRange(start, (int) at, (int) at + section.length);
      if (Checked.crc32c(compressed) != section.crc32c) {
        throw new Damaged(name + " is damaged: its checksum does not match");
      }
    } else {
      compressed = Checked.read(store, new Extent(name, at, section.length, section.crc32c));
    }
    try (var in = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      return Json.parse(in.readAllBytes(), type);
    }
  }
}
