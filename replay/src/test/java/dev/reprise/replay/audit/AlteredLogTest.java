package dev.reprise.replay.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogEncoder;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogIndex;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.Recording;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.describe.Divergence.Kind;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One thing in one log is not what the code did, and every checksum is right. */
class AlteredLogTest {
  @TempDir Path dir;
  private Recording run;

  @BeforeEach
  void record() throws Exception {
    run = new Recording(dir, 1).start(1, Recording.ALL).feed(100, 5).commit().stop();
  }

  @AfterEach
  void close() throws IOException {
    run.close();
  }

  private Extent put(String name, byte[] bytes) throws IOException {
    run.store.put(name, ByteBuffer.wrap(bytes));
    return new Extent(name, 0, bytes.length, Checked.crc32c(bytes));
  }

  private void alter(String operator, UnaryOperator<LogEntry> edit) throws IOException {
    var epoch = run.history.epoch(1).orElseThrow();
    Entry.CaptureListed listed = run.manifest.capture(epoch);
    List<TaskLog> logs = new ArrayList<>();
    for (TaskLog log : listed.logs()) {
      logs.add(log.operator().equals(operator) ? altered(log, edit) : log);
    }
    run.rewriteManifest(
        new Entry.EpochCommitted(1, 1, 0, run.manifest.snapshots(epoch)),
        new Entry.CaptureListed(1, 1, listed.operators(), listed.gaps(), logs, listed.objects()));
  }

  private TaskLog altered(TaskLog log, UnaryOperator<LogEntry> edit) throws IOException {
    var bytes = new ByteWriter();
    var encoder = new LogEncoder(bytes::write);
    var entries = new LogReader(new StoredLog(run.store, log));
    for (LogEntry entry; (entry = entries.next()) != null; ) {
      encoder.append(edit.apply(entry));
    }
    var block = new LogIndex.Block(put("log", bytes.toArray()), LogIndex.Kind.PLAIN, bytes.size());
    Extent index = put("index", new LogIndex(List.of(block), Bytes.EMPTY).encode());
    return new TaskLog(log.operator(), log.task(), index, bytes.size());
  }

  /** The audit and the sample must each find this, and nothing else. */
  private void assertOnlyDivergence(String operator, Kind kind) throws Exception {
    List<Verdict> verdicts = new ArrayList<>();
    assertThat(Auditor.audit(run.store, Recording.NAME, verdicts::add).exitCode()).isEqualTo(1);
    assertThat(verdicts)
        .filteredOn(it -> it.verdict() != Verdict.Outcome.IDENTICAL)
        .extracting(it -> it.divergence().task() + it.divergence().kind())
        .containsExactly(operator + "[0]" + kind);

    List<Sampler.Sampled> samples = new ArrayList<>();
    Sampler.sample(run.store, Recording.NAME, 1, samples::add);
    assertThat(samples)
        .filteredOn(it -> it.divergence() != null)
        .extracting(it -> it.operator() + it.divergence())
        .containsExactly(operator + kind.sentence);
  }

  @Test
  void aRecordOnAnEdgeThatItsConsumerHandlesAsBefore() throws Exception {
    alter(
        "branches",
        entry -> {
          if (!(entry instanceof LogEntry.Input input) || input.records().length() == 0) {
            return entry;
          }
          Bytes records = Bytes.of(input.records().toArray());
          records.array()[Event.key(Event.first(records)).to()] ^= 1; // The time, which it ignores.
          return new LogEntry.Input(
              input.channel(), input.channelWatermark(), input.watermark(), records);
        });

    assertOnlyDivergence("ledger", Kind.OUTPUT);
  }

  @Test
  void aWatermark() throws Exception {
    alter(
        "in",
        entry ->
            entry instanceof LogEntry.Effects it
                ? new LogEntry.Effects(it.watermark() ^ 1, it.trace(), it.readings())
                : entry);

    assertOnlyDivergence("in", Kind.WATERMARK);
  }

  @Test
  void theDigestOfState() throws Exception {
    alter(
        "ledger",
        entry ->
            entry instanceof LogEntry.Trailer it
                ? new LogEntry.Trailer(it.events(), it.outputs(), it.stateDigest() + 1)
                : entry);

    assertOnlyDivergence("ledger", Kind.TOTALS);
  }
}
