package dev.reprise.engine.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.reprise.engine.bytes.Malformed;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;

/** The bytes of a log in the store, checked and decompressed a block at a time. */
public final class StoredLog extends InputStream {
  private final Store store;
  private final Iterator<LogIndex.Block> blocks;
  private byte[] block = new byte[0];
  private int position;

  public StoredLog(Store store, TaskLog log) throws IOException {
    this.store = store;
    this.blocks = LogIndex.decode(Checked.read(store, log.index())).blocks().iterator();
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
      block = load(blocks.next());
      position = 0;
    }
    return true;
  }

  private byte[] load(LogIndex.Block next) throws IOException {
    byte[] stored = Checked.read(store, next.stored());
    try {
      return switch (next.compression()) {
        case NONE -> stored;
        case ZSTD -> Zstd.decompress(stored, next.rawLength());
      };
    } catch (ZstdException e) {
      throw new Malformed("a block of " + next.stored().object() + " can't be decompressed: " + e);
    }
  }
}
