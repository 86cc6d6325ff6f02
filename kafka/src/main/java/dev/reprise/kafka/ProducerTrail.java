package dev.reprise.kafka;

import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Works out from a partition's batches how many of one producer's records are committed there.
 *
 * <p>A producer numbers its records in each partition, so its last committed batch gives the count,
 * whatever has been deleted before it. Offsets that are missing after that batch may hide more.
 */
final class ProducerTrail {
  private final long producerId;
  private final short producerEpoch;
  private final long successorId;
  private final int firstSequence;

  /** Whether compaction has had the time to remove a commit as well as its records. */
  private final boolean commitsMayBeGone;

  private long position;

  /** The sequence numbers after the last committed record, and after the last that was seen. */
  private int committed;

  private int seen;

  /** The last batch that was seen has had no commit or abort. */
  private boolean open;

  /** Offsets are missing since the last batch that was seen. */
  private boolean hole;

  private boolean unsure;
  private boolean aborted;
  private boolean broken;
  private boolean fenced;

  /**
   * Follows the marker's producer.
   *
   * @param successorId the lane's producer id now, which Kafka changes now and then
   */
  ProducerTrail(EpochMarker marker, long successorId, boolean commitsMayBeGone) {
    this.producerId = marker.producerId();
    this.producerEpoch = marker.producerEpoch();
    this.successorId = successorId;
    this.commitsMayBeGone = commitsMayBeGone;
    position = marker.offset();
    firstSequence = committed = seen = marker.sequence();
  }

  /** Starts just after a batch whose transaction is open. Only that batch's last record counts. */
  static ProducerTrail after(long producerId, short producerEpoch, long offset) {
    var start = new EpochMarker(offset, 0, 0, producerId, producerEpoch, 0, 0, 0, null);
    var trail = new ProducerTrail(start, producerId, false);
    trail.seen = 1;
    trail.open = true;
    return trail;
  }

  /** The offset to read next. */
  long position() {
    return position;
  }

  /** Goes on from elsewhere, because the log does not have what was at the position. */
  void jumpTo(long offset) {
    position = offset;
    hole = unsure = true;
  }

  void take(RecordBatch batch) {
    if (batch.baseOffset() > position) {
      hole = true;
      unsure |= commitsMayBeGone;
    }
    position = batch.nextOffset();
    if (batch.producerId() != producerId) {
      fenced |= batch.producerId() == successorId && !open;
      return;
    }
    if (batch.isControlBatch()) {
      end(batch);
    } else if (batch.producerEpoch() == producerEpoch) {
      // If it follows on from the last one, then nothing of this producer's is missing between.
      unsure &= open || aborted || batch.baseSequence() != committed;
      seen = DefaultRecordBatch.incrementSequence(batch.lastSequence(), 1);
      open = true;
      hole = false;
    }
    fenced |= batch.producerEpoch() > producerEpoch && !open;
  }

  private void end(RecordBatch batch) {
    var records = batch.iterator();
    if (!records.hasNext()) {
      // Compaction has emptied it, so nothing says which way it went.
      unsure |= hole;
    } else if (ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT) {
      aborted |= open;
    } else if (open) {
      broken |= aborted;
      committed = seen;
      unsure = hole;
    } else {
      unsure |= hole;
    }
    open = false;
  }

  /** The partition takes nothing more from this producer, so the rest of it can't matter. */
  boolean fenced() {
    return fenced;
  }

  boolean open() {
    return open;
  }

  /** How many records are known to be committed. */
  int committed() {
    return (committed - firstSequence) & Integer.MAX_VALUE;
  }

  /** More may have been committed, and deleted since. */
  boolean unsure() {
    return unsure;
  }

  /** Some records were aborted and later ones committed, which no count can describe. */
  boolean broken() {
    return broken;
  }
}
