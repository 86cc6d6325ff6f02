package dev.reprise.engine.exchange;

/**
 * What a channel carries: records, then the producer's watermark, then perhaps a barrier.
 *
 * @param records whole records, which nobody changes afterwards
 * @param barrier ends the producer's epoch, or null
 */
@SuppressWarnings("ArrayRecordComponent") // Batches are passed on, never compared.
public record Batch(
    byte[] records, long watermark, @org.jspecify.annotations.Nullable Barrier barrier) {}
