package dev.reprise.state;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.state.memory.Prefetched;
import dev.reprise.state.run.Timer;
import dev.reprise.store.manifest.Run;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One task's state: for each key, an optional value, an optional wake time, and numbered parts for
 * what is too large to rewrite whole. What it returns depends on the data alone. Only the task's
 * thread calls it; a call may block on a cold read, and throws {@link java.io.UncheckedIOException}
 * if that fails or is interrupted, after which the state must be closed. No key is current after a
 * prefetch or a snapshot.
 */
public interface KeyedState extends AutoCloseable {
  long NO_WAKE = Timer.NO_WAKE;
  int MAX_VALUE_BYTES = 16 << 20;

  /** A part of a tree may hold two entries of the largest size. */
  int MAX_PART_BYTES = 2 * MAX_VALUE_BYTES + (1 << 20);

  static void checkSize(int length) {
    if (length > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "a value in state is %,d bytes, and the most is %,d; keep it in a list or map"
              .formatted(length, MAX_VALUE_BYTES));
    }
  }

  /**
   * Says which keys are about to be selected, so that their slots are touched and their cold
   * entries read together. Key {@code i} is at {@code keyOffsets[i]} of {@code keys}.
   */
  void prefetch(byte[] keys, int[] keyOffsets, int[] keyLengths, long[] hashes, int count);

  /** As {@link #prefetch}, for keys whose turn is some way off. It may not wait for their reads. */
  default void expect(byte[] keys, int[] keyOffsets, int[] keyLengths, long[] hashes, int count) {
    prefetch(keys, keyOffsets, keyLengths, hashes, count);
  }

  /** Whether cold reads take so long that it pays to prefetch keys well before they are needed. */
  default boolean readsSlowly() {
    return false;
  }

  /** The shortcut to the keys last prefetched. It is always the same object. */
  default Prefetched prefetched() {
    return new Prefetched();
  }

  /** Makes a key current. The caller leaves its bytes alone until it selects another. */
  void select(byte[] key, int offset, int length, long hash);

  /**
   * Points {@code value} at a copy of the current key's value, from offset 0 and until the next
   * read; false if it has none.
   */
  boolean read(ByteReader value);

  /** Throws {@link IllegalArgumentException} past {@link #MAX_VALUE_BYTES}. */
  void write(byte[] value, int offset, int length);

  void remove();

  /** The current key's wake time, or {@link #NO_WAKE}. */
  long wake();

  void wake(long time);

  /** A copy of one of the current key's parts, or null. A key with no value must have none. */
  byte @Nullable [] readPart(long id);

  /** Copies one of the current key's parts to a buffer, and says whether there is one. */
  default boolean readPart(long id, PartBuffer into) {
    byte[] bytes = readPart(id);
    if (bytes != null) {
      into.open(id, bytes, 0, bytes.length);
    }
    return bytes != null;
  }

  /** Whether reading one of the current key's parts would have to look in the runs. */
  default boolean isCold(long partId) {
    return false;
  }

  /** Says which of the current key's parts are about to be read, so that cold reads overlap. */
  default void prefetchParts(long[] ids) {}

  /** Sets one of the current key's parts, which is new or else was read into this buffer. */
  default void writePart(PartBuffer part) {
    writePart(part.id(), part.toArray());
  }

  /** Sets one of the current key's parts, or with null removes it, without reading it. */
  void writePart(long id, byte @Nullable [] bytes);

  /** Sets the current key's value and its wake time. */
  default void write(ByteWriter value, long wake) {
    write(value.array(), 0, value.size());
    wake(wake);
  }

  /** Selects a key, and sets its value and its wake time. */
  default void put(byte[] key, int offset, int length, long hash, ByteWriter value, long wake) {
    select(key, offset, length, hash);
    write(value, wake);
  }

  /** Gives a key that holds nothing all that the cell has. */
  default void put(Cell cell) {
    byte[] key = cell.key();
    select(key, 0, key.length, Runs.hash(key));
    byte[] value = cell.value();
    if (value != null) {
      write(value, 0, value.length);
    }
    cell.parts().forEach(part -> writePart(part.id(), part.bytes()));
    if (cell.wake() != NO_WAKE) {
      wake(cell.wake());
    }
  }

  /**
   * All that the current key holds, leaving out the parts beyond about {@code maxPartBytes}. This
   * passes over all of the task's memory, so it is for crashes and single keys.
   */
  Cell cell(long maxPartBytes);

  /**
   * Finds the first key to wake, in order of time, unsigned key hash and unsigned key bytes. It
   * stays first until its wake time is changed. No key is current afterwards.
   *
   * @param key is cleared and given the key
   * @return its wake time, or {@link #NO_WAKE} if none is at or before {@code upTo}
   */
  long firstDue(long upTo, ByteWriter key);

  /**
   * Ends an epoch. The task carries on at once, while the epoch's changes upload.
   *
   * @return the runs, newest first, that hold the state as of this call, once all are durable
   */
  CompletableFuture<List<Run>> snapshot(long epoch);

  /**
   * Closes it. If it has not changed since its last snapshot, its memory is kept for a few seconds,
   * for a task that starts from that.
   */
  default void closeForSuccessor() {
    close();
  }

  @Override
  void close();
}
