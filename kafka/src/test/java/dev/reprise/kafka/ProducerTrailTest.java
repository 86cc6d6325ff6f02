package dev.reprise.kafka;

import static org.apache.kafka.common.record.internal.ControlRecordType.ABORT;
import static org.apache.kafka.common.record.internal.ControlRecordType.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.kafka.Intent.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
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
  private static final long STRANGER = 9;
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

  private static ProducerTrail follow(Progress from, long successor, List<RecordBatch> log) {
    var intent = new Intent(1, null, 1, OWN, EPOCH, false, List.of(from));
    var trail = new ProducerTrail(intent, 0, successor);
    log.stream().takeWhile(_ -> !trail.ended()).forEach(trail::take);
    return trail;
  }

  private static ProducerTrail afterMarker(int sequence, RecordBatch... log) {
    return follow(new Progress(0, Progress.UNCOUNTED, 0, sequence), NEXT, List.of(log));
  }

  @Test
  void whateverIsDeletedFromALogTheVerdictIsRightOrUnsure() {
    for (long seed = 0; seed < 5_000; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      boolean committed = random.nextBoolean();
      long successor = random.nextBoolean() ? OWN : NEXT;
      List<RecordBatch> log = new ArrayList<>();
      long offset = 10;
      while (random.nextBoolean()) {
        log.add(end(offset++, STRANGER, EPOCH, random.nextBoolean() ? COMMIT : ABORT));
      }
      boolean strayAbort = !committed && random.nextBoolean();
      log.add(
          committed ? commit(offset++) : end(offset++, OWN, strayAbort ? EPOCH : EPOCH + 1, ABORT));
      List<RecordBatch> evidence = List.copyOf(log);
      if (strayAbort) {
        log.add(commit(offset++));
      }
      if (committed && random.nextBoolean()) {
        // The next transaction got no intent, and so was never committed.
        log.add(records(offset, 10));
        log.add(fence(offset + 10));
        offset += 11;
      }
      RecordBatch sweep = end(offset, successor, EPOCH + 3, ABORT);
      log.removeIf(_ -> random.nextInt(3) == 0);
      log.add(sweep);

      ProducerTrail trail = follow(new Progress(0, 10, 10, 0), successor, log);
      assertThat(trail.ended()).as("seed %d", seed).isTrue();
      assertThat(trail.unsure()).as("seed %d", seed).isEqualTo(!log.containsAll(evidence));
      assertThat(trail.showsCommit()).as("seed %d", seed).isEqualTo(committed && !trail.unsure());
      assertThat(trail.committed())
          .as("seed %d", seed)
          .isEqualTo(committed && !trail.unsure() ? 10 : 0);
    }
  }

  @Test
  void whereverMarkersFallInATransactionItsCountIsRightOrUnsure() {
    for (long seed = 0; seed < 5_000; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      List<RecordBatch> log = new ArrayList<>();
      List<Integer> open = new ArrayList<>();
      List<Integer> visible = new ArrayList<>();
      int sent = 0;
      long offset = 0;
      for (int steps = random.nextInt(12); steps > 0; steps--) {
        switch (random.nextInt(8)) {
          case 0 -> log.add(end(offset, sent == 0 ? OWN : STRANGER, EPOCH - 1, COMMIT));
          case 1 -> {
            log.add(end(offset, OWN, EPOCH, ABORT));
            open.clear();
          }
          case 2, 3 -> {
            log.add(commit(offset));
            visible.addAll(open);
            open.clear();
          }
          default -> {
            log.add(records(offset, 10 * sent));
            open.add(sent++);
          }
        }
        offset = log.getLast().nextOffset();
      }
      boolean deleted = random.nextBoolean() && log.removeIf(_ -> random.nextInt(4) == 0);
      log.add(fence(offset));
      long prefix = IntStream.range(0, sent).takeWhile(visible::contains).count();

      ProducerTrail trail = follow(Progress.beginning(0, 0), OWN, log);
      assertThat(trail.ended()).as("seed %d", seed).isTrue();
      assertThat(trail.committed()).as("seed %d", seed).isLessThanOrEqualTo(10 * prefix);
      if (trail.unsure()) {
        assertThat(deleted || prefix < visible.size()).as("seed %d", seed).isTrue();
      } else {
        assertThat(trail.committed()).as("seed %d", seed).isEqualTo(10L * visible.size());
      }
    }
  }

  @Test
  void aMarkersCountSurvivesLostBatchesAndASequenceThatWraps() {
    ProducerTrail trail =
        afterMarker(Integer.MAX_VALUE - 14, records(20, 5), commit(30), fence(31));
    assertThat(trail.committed()).isEqualTo(30);
    assertThat(trail.ended()).isTrue();
  }

  @Test
  void anyHoleAfterAMarkerMayHideACommittedBatch() {
    assertThat(afterMarker(0, records(0, 0), commit(20), fence(21)).unsure()).isTrue();
    assertThat(afterMarker(0, commit(20), fence(21)).unsure()).isTrue();
    assertThat(afterMarker(0, fence(21)).unsure()).isTrue();
    ProducerTrail whole = afterMarker(0, records(0, 0), commit(10), records(11, 10), fence(21));
    assertThat(whole.unsure()).isFalse();
    assertThat(whole.committed()).isEqualTo(10);
  }

  @Test
  void aCommitAfterAnAbortLeavesNoCount() {
    RecordBatch abort = end(10, OWN, EPOCH, ABORT);
    ProducerTrail broken = afterMarker(0, records(0, 0), abort, records(11, 10), commit(21));
    assertThat(broken.unsure()).isTrue();
    assertThat(broken.committed()).isZero();
    assertThat(afterMarker(0, records(0, 0), abort, commit(11)).committed()).isZero();
  }

  @Test
  void aNewProducerIdEndsNothingThatTheOldOneLeftOpen() {
    RecordBatch sweep = end(11, NEXT, 1, ABORT);
    assertThat(afterMarker(0, records(0, 0), commit(10), sweep).ended()).isTrue();
    assertThat(afterMarker(0, records(0, 0), end(10, NEXT, 1, ABORT)).ended()).isFalse();
  }
}
