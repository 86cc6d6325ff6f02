package dev.reprise.engine.exchange;

/**
 * What a channel carries: records, then the producer's watermark, then perhaps a barrier.
 *
 * @param records whole records, which nobody changes afterwards
 * @param barrier ends the producer's epoch, or null
 */
@SuppressWarnings("ArrayRecordComponent") // Batches are passed on, never compared.
public record Batch(
    byte[] records, long watermark, @org.jspecify.annotations.Nullable Barrier barrier) {
  /** In place of a watermark: the producer has no input for now, so nobody should wait for it. */
  public static final long IDLE = Long.MAX_VALUE - 1;
}
