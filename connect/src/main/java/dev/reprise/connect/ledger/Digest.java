package dev.reprise.connect.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.record.Keys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * All that release 0.4.0 kept of a file that was not among the last 500 to be deleted. A page of
 * them has these three numbers of each, big-endian.
 *
 * @param nameHash the {@code hashCode} of the file's name
 * @param check of the name and the bytes that were read
 * @param length how many those were
 */
public record Digest(int nameHash, int check, long length) {
  static List<Digest> inPage(byte[] page) {
    List<Digest> digests = new ArrayList<>();
    for (var bytes = ByteBuffer.wrap(page); bytes.hasRemaining(); ) {
      digests.add(new Digest(bytes.getInt(), bytes.getInt(), bytes.getLong()));
    }
    return digests;
  }

  /** The checksum of the bytes, if the file had this name. */
  public int crc32c(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return (int) Keys.hash(bytes, 0, bytes.length) ^ check;
  }
}
