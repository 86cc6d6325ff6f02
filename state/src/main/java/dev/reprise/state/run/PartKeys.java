package dev.reprise.state.run;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.record.Keys;
import java.util.Arrays;

/**
 * A key's parts are stored as cells of their own, so they are cached, flushed and compacted one by
 * one. They share the high half of their owner's hash, which keeps them in its key group and beside
 * it in every run.
 *
 * <pre>
 * part key = owner's key | part id: i64 | "PART"
 * </pre>
 *
 * A part's hash is never the hash of its key, which tells it from any key that a pipeline can use.
 */
public final class PartKeys {
  private static final int SUFFIX_BYTES = 12;
  private static final int TAG = 0x54524150;
  private static final long HIGH_HALF = -1L << 32;

  private PartKeys() {}

  /** Gives {@code key} the key of a part in place of what it holds. */
  public static void key(byte[] owner, int offset, int length, long id, ByteWriter key) {
    key.clear();
    key.writeFew(owner, offset, length);
    key.writeFixedLong(id);
    key.writeFixedInt(TAG);
  }

  public static long hash(long ownerHash, ByteWriter key) {
    long own = Keys.hash(key.array(), 0, key.size());
    long hash = (ownerHash & HIGH_HALF) | (own & ~HIGH_HALF);
    return hash == own ? hash ^ 1 : hash;
  }

  /** The hashes that a key's parts can have. A few other keys may lie there too. */
  public static HashRange range(long ownerHash) {
    return new HashRange(ownerHash & HIGH_HALF, ownerHash | ~HIGH_HALF);
  }

  /** True of every part, and of few other cells. */
  static boolean mayBePart(byte[] bytes, int offset, int keyLength) {
    return keyLength >= SUFFIX_BYTES && LittleEndian.getInt(bytes, offset + keyLength - 4) == TAG;
  }

  /** What a partition's filter holds to say that it has parts in this hash's range. */
  static long filterMark(long hash) {
    return (hash & HIGH_HALF) | hash >>> 32;
  }

  public static boolean isPart(StoredCell cell) {
    return mayBePart(cell.bytes(), 0, cell.keyLength())
        && cell.hash() != Keys.hash(cell.bytes(), 0, cell.keyLength());
  }

  public static byte[] owner(StoredCell part) {
    return Arrays.copyOf(part.bytes(), part.keyLength() - SUFFIX_BYTES);
  }

  public static long id(StoredCell part) {
    return LittleEndian.getLong(part.bytes(), part.keyLength() - SUFFIX_BYTES);
  }
}
