package dev.reprise.runtime;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.state.KeyedState;

/** Keys whose state is to be read together. */
final class GatheredKeys {
  private static final int MOST = 256;

  private final ByteWriter bytes = new ByteWriter();
  private final int[] offsets = new int[MOST];
  private final int[] lengths = new int[MOST];
  private final long[] hashes = new long[MOST];
  private int count;

  boolean hasRoom() {
    return count < MOST;
  }

  void add(byte[] key, int offset, int length, long hash) {
    offsets[count] = bytes.size();
    lengths[count] = length;
    hashes[count++] = hash;
    bytes.write(key, offset, length);
  }

  void prefetch(KeyedState state) {
    state.prefetch(bytes.array(), offsets, lengths, hashes, count);
  }
}
