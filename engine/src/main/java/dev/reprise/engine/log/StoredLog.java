package dev.reprise.engine.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.reprise.engine.bytes.Malformed;
import dev.reprise.store.Checked;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.io.InputStream;

/** The bytes of a log in the store, checked and decompressed a block at a time. */
public final class StoredLog extends InputStream {
  private static final int BLOCKS_AHEAD = 16;

  private final ReadAhead<byte[]> blocks;
  private long passed;
  private byte[] block = new byte[0];
  private int position;

  public StoredLog(Store store, TaskLog log) throws IOException {
    this(store, log, BLOCKS_AHEAD);
  }

  /** Keeps reads of {@code ahead} blocks under way. */
  public StoredLog(Store store, TaskLog log, int ahead) throws IOException {
    LogIndex index = LogIndex.decode(Checked.read(store, log.index()));
    this.blocks = ReadAhead.of(index.entries(), ahead, next -> load(store, next));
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

  /** One block, checked and decompressed. */
  public static byte[] load(Store store, LogIndex.Block next) throws IOException {
    byte[] stored = Checked.read(store, next.stored());
    try {
      return next.kind() == LogIndex.Kind.ZSTD ? Zstd.decompress(stored, next.rawLength()) : stored;
    } catch (ZstdException e) {
      throw new Malformed("a block of " + next.stored().object() + " can't be decompressed: " + e);
    }
  }
}
