package dev.reprise.incident.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogEncoder;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.LogIndex;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.incident.Recording;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.describe.Divergence.Kind;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(notIdentical())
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
  void aLineOfOutputThatNoStateDependsOn() throws Exception {
    alter(
        "branches",
        entry -> {
          if (!(entry instanceof LogEntry.Input input) || input.records().length() == 0) {
            return entry;
          }
          Bytes records = Bytes.of(input.records().toArray());
          records.array()[Event.first(records).valueOffset()] ^= 2; // The id, which it only copies.
          return new LogEntry.Input(
              input.channel(), input.channelWatermark(), input.watermark(), records);
        });

    assertThat(notIdentical())
        .extracting(it -> it.divergence().task() + it.divergence().kind())
        .containsExactly("ledger[0]OUTPUT", "branches[0]OUTPUT");
  }

  private List<Verdict> notIdentical() throws CannotVerify {
    List<Verdict> verdicts = new ArrayList<>();
    assertThat(Auditor.audit(run.store, Recording.NAME, verdicts::add).exitCode()).isNotZero();
    return verdicts.stream().filter(it -> it.verdict() != Verdict.Outcome.IDENTICAL).toList();
  }

  private static <T> T changed(T record, Class<T> type, String from, String to) {
    try {
      return Json.parse(
          new String(Json.bytes(record), UTF_8).replaceFirst(from, to).getBytes(UTF_8), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"attempt", "epoch", "task", "operator"})
  void aLogThatSaysItIsAnothers(String field) throws Exception {
    String other = field.equals("operator") ? "\"ledger\"" : "2";
    alter(
        "turnover",
        entry ->
            entry instanceof LogEntry.Header(LogHeader it)
                ? new LogEntry.Header(
                    changed(it, LogHeader.class, "(\"" + field + "\":)[^,]*", "$1" + other))
                : entry);

    assertThat(notIdentical())
        .extracting(Verdict::detail)
        .anyMatch(it -> it.contains("is another's"));
  }

  @Test
  void aSecondReplayThatMatchesDoesNotUndoTheFirst() throws Exception {
    var epoch = run.history.epoch(1).orElseThrow();
    List<TaskSnapshot> miscounted =
        run.manifest.snapshots(epoch).stream()
            .map(it ->
                it.operator().equals("branches")
                    ? changed(it, TaskSnapshot.class, "\"events\":", "\"events\":1")
                    : it)
            .toList();
    run.rewriteManifest(new Entry.EpochCommitted(1, 1, 0, miscounted), run.manifest.capture(epoch));

    assertThat(notIdentical())
        .singleElement()
        .asString()
        .contains("one replay matched and another did not");
  }

  @Test
  void anEarlyEpochWithoutItsJarAmongManyThatMatch() throws Exception {
    String jar = run.history.version().submission().code().name();
    run.use(Bank.Fixed.class, Map.of()).start(1, Set.of("in"));
    for (int epoch = 2; epoch <= 5; epoch++) {
      run.feed(1, 5).commit();
    }
    run.stop().store.delete(jar);

    Auditor.Summary summary = Auditor.audit(run.store, Recording.NAME, _ -> {});
    assertThat(summary.exitCode()).isEqualTo(3);
    assertThat(List.of(summary.identical(), summary.unverified())).containsExactly(4L, 1L);
  }

  @Test
  void aWatermark() throws Exception {
    alter(
        "in",
        entry ->
            entry instanceof LogEntry.Result it
                ? new LogEntry.Result(it.watermark() ^ 1, it.trace(), it.readings())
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
