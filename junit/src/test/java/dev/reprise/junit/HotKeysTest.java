package dev.reprise.junit;

import static dev.reprise.api.Aggregate.count;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window gives the same results whichever of its keys are spread. */
@Tag("slow")
class HotKeysTest {
  record Key(String name, int number) {}

  record Event(Key key, long ts, long n) {}

  record Range(long least, long most) {}

  record Total(Key key, long end, long count, Range range) {}

  private static final Key HOT = new Key("a name too long to be held in a word", 0);
  private static final Aggregate<Event, Range> RANGE =
      new Aggregate<>(
          Range.class,
          it -> new Range(it.n, it.n),
          (a, b) -> new Range(Math.min(a.least, b.least), Math.max(a.most, b.most)));

  private static Supplier<PipelineDefinition> windows(@Nullable Predicate<Key> hot) {
    return () ->
        pipeline -> {
          var windows =
              pipeline
                  .read("in", Event.class)
                  .eventTime(Event::ts, ofMillis(50))
                  .keyBy(Key.class, Event::key)
                  .window(Windows.sliding(ofMillis(50), ofMillis(20)))
                  .allowLateness(ofMillis(30))
                  .lateTo("late");
          (hot == null ? windows : windows.spreading(hot))
              .aggregate(
                  "sum",
                  Total.class,
                  count(),
                  RANGE,
                  (key, window, count, range) -> new Total(key, window.end(), count, range))
              .writeTo("out");
        };
  }

  private static TestPipeline send(TestPipeline test, int from, int to) {
    var random = new Random(from);
    for (int partition = 0; partition < 3; partition++) {
      test.send(
          "in",
          partition,
          IntStream.range(from, to)
              .mapToObj(ts ->
                  new Event(
                      random.nextBoolean() ? HOT : new Key("k", random.nextInt(300)),
                      ts - random.nextInt(40),
                      random.nextInt()))
              .toList());
    }
    return test.run();
  }

  private static TestPipeline start(@Nullable Predicate<Key> hot, int tasks) {
    return TestPipeline.of(windows(hot)).parallelism(tasks).partitions("in", 3);
  }

  private static List<String> results(TestPipeline test) {
    return test.finish().lines("out").stream().sorted().toList();
  }

  @Test
  void theKeysThatAreSpreadMayChangeInTheMiddleOfAWindow() {
    try (var plain = start(null, 3);
        var spread = start(null, 3)) {
      send(send(send(plain, 0, 100), 100, 200), 200, 300);
      send(spread, 0, 100).upgrade(windows(HOT::equals));
      send(spread, 100, 200).upgrade(windows(key -> !key.equals(HOT)));
      send(spread, 200, 300);

      assertThat(results(spread)).hasSizeGreaterThan(500).isEqualTo(results(plain));
      assertThat(spread.lines("late")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHotKeysLateRecordsCountAsAnyOthersDo(boolean justUpgraded) {
    List<List<String>> outcomes = new ArrayList<>();
    for (boolean spread : List.of(false, true)) {
      try (var test = start(spread && !justUpgraded ? HOT::equals : null, 2)) {
        send(test, 0, 100).advanceWatermark("in", 105);
        if (spread && justUpgraded) {
          test.upgrade(windows(HOT::equals));
        }
        for (long ts = 0; ts < 130; ts += 7) {
          test.send("in", new Event(HOT, ts, ts)).run();
        }
        outcomes.add(results(test));
        outcomes.add(test.lines("late"));
      }
    }

    assertThat(outcomes.get(1)).isNotEmpty();
    assertThat(outcomes.subList(2, 4)).isEqualTo(outcomes.subList(0, 2));
  }

  private static PipelineDefinition counting(boolean twoInputs, boolean spread) {
    return pipeline -> {
      var events = pipeline.read("in", Event.class).eventTime(Event::ts, ofMillis(50));
      if (twoInputs) {
        events = events.union(pipeline.read("old", Event.class).eventTime(Event::ts, ofMillis(50)));
      }
      var windows = events.keyBy(Key.class, Event::key).window(Windows.tumbling(ofMillis(10)));
      (spread ? windows.spreading(HOT::equals) : windows)
          .aggregate("counts", Long.class, count(), (_, _, count) -> count)
          .writeTo("out");
    };
  }

  @Test
  void spreadingIsNotBegunTogetherWithAnotherInput() {
    try (var test = TestPipeline.of(() -> counting(false, false))) {
      test.send("in", new Event(HOT, 500, 1)).run();
      assertThatThrownBy(() -> test.upgrade(() -> counting(true, true)))
          .hasMessageContaining("counts can't begin spreading");
    }
  }

  @Test
  void sessionsAreRefused() {
    PipelineDefinition sessions =
        pipeline ->
            pipeline
                .read("in", Event.class)
                .eventTime(Event::ts, ofMillis(50))
                .keyBy(Key.class, Event::key)
                .sessions(ofMillis(5))
                .spreading(HOT::equals)
                .aggregate("visits", Long.class, count(), (_, _, count) -> count);

    assertThatThrownBy(() -> TestPipeline.of(() -> sessions).run())
        .hasMessageContaining("visits can't spread its keys");
  }

  @Test
  void anAggregateMayReadATable() {
    PipelineDefinition weighing =
        pipeline -> {
          var weights =
              pipeline.read("weights", Long.class).untimed().keyBy(_ -> "w").broadcast("table");
          pipeline
              .read("in", Event.class)
              .eventTime(Event::ts, ofMillis(0))
              .keyBy(Key.class, Event::key)
              .reading(weights)
              .window(Windows.tumbling(ofMillis(100)))
              .spreading(HOT::equals)
              .aggregate(
                  "sum",
                  Long.class,
                  Aggregate.sum(it -> it.n * weights.get("w")),
                  (_, _, sum) -> sum)
              .writeTo("out");
        };
    try (var test = TestPipeline.of(() -> weighing)) {
      test.send("weights", 10L).run().send("in", new Event(HOT, 1, 1)).run();
      test.send("in", new Event(HOT, 2, 2)).finish();
      assertThat(test.output("out", Long.class)).containsExactly(30L);
    }
  }
}
