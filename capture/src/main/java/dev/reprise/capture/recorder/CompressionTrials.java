package dev.reprise.capture.recorder;

import java.util.HashMap;
import java.util.Map;

/**
 * Learns which of a pipeline's logs are worth compressing. Packed rows and lines shrink by a fifth,
 * for half as much CPU as the pipeline takes; text that could not be packed shrinks far more. Only
 * the packer's thread uses it.
 */
public final class CompressionTrials {
  private static final double LEAST_SAVING = 1.0 / 3;
  private static final int BYTES_SKIPPED_FOR_EACH_TRIED = 64;

  private final Map<String, Long> bytesToSkip = new HashMap<>();

  /** Whether to compress the operator's next block. */
  boolean worthTrying(String operator, int bytes) {
    long left = bytesToSkip.getOrDefault(operator, 0L);
    bytesToSkip.put(operator, Math.max(0, left - bytes));
    return left == 0;
  }

  void tried(String operator, int bytes, int compressedBytes) {
    if (bytes - compressedBytes < LEAST_SAVING * bytes) {
      bytesToSkip.put(operator, (long) BYTES_SKIPPED_FOR_EACH_TRIED * bytes);
    }
  }
}
