package dev.reprise.kafka;

import dev.reprise.kafka.Intent.Progress;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Works out from a partition's batches how many of an {@link Intent}'s records are committed there.
 *
 * <p>The first commit or abort of the producer decides. After missing offsets it proves nothing,
 * since they may have held an earlier one.
 *
 * <p>An intent that begins a transaction does not count its records, nor does the marker of an
 * earlier release. They are counted by the sequence numbers in the log, through any number of
 * commits, up to the producer's fence.
 */
final class ProducerTrail implements ReadBack.Reader {
  private final long producerId;
  private final short producerEpoch;
  private final long successorId;
  private final boolean counting;
  private final int firstSequence;
  private int nextSequence;
  private long position;
  private long open;
  private long committed;
  private boolean gap;
  private boolean aborted;
  private boolean showsCommit;
  private boolean ended;

  /** {@code successorId} is the lane's producer id now, which Kafka changes now and then. */
  ProducerTrail(Intent intent, int partition, long successorId) {
    Progress progress = intent.partitions().get(partition);
    this.successorId = successorId;
    producerId = intent.producerId();
    producerEpoch = intent.producerEpoch();
    firstSequence = nextSequence = progress.sequence();
    position = progress.offset();
    counting = progress.open() == Progress.UNCOUNTED;
    open = counting ? 0 : progress.open();
  }

  @Override
  public long position() {
    return position;
  }

  /** Takes note that the log has only the offsets from {@code start} to before {@code end}. */
  void confineTo(long start, long end) {
    ended = position > end;
    gap = ended || position < start;
    position = Math.max(position, start);
  }

  @Override
  public void take(RecordBatch batch) {
    boolean counted =
        counting
            && !batch.isControlBatch()
            && batch.producerId() == producerId
            && batch.producerEpoch() == producerEpoch;
    // A hole that the producer's own missing records fill has no room for a marker.
    int ownMissing = counted ? (batch.baseSequence() - nextSequence) & Integer.MAX_VALUE : 0;
    gap |= batch.baseOffset() > position + ownMissing;
    position = batch.nextOffset();
    if (batch.producerId() != producerId) {
      // A fence under a new producer id ends nothing that the old one is known to have open.
      ended |= batch.producerId() == successorId && (open == 0 || gap);
    } else if (batch.isControlBatch()) {
      end(batch);
    } else if (counted) {
      nextSequence = batch.lastSequence() + 1;
      open = ((nextSequence - firstSequence) & Integer.MAX_VALUE) - committed;
    }
  }

  private void end(RecordBatch batch) {
    boolean fence = batch.producerEpoch() > producerEpoch;
    var records = batch.iterator();
    if (!records.hasNext()) {
      gap = true; // Compaction has emptied it, so nothing says which way it went.
    } else if (ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT) {
      aborted |= open > 0;
    } else {
      gap |= aborted && open > 0; // No count describes committed records that follow aborted ones.
      committed += gap ? 0 : open;
      showsCommit = !gap;
    }
    open = 0;
    ended = !counting || fence;
  }

  @Override
  public boolean ended() {
    return ended;
  }

  /** Whether the first marker after the records is known to be a commit. */
  boolean showsCommit() {
    return showsCommit;
  }

  /** How many records are known to be committed. */
  long committed() {
    return committed;
  }

  /** Whether more may have been committed than the log now shows. */
  boolean unsure() {
    return gap;
  }
}
