package dev.reprise.capture.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.store.Extent;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks that make up a stored log, in order. Entries run across blocks, and blocks of {@link
 * SegmentFilter}s stand among them.
 *
 * <pre>
 * index = version: varint | marks' length: varint | marks | block...
 * block = object's name (empty if the same as before): varint length, UTF-8
 *         | offset: varint | length: varint | CRC32C: i32 | kind: u8 | raw length: varint
 * </pre>
 *
 * @param version 3, or 1, whose filters place a hash in another way
 * @param marks encoded {@link Mark}s; 0.1.0 wrote none for a source without a sink
 */
public record LogIndex(long version, List<Block> blocks, Bytes marks) {
  public LogIndex(List<Block> blocks, Bytes marks) {
    this(VERSION, blocks, marks);
  }

  public enum Kind {
    PLAIN,
    ZSTD,
    FILTERS
  }

  public record Block(Extent stored, Kind kind, int rawLength) {}

  private static final int VERSION = 3;
  private static final int MAX_BLOCK_BYTES = 16 << 20;

  public List<Mark> decodeMarks() {
    return Mark.decode(new ByteReader().reset(marks.array(), marks.from(), marks.to()));
  }

  /** The blocks that hold entries. */
  public List<Block> entries() {
    return blocks.stream().filter(block -> block.kind != Kind.FILTERS).toList();
  }

  /** Each has the next {@link SegmentFilter#GROUP} filters. A short log has none. */
  public List<Extent> filters() {
    return blocks.stream().filter(block -> block.kind == Kind.FILTERS).map(Block::stored).toList();
  }

  public byte[] encode() {
    var out = new ByteWriter();
    out.writeVarint(version);
    out.writeVarint(marks.length());
    out.write(marks.array(), marks.from(), marks.length());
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
      out.writeByte(
          switch (block.kind) {
            case PLAIN -> 0;
            case ZSTD -> 1;
            case FILTERS -> 2;
          });
      out.writeVarint(block.rawLength());
    }
    return out.toArray();
  }

  public static LogIndex decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    long version = in.readVarint();
    if (version != 1 && version != VERSION) {
      throw new Malformed("a log's index has format " + version + "; read it with a later release");
    }
    var marks = new Bytes(bytes, in.skip(in.readVarint()), in.position());
    List<Block> blocks = new ArrayList<>();
    String object = "";
    while (in.remaining() > 0) {
      int name = in.skip(in.readVarint());
      if (in.position() > name) {
        object = new String(bytes, name, in.position() - name, UTF_8);
      }
      var stored = new Extent(object, in.readVarint(), blockLength(in), in.readFixedInt());
      Kind kind =
          switch (in.readByte()) {
            case 0 -> Kind.PLAIN;
            case 1 -> Kind.ZSTD;
            case 2 -> Kind.FILTERS;
            default -> throw new Malformed("a log's block is of an unknown kind");
          };
      blocks.add(new Block(stored, kind, blockLength(in)));
    }
    return new LogIndex(version, blocks, marks);
  }

  private static int blockLength(ByteReader in) {
    long length = in.readVarint();
    if (length < 0 || length > MAX_BLOCK_BYTES) {
      throw new Malformed("a log's block can't be " + length + " bytes long");
    }
    return (int) length;
  }
}
