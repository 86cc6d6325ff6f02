package dev.reprise.connect.source;

import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.formats.InputCompression;
import dev.reprise.store.manifest.Position;
import java.util.OptionalInt;

/** Takes from a stored position in a folder's file the CRC32C of all the bytes before it. */
public final class ReadChecksum {
  private ReadChecksum() {}

  /** Empty for a compressed file, and for one whose start release 0.1.0 read. */
  public static OptionalInt of(String file, Position at) {
    if (at.note() == null || InputCompression.ofName(file) != null) {
      return OptionalInt.empty();
    }
    ReadSoFar read = ReadSoFar.of(new Cursor(at.offset(), at.note()));
    return read.from() == 0 ? OptionalInt.of(read.crc32c()) : OptionalInt.empty();
  }
}
