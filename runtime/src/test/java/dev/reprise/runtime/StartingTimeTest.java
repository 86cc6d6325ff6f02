package dev.reprise.runtime;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Broadcast;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.store.manifest.TaskSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator waits for, above all when an upgrade has changed what feeds it. */
class StartingTimeTest {
  private final AtomicBoolean upgraded = new AtomicBoolean();

  @TempDir Path dir;

  private String append(String folder, String file, long... times) throws Exception {
    Path in = Files.createDirectories(dir.resolve(folder));
    Files.write(
        in.resolve(file),
        LongStream.of(times).mapToObj(Long::toString).toList(),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    return in.toString();
  }

  private static Flow<Long> timed(Pipeline pipeline, String input) {
    return pipeline.read(input, Long.class).eventTime(it -> it, ZERO);
  }

  private static void until(LocalPipeline run, BooleanSupplier reached) throws Exception {
    do {
      Thread.sleep(5);
      run.commit();
    } while (!reached.getAsBoolean());
  }

  private static long watermark(LocalPipeline run, String operator) {
    return run.snapshots.stream()
        .filter(it -> it.operator().equals(operator))
        .mapToLong(TaskSnapshot::watermark)
        .min()
        .orElseThrow();
  }

  private static List<String> lines(LocalPipeline run, String output) {
    return run.committed.getOrDefault(output, List.of());
  }

  @Test
  void aTimedTableHoldsItsReaderThoughItWasMadeWithAnUntimedOne() throws Exception {
    PipelineDefinition code =
        pipeline -> {
          var rates =
              pipeline.read("rates", Long.class).untimed().keyBy(_ -> "").broadcast("fixed");
          var prices =
              timed(pipeline, "prices")
                  .keyBy(_ -> "")
                  .reading(rates)
                  .operator("convert")
                  .keyBy(_ -> "")
                  .broadcast("table");
          timed(pipeline, "in").keyBy(_ -> "").reading(prices).operator("reader");
        };
    try (var run = new LocalPipeline(code, append("in", "a", 900) + "?follow=true")) {
      run.otherInputs.put("rates", append("rates", "a", 1));
      run.otherInputs.put("prices", append("prices", "a", 100) + "?follow=true");
      until(run.start(1), () -> watermark(run, "reader") > 0);
      assertThat(watermark(run, "reader")).isEqualTo(99);
    }
  }

  @Test
  void aTableWhoseInputHadEndedHoldsItsReaderOnceItHasAnother() throws Exception {
    PipelineDefinition code =
        pipeline -> {
          Flow<Long> list = timed(pipeline, "list");
          Flow<Long> all = upgraded.get() ? list.union(timed(pipeline, "changes")) : list;
          timed(pipeline, "in")
              .keyBy(_ -> "")
              .reading(all.keyBy(_ -> "").broadcast("table"))
              .operator("reader");
        };
    try (var run = new LocalPipeline(code, append("in", "a", 10) + "?follow=true")) {
      run.otherInputs.put("list", append("list", "a", 1));
      until(run.start(1), () -> watermark(run, "reader") == 9);
      upgraded.set(true);
      run.otherInputs.put("changes", append("changes", "a", 100) + "?follow=true");
      run.start(1);
      append("in", "a", 900);
      until(run, () -> watermark(run, "in") == 899 && watermark(run, "reader") > 9);
      assertThat(watermark(run, "reader")).isEqualTo(99);
    }
  }

  /** A timed table's row comes in the very batch whose watermark ends the wait. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatWereDueWaitForANewTable(boolean timed) throws Exception {
    PipelineDefinition code =
        pipeline -> {
          boolean slow = !upgraded.get();
          String version = slow ? "1" : "2";
          var list = pipeline.read("list" + version, Long.class);
          Broadcast<String, Long> table =
              (timed ? list.eventTime(it -> it * 200_000, ZERO) : list.untimed())
                  .keyBy(_ -> "")
                  .broadcast("table" + version);
          pipeline
              .read("in", Long.class)
              .eventTime(it -> it, ofSeconds(50))
              .keyBy(Long.class, it -> it)
              .reading(table)
              .inTimeOrder(_ -> {})
              .process(
                  "reader",
                  Long.class,
                  Boolean.class,
                  (_, _, out) -> {
                    LockSupport.parkNanos(upgraded.get() ? 0 : 200_000);
                    out.emit(table.get("") != null);
                  })
              .writeTo("out");
        };
    append("in", "a", LongStream.range(0, 20_000).toArray());
    try (var run = new LocalPipeline(code, append("in", "a", 100_000) + "?follow=true")) {
      run.otherInputs.put("list1", append("list", "a", 0, 1));
      until(run.start(1), () -> !lines(run, "out").isEmpty());
      upgraded.set(true);
      run.otherInputs.put("list2", run.otherInputs.remove("list1"));
      until(run.start(1), () -> lines(run, "out").size() == 20_000);
      assertThat(lines(run, "out")).containsOnly("true");
    }
  }

  @Test
  void lateRecordsAreNotAddedUpJustAfterSpreadingBegins() throws Exception {
    PipelineDefinition code =
        pipeline -> {
          var windows =
              timed(pipeline, "in")
                  .keyBy(_ -> "")
                  .window(Windows.tumbling(ofMillis(100)))
                  .lateTo("late");
          (upgraded.get() ? windows.spreading(_ -> true) : windows)
              .aggregate("sum", Long.class, Aggregate.count(), (_, _, count) -> count)
              .writeTo("out");
        };
    append("in", "quiet", 1);
    String in = append("in", "busy", 900);
    try (var run = new LocalPipeline(code, in + "?follow=true&idle=10ms")) {
      until(run.start(1), () -> watermark(run, "sum") == 899);
      upgraded.set(true);
      run.input = in + "?follow=true&idle=never";
      until(run.start(1), () -> watermark(run, "sum-hot") > Long.MIN_VALUE);
      append("in", "busy", 201, 202, 2000);
      append("in", "quiet", 2000);
      until(run, () -> watermark(run, "sum") == 1999);
      assertThat(lines(run, "late")).containsExactly("201", "202");
    }
  }

  @Test
  void aBoundedInputThatIsAheadOfALiveOneIsReadToItsEnd() throws Exception {
    PipelineDefinition code =
        pipeline ->
            timed(pipeline, "in").union(timed(pipeline, "live")).keyBy(_ -> "").operator("both");
    Path bookings = Files.createDirectories(dir.resolve("in"));
    try (var out = Files.newBufferedWriter(bookings.resolve("a"))) {
      for (int line = 0; line < 4000; line++) {
        out.write((1000 + line) + " ".repeat(2000) + "\n");
      }
    }
    try (var run = new LocalPipeline(code, bookings + "?rate=4000")) {
      run.otherInputs.put("live", append("live", "a", 1) + "?follow=true&idle=never");
      until(run.start(32), () -> watermark(run, "in") == Long.MAX_VALUE);
      assertThat(watermark(run, "both")).isLessThan(1);
    }
  }

  @Test
  void aTableThatHasAnUntimedInputTooHoldsNothingBack() throws Exception {
    PipelineDefinition code =
        pipeline -> {
          var rows = timed(pipeline, "prices").union(pipeline.read("rules", Long.class).untimed());
          timed(pipeline, "in")
              .keyBy(_ -> "")
              .reading(rows.keyBy(_ -> "").broadcast("table"))
              .operator("reader");
        };
    try (var run = new LocalPipeline(code, append("in", "a", 900) + "?follow=true")) {
      run.otherInputs.put("prices", append("prices", "a", 100));
      run.otherInputs.put("rules", append("rules", "a", 1) + "?follow=true&idle=never");
      until(run.start(1), () -> watermark(run, "in") == 899);
      assertThat(watermark(run, "reader")).isEqualTo(899);
    }
  }
}
