package dev.reprise.runtime.exchange;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.output.ReadingPositions;
import dev.reprise.engine.output.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * What a channel carries: records, then the producer's watermark.
 *
 * @param array starts with {@code length} bytes of whole records, which may be packed
 * @param stamps those of a keyed operator's task speak for all of that operator's tasks
 * @param barrier one that every producer of the shuffle has sent, or null. Only the consumer's node
 *     sets it
 * @param borrowed whether the array is used again after {@link #release}
 */
@SuppressWarnings("ArrayRecordComponent") // Batches are passed on, never compared.
public record Batch(
    byte[] array,
    int length,
    Stamps stamps,
    ReadingPositions positions,
    long watermark,
    @Nullable Barrier barrier,
    boolean borrowed) {
  /** In place of a watermark: the producer has no input for now. See {@link Idleness}. */
  public static final long IDLE = Long.MAX_VALUE - 1;

  public Batch(byte[] records, long watermark, @Nullable Barrier barrier) {
    this(records, Stamps.NONE, watermark, barrier);
  }

  public Batch(byte[] records, Stamps stamps, long watermark, @Nullable Barrier barrier) {
    this(records, records.length, stamps, ReadingPositions.NONE, watermark, barrier, false);
  }

  /** One with no records. */
  static Batch saying(long watermark) {
    return new Batch(new byte[0], watermark, null);
  }

  /** A batch whose records the caller has yet to fill in. */
  public static Batch blank(int length, Stamps stamps, ReadingPositions positions, long watermark) {
    boolean borrowed = SpareArrays.holds(length);
    byte[] array = borrowed ? SpareArrays.take(length) : new byte[length];
    return new Batch(array, length, stamps, positions, watermark, null, borrowed);
  }

  public static Batch copyOf(
      Bytes records, Stamps stamps, ReadingPositions positions, long watermark) {
    Batch batch = blank(records.length(), stamps, positions, watermark);
    System.arraycopy(records.array(), records.from(), batch.array, 0, batch.length);
    return batch;
  }

  public Bytes records() {
    return new Bytes(array, 0, length);
  }

  /** Says that nobody will read the records again. Its last holder may call this, once. */
  public void release() {
    if (borrowed) {
      SpareArrays.give(array);
    }
  }
}
