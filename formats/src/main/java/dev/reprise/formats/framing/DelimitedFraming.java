package dev.reprise.formats.framing;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Varints;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Records;
import dev.reprise.formats.decoding.UnreadableLine;
import java.io.IOException;

/** Records that each follow their length as an unsigned varint, as Protocol Buffers' files do. */
final class DelimitedFraming implements Framing {
  @Override
  public int cut(Bytes bytes, long offset, boolean last, int limit, ByteWriter lines)
      throws IOException {
    var in = new ByteReader().reset(bytes.array(), bytes.from(), bytes.to());
    int used = 0;
    for (int count = 0; count < limit && in.remaining() > 0; count++) {
      long length = length(in);
      // With no length to go by, nothing marks where the next record starts.
      if (count == 0 && (length < 0 || (length > Records.MAX_BYTES && last))) {
        throw new IOException(
            "the record at byte %d is longer than the limit of %d bytes, or the file is not records that each follow their length"
                .formatted(offset, Records.MAX_BYTES));
      }
      if (length < 0 || length > in.remaining()) {
        break;
      }
      MessageLines.writeValue(bytes.array(), in.skip(length), in.position(), lines);
      used = in.position() - bytes.from();
    }
    if (used == 0 && last) {
      UnreadableLine.write("the file ends in the middle of a record", bytes, lines);
      return bytes.length();
    }
    return used;
  }

  @Override
  public long lengthOfFirst(Bytes start) {
    var in = new ByteReader().reset(start.array(), start.from(), start.to());
    return Math.min(length(in), Long.MAX_VALUE / 2) + in.position() - start.from();
  }

  /** A length that is cut short counts as one that more bytes could satisfy. */
  private static long length(ByteReader in) {
    boolean whole = in.remaining() >= Varints.MAX_BYTES;
    try {
      return in.readVarint();
    } catch (Malformed e) {
      return whole ? -1 : Varints.MAX_BYTES;
    }
  }
}
