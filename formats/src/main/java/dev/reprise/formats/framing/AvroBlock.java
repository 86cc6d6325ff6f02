package dev.reprise.formats.framing;

import com.github.luben.zstd.ZstdInputStream;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Records;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.avro.Schema;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.xerial.snappy.Snappy;

/**
 * One block of an Avro container, expanded only as far as its records are taken. The library
 * expands a block whole, in several copies, and gives xz whatever dictionary a block names.
 */
final class AvroBlock implements BlockLines {
  private static final int MOST_BYTES = 200 << 20;
  private static final int PART_BYTES = 512 << 10;
  private static final long HEAP = Runtime.getRuntime().maxMemory();

  /** A record is held several times over on its way to its task. */
  private static final long RECORD_BYTES = Math.clamp(HEAP / 16, Records.MAX_BYTES, MOST_BYTES);

  /** Enough for the 64 MiB dictionary of xz's highest level. */
  private static final int XZ_KIB = 66 << 10;

  private static final int USUAL_XZ_BYTES = 8 << 20;

  private final Schema type;
  private final long count;
  private final InputStream expanded;
  private final ByteReader in;
  private long codecBytes;
  private long expandedBytes;
  private boolean ended;
  private long left;

  /** Its methods throw {@link Malformed} or an {@link IOException} if the block is damaged. */
  AvroBlock(Schema type, String codec, long count, byte[] packed) throws IOException {
    this.type = type;
    this.count = count;
    left = count;
    codecBytes = packed.length;
    expanded = expand(codec, packed);
    in = new ByteReader().reset(new byte[Math.clamp(8L * packed.length, 256, PART_BYTES)], 0, 0);
  }

  private InputStream expand(String codec, byte[] packed) throws IOException {
    var bytes = new ByteArrayInputStream(packed);
    return switch (codec) {
      case "null" -> bytes;
      case "deflate" ->
          new InflaterInputStream(bytes, new Inflater(true), 16 << 10) {
            // The count of records shows whether a stream with no final part lacks any.
            @Override
            public int read(byte[] into, int from, int length) throws IOException {
              try {
                return super.read(into, from, length);
              } catch (EOFException _) {
                return -1;
              }
            }

            @Override
            public void close() {
              inf.end();
            }
          };
      case "snappy" -> new ByteArrayInputStream(unsnap(packed));
      case "zstandard" -> new ZstdInputStream(bytes);
      case "bzip2" -> new BZip2CompressorInputStream(bytes);
      case "xz" -> {
        codecBytes += USUAL_XZ_BYTES;
        yield XZCompressorInputStream.builder()
            .setInputStream(bytes)
            .setMemoryLimitKiB(XZ_KIB)
            .get();
      }
      default -> throw new Malformed("its codec " + codec + " is not known");
    };
  }

  /** Snappy's blocks can't be expanded in parts. A checksum follows each. */
  private byte[] unsnap(byte[] packed) throws IOException {
    int length = packed.length - Integer.BYTES;
    int size = length > 0 ? Snappy.uncompressedLength(packed, 0, length) : -1;
    if (size < 0 || size > Math.min(MOST_BYTES, HEAP / 4)) {
      throw new Malformed("it expands to more than the limit");
    }
    var whole = new byte[size];
    Snappy.uncompress(packed, 0, length, whole, 0);
    var crc = new CRC32();
    crc.update(whole);
    if ((int) crc.getValue() != ByteBuffer.wrap(packed).getInt(length)) {
      throw new Malformed("its checksum is wrong");
    }
    codecBytes = size;
    return whole;
  }

  @Override
  public long left() {
    return left;
  }

  @Override
  public int write(long limit, ByteWriter lines) throws IOException {
    int written = 0;
    for (int from = lines.size(); written < limit && left > 0; ) {
      int start = next();
      MessageLines.writeValue(in.array(), start, in.position(), lines);
      written++;
      if (lines.size() - from >= PART_BYTES) {
        break;
      }
    }
    return written;
  }

  /** Passes over the records that are left, and checks that the block ends with them. */
  void checkRest() throws IOException {
    while (left > 0) {
      var _ = next();
    }
    if (in.remaining() > 0 || expanded.read() >= 0) {
      throw new Malformed("it has more records than it states");
    }
  }

  /** Moves past a record, and returns where it starts. */
  private int next() throws IOException {
    if (expandedBytes == 0 && !ended) {
      expandMore();
    }
    while (true) {
      if (count > (ended ? expandedBytes : MOST_BYTES)) {
        throw new Malformed("it has fewer records than it states");
      }
      int start = in.position();
      try {
        AvroSkip.skip(type, in, 0);
        left--;
        return start;
      } catch (Malformed e) {
        if (ended) {
          throw e;
        }
        in.position(start);
        expandMore();
      }
    }
  }

  private void expandMore() throws IOException {
    byte[] window = in.array();
    int kept = in.remaining();
    if (kept < window.length) {
      System.arraycopy(window, in.position(), window, 0, kept);
    } else if (kept < RECORD_BYTES) {
      window = Arrays.copyOf(window, (int) Math.min(2L * kept, RECORD_BYTES));
    } else {
      throw new Malformed("a record does not end within " + RECORD_BYTES + " bytes");
    }
    int got = expanded.readNBytes(window, kept, window.length - kept);
    ended = kept + got < window.length;
    expandedBytes += got;
    if (expandedBytes > MOST_BYTES) {
      throw new Malformed("it expands to more than the limit");
    }
    in.reset(window, 0, kept + got);
  }

  @Override
  public long heldBytes() {
    return codecBytes + in.array().length;
  }

  @Override
  public void close() throws IOException {
    expanded.close();
  }
}
