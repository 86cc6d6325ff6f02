package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class WindowsTest {
  record Event(String key, long time) {}

  record Total(String key, long end, long count, long sum) {}

  @TempDir Path in;

  private static PipelineDefinition totals(long size, long slide, long lag) {
    return pipeline ->
        pipeline
            .read("in", Event.class)
            .eventTime(Event::time, Duration.ofMillis(lag))
            .keyBy(Event::key)
            .window(new Windows(size, slide))
            .lateTo("late")
            .aggregate(
                "totals",
                Total.class,
                Aggregate.count(),
                Aggregate.sum(Event::time),
                (key, window, count, sum) -> new Total(key, window.end(), count, sum))
            .writeTo("out");
  }

  private static String line(Event event) {
    return "{\"key\":\"%s\",\"time\":%d}".formatted(event.key, event.time);
  }

  private static String line(Total total) {
    return "{\"key\":\"%s\",\"end\":%d,\"count\":%d,\"sum\":%d}"
        .formatted(total.key, total.end, total.count, total.sum);
  }

  @ParameterizedTest
  @CsvSource({"100,100", "100,50", "100,30", "700,7", "1,1"})
  void matchAPlainModelThroughRestartsAndRescales(long size, long slide) throws Exception {
    var random = new Random(size * 31 + slide);
    Map<String, Total> expected = new TreeMap<>();
    for (int file = 0; file < 5; file++) {
      List<String> lines = new ArrayList<>();
      for (int i = 0; i < 4000; i++) {
        var event = new Event("k" + random.nextInt(20), i * 2L - 3000 + random.nextInt(200));
        lines.add(line(event));
        long start = Math.floorDiv(event.time, slide) * slide;
        for (; start + size > event.time; start -= slide) {
          expected.merge(
              event.key + "@" + start,
              new Total(event.key, start + size, 1, event.time),
              (a, b) -> new Total(a.key, a.end, a.count + 1, a.sum + b.sum));
        }
      }
      Files.write(in.resolve(file + ".jsonl"), lines);
    }

    try (var run = new LocalPipeline(totals(size, slide, 201), in + "?rate=100000")) {
      do {
        if (random.nextBoolean() || run.snapshots.isEmpty()) {
          run.start(1 + random.nextInt(7), "in", "totals");
        }
        Thread.sleep(random.nextInt(30));
      } while (!run.commit());

      assertThat(run.committed.get("out").stream().sorted().toList())
          .isEqualTo(expected.values().stream().map(WindowsTest::line).sorted().toList());
      assertThat(run.late).isZero();
    }
  }

  @Test
  void aLateRecordCountsOnlyInOpenWindowsAndIsReported() throws Exception {
    Path file = in.resolve("events.jsonl");
    Files.write(file, List.of(line(new Event("a", 60)), line(new Event("b", 120))));
    try (var run = new LocalPipeline(totals(100, 50, 0), in + "?follow=true").start(1)) {
      while (!run.committed.containsKey("out")) {
        run.commit();
      }
      List<String> late = List.of(line(new Event("a", 70)), line(new Event("a", 10)));
      Files.write(file, late, StandardOpenOption.APPEND);
      Files.write(file, List.of(line(new Event("b", 160))), StandardOpenOption.APPEND);
      while (run.committed.get("out").size() < 3) {
        run.commit();
      }

      assertThat(run.committed.get("out"))
          .containsExactlyInAnyOrder(
              line(new Total("a", 100, 1, 60)),
              line(new Total("a", 150, 2, 130)),
              line(new Total("b", 150, 1, 120)));
      assertThat(run.committed.get("late")).isEqualTo(late);
      assertThat(run.late).isEqualTo(2);
    }
  }
}
