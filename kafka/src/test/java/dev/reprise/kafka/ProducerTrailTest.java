package dev.reprise.kafka;

import static org.apache.kafka.common.record.internal.ControlRecordType.ABORT;
import static org.apache.kafka.common.record.internal.ControlRecordType.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Logs that a broker can't be made to hold on demand. TornIT has those that it can. */
class ProducerTrailTest {
  private static final long OWN = 7;
  private static final long NEXT = 8;
  private static final short EPOCH = 3;

  /** Ten records. */
  private static RecordBatch records(long offset, int sequence) {
    var records = new SimpleRecord[10];
    Arrays.fill(records, new SimpleRecord(new byte[1]));
    return MemoryRecords.withTransactionalRecords(
            offset, Compression.NONE, OWN, EPOCH, sequence, 0, records)
        .firstBatch();
  }

  private static RecordBatch end(long offset, long producer, int epoch, ControlRecordType type) {
    return MemoryRecords.withEndTransactionMarker(
            offset, 0, 0, producer, (short) epoch, new EndTransactionMarker(type, 0))
        .firstBatch();
  }

  private static RecordBatch commit(long offset) {
    return end(offset, OWN, EPOCH, COMMIT);
  }

  private static RecordBatch fence(long offset) {
    return end(offset, OWN, EPOCH + 1, ABORT);
  }

  private static ProducerTrail trail(int sequence, boolean commitsMayBeGone, RecordBatch... log) {
    var trail =
        new ProducerTrail(
            new EpochMarker(0, 1, 1, OWN, EPOCH, sequence, 0, 0, null), NEXT, commitsMayBeGone);
    Arrays.stream(log).forEach(trail::take);
    return trail;
  }

  @Test
  void theCountSurvivesLostBatchesAndASequenceThatWraps() {
    ProducerTrail trail =
        trail(Integer.MAX_VALUE - 14, true, records(20, 5), commit(30), fence(31));
    assertThat(trail.committed()).isEqualTo(30);
    assertThat(trail.unsure()).isFalse();
    assertThat(trail.fenced()).isTrue();
  }

  @Test
  void aHoleMattersOnlyIfItCouldHideACommittedBatch() {
    assertThat(trail(0, false, records(0, 0), commit(20), fence(21)).unsure()).isTrue();
    assertThat(trail(0, false, commit(20), fence(21)).unsure()).isTrue();
    assertThat(trail(0, false, fence(21)).unsure()).isFalse();
    assertThat(trail(0, true, fence(21)).unsure()).isTrue();
    assertThat(trail(0, true, records(20, 0), fence(30)).unsure()).isFalse();
    assertThat(trail(0, true, records(20, 10), fence(30)).unsure()).isTrue();
  }

  @Test
  void aCommitAfterAnAbortLeavesNoCount() {
    RecordBatch abort = end(10, OWN, EPOCH, ABORT);
    assertThat(trail(0, false, records(0, 0), abort, records(11, 10), commit(21)).broken())
        .isTrue();
    assertThat(trail(0, false, records(0, 0), abort, commit(11)).committed()).isZero();
  }

  @Test
  void aNewProducerIdEndsNothingThatTheOldOneLeftOpen() {
    RecordBatch sweep = end(11, NEXT, 1, ABORT);
    assertThat(trail(0, false, records(0, 0), commit(10), sweep).fenced()).isTrue();
    assertThat(trail(0, false, records(0, 0), sweep).fenced()).isFalse();
  }

  @Test
  void theFirstEndAfterABatchDecidesIt() {
    for (ControlRecordType type : new ControlRecordType[] {COMMIT, ABORT}) {
      ProducerTrail trail = ProducerTrail.after(OWN, EPOCH, 10);
      trail.take(end(10, NEXT, EPOCH, COMMIT));
      assertThat(trail.open()).isTrue();
      trail.take(end(11, OWN, EPOCH, type));
      assertThat(trail.committed()).isEqualTo(type == COMMIT ? 1 : 0);
    }
  }
}
