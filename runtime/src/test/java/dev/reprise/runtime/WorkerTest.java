package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.CrashEvidence;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.data.record.Records;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.TaskLog;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerTest {
  record Event(String key, long time) {}

  record Count(String key, long n) {}

  @TempDir Path in;

  private static Flow<Event> events(Pipeline pipeline) {
    return pipeline.read("in", Event.class).eventTime(Event::time, Duration.ofMillis(1));
  }

  /** Counts by key, and writes each count at the end of input. */
  private static final PipelineDefinition COUNT =
      pipeline ->
          events(pipeline)
              .keyBy(Event::key)
              .<Long, Count>process(
                  "count",
                  Long.class,
                  Count.class,
                  (event, state, out) -> {
                    if (state.set(state.orElse(0L) + 1) == 3 && event.key.equals("poison")) {
                      throw new ArithmeticException("the third");
                    }
                    state.wakeAt(Long.MAX_VALUE);
                  },
                  (key, state, out) -> out.emit(new Count(key, state.remove())))
              .writeTo("out");

  private void write(String file, int lines, int keys) throws IOException {
    Files.write(
        in.resolve(file),
        IntStream.range(0, lines)
            .mapToObj(i -> "{\"key\":\"k%d\",\"time\":%d}".formatted(i % keys, i))
            .toList());
  }

  private static List<LogEntry> entries(LocalPipeline run, TaskLog log) throws IOException {
    var reader = new LogReader(new StoredLog(run.store, log));
    List<LogEntry> entries = new ArrayList<>();
    for (LogEntry entry; (entry = reader.next()) != null; ) {
      entries.add(entry);
    }
    return entries;
  }

  @Test
  void aWideShuffleCountsEachRecordOnceAcrossManyBarriers() throws Exception {
    for (int file = 0; file < 70; file++) {
      write(file + ".jsonl", 5000, 1000);
    }
    try (var run = new LocalPipeline(COUNT, in.toString()).start(64, "in", "count")) {
      while (!run.commit()) {
        Thread.sleep(5);
      }
      assertThat(run.committed.get("out")).hasSize(1000).allMatch(l -> l.endsWith("\"n\":350}"));
    }
  }

  @Test
  void aSourceFarAheadWaitsForTheOthersAndThenFinishes() throws Exception {
    write("0.jsonl", 200_000, 10);
    Files.writeString(in.resolve("1.jsonl"), "{\"key\":\"k0\",\"time\":-5}\n".repeat(400_000));
    try (var run = new LocalPipeline(COUNT, in.toString()).start(64).finish()) {
      assertThat(run.committed.get("out")).hasSize(10).contains("{\"key\":\"k0\",\"n\":420000}");
    }
  }

  @Test
  void aSourcesLogHoldsTheBytesItReadAndItsOutputToAnUnrecordedConsumer() throws Exception {
    write("0.jsonl", 50_000, 100);
    try (var run = new LocalPipeline(COUNT, in.toString()).start(1, "in").finish()) {
      var read = new ByteArrayOutputStream();
      int outputs = 0;
      List<LogEntry> entries = entries(run, run.recorded().logs().getFirst());
      for (LogEntry entry : entries) {
        if (entry instanceof LogEntry.Lines lines) {
          read.write(lines.lines().toArray());
        } else if (entry instanceof LogEntry.Output(int _, var bytes)) {
          for (var each = new Records().reset(bytes.array(), 0, bytes.to()); each.next(); ) {
            outputs++;
          }
        }
      }
      assertThat(read.toByteArray()).isEqualTo(Files.readAllBytes(in.resolve("0.jsonl")));
      assertThat(outputs).isEqualTo(50_000);
      assertThat(entries.getLast()).isEqualTo(new LogEntry.Trailer(50_000, 50_000, 0));
    }
  }

  @Test
  void aRecorderWithoutMemoryAbandonsLogsButNotOutput() throws Exception {
    write("0.jsonl", 100_000, 100);
    try (var run = new LocalPipeline(COUNT, in.toString(), new MemoryStore(), 512 << 10)) {
      run.start(1, "in", "count").finish();
      assertThat(run.committed.get("out")).hasSize(100).allMatch(l -> l.endsWith("\"n\":1000}"));
      assertThat(run.recorded().abandoned()).containsKey("in");
      assertThat(run.recorded().logs()).noneMatch(log -> log.operator().equals("in"));
    }
  }

  @Test
  void anExceptionLeavesTheRecordAndTheStateBeforeIt() throws Exception {
    Files.writeString(in.resolve("0.jsonl"), "{\"key\":\"poison\",\"time\":7}\n".repeat(5));
    try (var run = new LocalPipeline(COUNT, in.toString()).start(2)) {
      Report.Failed failed = run.await(Report.Failed.class);
      assertThat(failed.operator()).isEqualTo("count");
      assertThat(failed.exception()).contains("ArithmeticException: the third");
      assertThat(failed.event()).isEqualTo("{\"key\":\"poison\",\"time\":7}");
      assertThat(CrashEvidence.decode(run.store.read(failed.crash().name())).value())
          .containsExactly(4);
    }
  }

  @Test
  void aBadLineNamesItsFileLineAndField() throws Exception {
    Files.writeString(
        in.resolve("day one.jsonl"),
        "{\"key\":\"a\",\"time\":1}\n\n{\"key\":\"a\",\"time\":\"x\"}");
    try (var run = new LocalPipeline(COUNT, in.toString()).start(1)) {
      Report.Failed failed = run.await(Report.Failed.class);
      assertThat(failed.event()).startsWith("day one.jsonl line 3: ");
      assertThat(failed.exception()).contains("time");
    }
  }

  @Test
  void ordinaryFilesReadTheSameAsCleanOnes() throws Exception {
    String line = "{\"key\":\"a\",\"time\":1}";
    Files.writeString(in.resolve("empty"), "");
    Files.writeString(in.resolve("crlf"), line + "\r\n\r\n" + line + "\r\n");
    Files.writeString(in.resolve("unended"), "\n" + line);
    Files.writeString(
        in.resolve("long"), "{\"x\":\"" + "y".repeat(3 << 20) + "\"," + line.substring(1));
    Files.writeString(in.resolve(".hidden"), "not JSON");
    Files.writeString(in.resolve("_SUCCESS"), "not JSON");
    try (var run = new LocalPipeline(COUNT, in.toString()).start(3, "in", "count").finish()) {
      assertThat(run.committed.get("out")).containsExactly("{\"key\":\"a\",\"n\":4}");
    }
  }

  @Test
  void aLinePastTheLimitIsRefused() throws Exception {
    Files.writeString(in.resolve("huge"), " ".repeat(Records.MAX_BYTES + 1));
    try (var run = new LocalPipeline(COUNT, in.toString()).start(1)) {
      var failed = run.await(Report.Failed.class);
      assertThat(failed.event()).startsWith("huge line 1:");
      assertThat(failed.exception()).contains("longer than the limit");
      assertThat(failed.crash()).isNotNull();
    }
  }

  @Test
  void aRecordThatCannotBeEncodedLeavesNoBytesWhenTheCodeCarriesOn() throws Exception {
    write("0.jsonl", 3, 3);
    PipelineDefinition forgiving =
        pipeline ->
            events(pipeline)
                .<Count>flatMap(
                    Count.class,
                    (event, out) -> {
                      try {
                        out.emit(new Count(null, 0));
                      } catch (RuntimeException _) {
                        out.emit(new Count(event.key, 1));
                      }
                    })
                .writeTo("out");
    try (var run = new LocalPipeline(forgiving, in.toString()).start(1).finish()) {
      assertThat(run.committed.get("out")).hasSize(3).startsWith("{\"key\":\"k0\",\"n\":1}");
    }
  }

  @Test
  void aRecordFromAnotherThreadStopsTheTaskEvenIfNobodySeesItsException() throws Exception {
    write("0.jsonl", 3, 3);
    PipelineDefinition threaded =
        pipeline ->
            events(pipeline)
                .<Event>flatMap(
                    Event.class,
                    (event, out) ->
                        CompletableFuture.runAsync(() -> out.emit(event))
                            .exceptionally(_ -> null)
                            .join())
                .writeTo("out");
    try (var run = new LocalPipeline(threaded, in.toString()).start(1)) {
      assertThat(run.await(Report.Failed.class).exception()).contains("from another thread");
    }
  }

  @Test
  void aFolderWithoutFilesIsRefused() {
    try (var run = new LocalPipeline(COUNT, in.toString())) {
      assertThatThrownBy(() -> run.start(1)).hasMessageContaining(in + " has 0");
    }
  }
}
