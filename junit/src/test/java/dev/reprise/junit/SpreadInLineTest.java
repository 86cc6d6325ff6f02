package dev.reprise.junit;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Gatherers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With one task and ordered input, a spread window finds just those records late that a plain one
 * does.
 */
class SpreadInLineTest {
  record Event(String key, long ts, long overdueBy) {}

  record Total(String key, long start, long count) {}

  /** Its timers are set for times that have passed, so many of their results are late. */
  private static PipelineDefinition overdue(boolean spread, long latenessMillis) {
    return pipeline -> {
      var windows =
          pipeline
              .read("in", Event.class)
              .eventTime(Event::ts, ofMillis(0))
              .keyBy(Event::key)
              .process(
                  "overdue",
                  Long.class,
                  Event.class,
                  (event, state, _) -> state.wakeAt(state.time() - event.overdueBy),
                  (key, state, out) -> out.emit(new Event(key, state.time(), 0)))
              .keyBy(Event::key)
              .window(Windows.sliding(ofMillis(600), ofMillis(400)))
              .allowLateness(ofMillis(latenessMillis))
              .lateTo("late");
      (spread ? windows.spreading("k0"::equals) : windows)
          .aggregate(
              "totals",
              Total.class,
              Aggregate.count(),
              (key, window, count) -> new Total(key, window.start(), count))
          .writeTo("out");
    };
  }

  private static List<List<String>> outputs(
      PipelineDefinition code, List<Event> events, int batch) {
    try (var test = TestPipeline.of(() -> code).parallelism(1)) {
      events.stream()
          .gather(Gatherers.windowFixed(batch))
          .forEach(it -> test.send("in", 0, it).run());
      test.finish();
      return List.of(test.lines("out").stream().sorted().toList(), test.lines("late"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theSizeOfBatchesChangesNoResult(int seed) {
    var random = new Random(seed);
    List<Event> events = new ArrayList<>();
    for (long ts = 10_000; events.size() < 60; ts += random.nextInt(1, 200)) {
      events.add(new Event("k" + random.nextInt(3), ts, random.nextInt(900)));
    }
    long lateness = seed % 2 * 150L;
    var plain = outputs(overdue(false, lateness), events, events.size());

    assertThat(plain).allMatch(lines -> lines.size() > 10);
    for (int batch : new int[] {1, 7, events.size()}) {
      assertThat(outputs(overdue(true, lateness), events, batch))
          .as("in batches of %d", batch)
          .isEqualTo(plain);
    }
  }
}
