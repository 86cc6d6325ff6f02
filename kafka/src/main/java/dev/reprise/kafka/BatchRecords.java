package dev.reprise.kafka;

import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/** The records of one fetched batch, which may be taken over several of a partition's turns. */
final class BatchRecords {
  /** About what a decoded record's objects take of the heap, besides its bytes. */
  private static final int RECORD_OVERHEAD = 200;

  private final RecordBatch batch;
  private final DecompressionBudget decompression;
  private final Queue<Record> ahead = new ArrayDeque<>();
  private @Nullable CloseableIterator<Record> decoder;
  private int decoded;
  private boolean keptOpen;
  private boolean allDecoded;

  BatchRecords(RecordBatch batch, DecompressionBudget decompression) {
    this.batch = batch;
    this.decompression = decompression;
  }

  boolean hasNext() {
    if (ahead.isEmpty() && !allDecoded) {
      decode();
    }
    return !ahead.isEmpty();
  }

  /** Call it only after {@link #hasNext}. */
  Record next() {
    return ahead.remove();
  }

  /**
   * Ends the partition's turn. Unless its decompressor may stay open, it decodes ahead and closes
   * that. The rest of a batch that is too large for this is later decompressed from its start
   * again.
   */
  void pause() {
    if (decoder == null || keptOpen || !batch.isCompressed()) {
      return;
    }
    keptOpen = decompression.tryKeepOpen();
    if (!keptOpen) {
      for (long room = decompression.aheadBytes(); room > 0 && !allDecoded; ) {
        room -= decode() + (long) RECORD_OVERHEAD;
      }
      close();
    }
  }

  /** Decodes the next record, if there is one, and returns its size. */
  private int decode() {
    if (decoder == null) {
      decoder = batch.streamingIterator(decompression.buffers);
      for (int i = 0; i < decoded; i++) {
        var _ = decoder.next();
      }
    }
    if (!decoder.hasNext()) {
      allDecoded = true;
      close();
      return 0;
    }
    Record record = decoder.next();
    ahead.add(record);
    decoded++;
    return record.sizeInBytes();
  }

  /** Frees the decompressor, which may hold native memory. */
  void close() {
    if (decoder != null) {
      decoder.close();
      decoder = null;
    }
    if (keptOpen) {
      keptOpen = false;
      decompression.release();
    }
  }
}
