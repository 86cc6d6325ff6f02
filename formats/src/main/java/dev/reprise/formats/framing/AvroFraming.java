package dev.reprise.formats.framing;

import static org.apache.avro.file.DataFileConstants.CODEC;
import static org.apache.avro.file.DataFileConstants.MAGIC;
import static org.apache.avro.file.DataFileConstants.NULL_CODEC;
import static org.apache.avro.file.DataFileConstants.SYNC_SIZE;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.formats.TextLines;
import dev.reprise.formats.decoding.UnreadableLine;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.jspecify.annotations.Nullable;

/**
 * An Avro container file, a block at a time. Blocks are found by the marker that ends each, so one
 * that is damaged spoils no other.
 */
final class AvroFraming implements Framing {
  private static final Schema METADATA = Schema.createMap(Schema.create(Schema.Type.BYTES));
  private static final int ENOUGH_BYTES = 512 << 10;

  /** A block with more bytes of lines is given in parts. */
  private static final int WHOLE_BYTES = 4 << 20;

  /** Ends with the marker. */
  private byte[] header = {};

  /** Null if the file has no good header. */
  private @Nullable Schema schema;

  private byte[] context = {};
  private String codec = "";

  @Override
  public boolean readHeader(Bytes start, boolean last) {
    var in = new ByteReader().reset(start.array(), start.from(), start.to());
    try {
      if (Arrays.equals(in.array(), in.skip(MAGIC.length), in.position(), MAGIC, 0, MAGIC.length)) {
        AvroSkip.skip(METADATA, in, 0);
        in.skip(SYNC_SIZE);
        header = Arrays.copyOfRange(in.array(), start.from(), in.position());
      }
    } catch (Malformed e) {
      return last;
    }
    try (var file =
        new DataFileStream<>(new ByteArrayInputStream(header), new GenericDatumReader<>())) {
      codec = Objects.requireNonNullElse(file.getMetaString(CODEC), NULL_CODEC);
      schema = AvroSkip.checked(file.getSchema());
      context = schema.toString().getBytes(StandardCharsets.UTF_8);
    } catch (IOException | RuntimeException | StackOverflowError e) {
      schema = null;
    }
    return true;
  }

  @Override
  public byte[] context() {
    return context;
  }

  @Override
  public boolean hasBlocks() {
    return true;
  }

  @Override
  public int bytesBeforeBlocks() {
    return header.length;
  }

  @Override
  public int cut(Bytes bytes, long offset, boolean last, int limit, ByteWriter lines) {
    return cut(bytes, offset, last, limit, lines, null);
  }

  @Override
  public int cut(
      Bytes bytes,
      long offset,
      boolean last,
      int limit,
      ByteWriter lines,
      @Nullable Consumer<BlockLines> large) {
    if (schema == null) {
      UnreadableLine.write(
          "the file is not an Avro container, with a valid schema and a codec of null, deflate,"
              + " snappy, zstandard, bzip2 or xz",
          bytes,
          lines);
      return bytes.length();
    }
    if (offset < header.length) { // It may hold the marker before its end.
      return (int) Math.min(bytes.length(), header.length - offset);
    }
    int from = bytes.from();
    do {
      int end = afterMarker(new Bytes(bytes.array(), from, bytes.to()));
      if (end < 0) {
        break;
      }
      end = firstOf(new Bytes(bytes.array(), from, end));
      long blockOffset = offset + from - bytes.from();
      var block = new Bytes(bytes.array(), from, end);
      int before = lines.size();
      try {
        if (!writeRecords(schema, block, large == null ? Integer.MAX_VALUE : WHOLE_BYTES, lines)) {
          lines.size(before);
          if (from == bytes.from()) { // A cursor counts records only from its own block's start.
            Objects.requireNonNull(large).accept(open(schema, block));
            from = end;
          }
          break;
        }
      } catch (IOException | RuntimeException e) {
        lines.size(before);
        String problem = "the block at byte " + blockOffset + " is damaged: " + e.getMessage();
        UnreadableLine.write(problem, block, lines);
      }
      from = end;
    } while (limit == Integer.MAX_VALUE && lines.size() < ENOUGH_BYTES);
    if (from == bytes.from() && last) {
      UnreadableLine.write("the file ends in the middle of a block", bytes, lines);
      return bytes.length();
    }
    return from - bytes.from();
  }

  @Override
  public long lengthOfFirst(Bytes start) throws IOException {
    long length = statedLength(start.array(), start.from(), start.to());
    return length > start.length() ? length : Framing.super.lengthOfFirst(start);
  }

  /** The length of the block that starts here, marker included, or -1 if it states none. */
  private static long statedLength(byte[] array, int from, int to) {
    var in = new ByteReader().reset(array, from, to);
    try {
      long count = in.readZigzag();
      long size = in.readZigzag();
      return count < 0 || size < 0 ? -1 : size + SYNC_SIZE + in.position() - from;
    } catch (Malformed _) {
      return -1;
    }
  }

  /**
   * Where the first block ends, of bytes that have a marker only at their end. If stated lengths
   * lead just there, they are blocks whose markers are damaged, and a last one that may be sound.
   */
  private static int firstOf(Bytes blocks) {
    int first = blocks.to();
    for (int at = blocks.from(); at < blocks.to(); ) {
      long length = statedLength(blocks.array(), at, blocks.to());
      if (length < 0 || length > blocks.to() - at) {
        return blocks.to();
      }
      at += (int) length;
      first = Math.min(first, at);
    }
    return first;
  }

  private int afterMarker(Bytes bytes) {
    byte[] array = bytes.array();
    int marker = header.length - SYNC_SIZE;
    int last = bytes.to() - SYNC_SIZE;
    for (int at = bytes.from(); at <= last; at++) {
      at = TextLines.find(array, at, last, header[marker], header[marker]);
      if (Arrays.equals(array, at, at + SYNC_SIZE, header, marker, header.length)) {
        return at + SYNC_SIZE;
      }
    }
    return -1;
  }

  /** Checks all of a block, and returns whether it has written all its lines. */
  private boolean writeRecords(Schema type, Bytes block, int mostBytes, ByteWriter lines)
      throws IOException {
    try (AvroBlock records = open(type, block)) {
      for (int from = lines.size(); records.left() > 0 && lines.size() - from < mostBytes; ) {
        var _ = records.write(Long.MAX_VALUE, lines);
      }
      boolean whole = records.left() == 0;
      records.checkRest();
      return whole;
    }
  }

  private AvroBlock open(Schema type, Bytes block) throws IOException {
    var in = new ByteReader().reset(block.array(), block.from(), block.to());
    long count = in.readZigzag();
    if (count < 0 || in.readZigzag() != in.remaining() - SYNC_SIZE) {
      throw new Malformed("it does not have the length that it states");
    }
    int end = block.to() - SYNC_SIZE;
    if (!Arrays.equals(
        block.array(), end, block.to(), header, header.length - SYNC_SIZE, header.length)) {
      throw new Malformed("it does not end with the file's marker");
    }
    byte[] packed = Arrays.copyOfRange(block.array(), in.position(), end);
    return new AvroBlock(type, codec, count, packed);
  }
}
