package dev.reprise.engine.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.bytes.Malformed;
import dev.reprise.store.Extent;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks that make up a stored log, in order. Entries run across blocks.
 *
 * <pre>
 * index = version: varint | block...
 * block = object's name (empty if the same as before): varint length, UTF-8
 *         | offset: varint | length: varint | CRC32C: i32 | codec: u8 | raw length: varint
 * </pre>
 */
public record LogIndex(List<Block> blocks) {
  public enum Compression {
    NONE,
    ZSTD
  }

  public record Block(Extent stored, Compression compression, int rawLength) {}

  private static final int VERSION = 1;
  private static final int MAX_BLOCK_BYTES = 16 << 20;

  public byte[] encode() {
    var out = new ByteWriter();
    out.writeVarint(VERSION);
    String object = "";
    for (Block block : blocks) {
      Extent stored = block.stored();
      byte[] name = (stored.object().equals(object) ? "" : stored.object()).getBytes(UTF_8);
      object = stored.object();
      out.writeVarint(name.length);
      out.write(name);
      out.writeVarint(stored.offset());
      out.writeVarint(stored.length());
      out.writeFixedInt(stored.crc32c());
      out.writeByte(block.compression() == Compression.ZSTD ? 1 : 0);
      out.writeVarint(block.rawLength());
    }
    return out.toArray();
  }

  public static LogIndex decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    long version = in.readVarint();
    if (version != VERSION) {
      throw new Malformed("a log's index has format " + version + "; read it with a later release");
    }
    List<Block> blocks = new ArrayList<>();
    String object = "";
    while (in.remaining() > 0) {
      int name = in.skip(in.readVarint());
      if (in.position() > name) {
        object = new String(bytes, name, in.position() - name, UTF_8);
      }
      var stored = new Extent(object, in.readVarint(), blockLength(in), in.readFixedInt());
      Compression compression =
          switch (in.readByte()) {
            case 0 -> Compression.NONE;
            case 1 -> Compression.ZSTD;
            default -> throw new Malformed("a log's block has an unknown codec");
          };
      blocks.add(new Block(stored, compression, blockLength(in)));
    }
    return new LogIndex(blocks);
  }

  private static int blockLength(ByteReader in) {
    long length = in.readVarint();
    if (length < 0 || length > MAX_BLOCK_BYTES) {
      throw new Malformed("a log's block can't be " + length + " bytes long");
    }
    return (int) length;
  }
}
