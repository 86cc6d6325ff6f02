package dev.reprise.engine.operator;

import dev.reprise.data.bytes.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The parts that a task last read or wrote, as they are in its state. A busy key's events go down
 * the same few paths of its trees, and would otherwise find and copy every node again.
 */
final class RecentParts {
  private static final int PLACES = 128;
  private static final int LARGEST_BYTES = 2048;

  private final byte[][] owners = new byte[PLACES][];
  private final long[] ids = new long[PLACES];
  private final byte[] @Nullable [] parts = new byte[PLACES][];

  /** One array stands for a key for as long as its events come in a row. */
  private byte[] owner = {};

  private int ownerHash;

  private void select(ByteReader key) {
    if (!Arrays.equals(owner, 0, owner.length, key.array(), key.position(), key.limit())) {
      owner = Arrays.copyOfRange(key.array(), key.position(), key.limit());
      ownerHash = (Arrays.hashCode(owner) * 0x9E3779B9) >>> 16;
    }
  }

  byte @Nullable [] get(ByteReader key, long id) {
    select(key);
    int place = place(id);
    return ids[place] == id && Arrays.equals(owners[place], owner) ? parts[place] : null;
  }

  /** Null says that the part has been removed. */
  void put(ByteReader key, long id, byte @Nullable [] bytes) {
    select(key);
    int place = place(id);
    owners[place] = owner;
    ids[place] = id;
    parts[place] = bytes != null && bytes.length + owner.length <= LARGEST_BYTES ? bytes : null;
  }

  private int place(long id) {
    return (ownerHash + (int) id) & (PLACES - 1);
  }
}
