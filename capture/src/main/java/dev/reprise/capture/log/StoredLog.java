package dev.reprise.capture.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The bytes of a log in the store, checked and decompressed a block at a time. */
public final class StoredLog extends InputStream {
  private static final int READS_AHEAD = 8;
  private static final int BLOCKS_A_READ = 8;

  private final ReadAhead<byte[]> blocks;
  private long passed;
  private byte[] block = new byte[0];
  private int position;

  public StoredLog(Store store, TaskLog log) throws IOException {
    this(store, log, READS_AHEAD);
  }

  /** Keeps {@code ahead} reads under way. */
  public StoredLog(Store store, TaskLog log, int ahead) throws IOException {
    LogIndex index = LogIndex.decode(Checked.read(store, log.index()));
    this.blocks = ReadAhead.of(adjacent(index.entries()), ahead, next -> load(store, next));
  }

  /** How many bytes have been read. */
  public long position() {
    return passed + position;
  }

  @Override
  public int read() throws IOException {
    return fill() ? block[position++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, block.length - position);
    System.arraycopy(block, position, into, offset, count);
    position += count;
    return count;
  }

  private boolean fill() throws IOException {
    while (position == block.length) {
      if (!blocks.hasNext()) {
        return false;
      }
      passed += block.length;
      block = blocks.next();
      position = 0;
    }
    return true;
  }

  /** Groups the blocks that lie end to end in one object. */
  private static List<List<LogIndex.Block>> adjacent(List<LogIndex.Block> blocks) {
    List<List<LogIndex.Block>> groups = new ArrayList<>();
    for (LogIndex.Block block : blocks) {
      if (groups.isEmpty()
          || groups.getLast().size() == BLOCKS_A_READ
          || !follows(block.stored(), groups.getLast().getLast().stored())) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(block);
    }
    return groups;
  }

  private static boolean follows(Extent next, Extent before) {
    return next.object().equals(before.object())
        && next.offset() == before.offset() + before.length();
  }

  /** Blocks that lie end to end, in one read, checked and decompressed. */
  public static byte[] load(Store store, List<LogIndex.Block> blocks) throws IOException {
    Extent first = blocks.getFirst().stored();
    int length = 0;
    int crc = 0;
    for (LogIndex.Block block : blocks) {
      crc = Checked.concatenate(crc, block.stored().crc32c(), block.stored().length());
      length += block.stored().length();
    }
    byte[] stored = Checked.read(store, new Extent(first.object(), first.offset(), length, crc));
    if (blocks.stream().noneMatch(block -> block.kind() == LogIndex.Kind.ZSTD)) {
      return stored;
    }
    var raw = new ByteWriter(blocks.stream().mapToInt(LogIndex.Block::rawLength).sum());
    int at = 0;
    for (LogIndex.Block block : blocks) {
      byte[] bytes = Arrays.copyOfRange(stored, at, at + block.stored().length());
      at += bytes.length;
      try {
        raw.write(
            block.kind() == LogIndex.Kind.ZSTD ? Zstd.decompress(bytes, block.rawLength()) : bytes);
      } catch (ZstdException e) {
        throw new Malformed("a block of " + first.object() + " can't be decompressed: " + e);
      }
    }
    return raw.toArray();
  }
}
