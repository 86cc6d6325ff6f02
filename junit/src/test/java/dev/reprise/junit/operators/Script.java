package dev.reprise.junit.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * Draws records for two inputs, "a" and "b", in rounds. Watermarks rise only between rounds, so a
 * model knows which records were late, whatever order the test kit chooses within a round.
 */
final class Script {
  record Event(long id, String key, long time) {}

  /** An event, which input had it, and the lower of the inputs' watermarks at the time. */
  record Sent(Event event, boolean onA, long watermark) {
    long time() {
      return event.time;
    }
  }

  final Random random;
  final List<Sent> sent = new ArrayList<>();
  private final long seed;

  Script(long seed) {
    this.seed = seed;
    this.random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  /** For longer campaigns: {@code -Dseeds=5000}. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 24));
  }

  static Flow<Event> read(Pipeline pipeline, String input) {
    return pipeline.read(input, Event.class).eventTime(Event::time, Duration.ofDays(1));
  }

  /** One of some choices. */
  long any(long... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Plays the whole script. One key is hot enough for its state to outgrow its value. */
  TestPipeline play(PipelineDefinition code) {
    var test = TestPipeline.of(() -> code).seed(seed).parallelism(1 + random.nextInt(4));
    test.partitions("a", 2).partitions("b", 2);
    int disorder = (int) any(5, 60, 600);
    long now = -300;
    long[] watermarks = {-9999, -9999};
    test.advanceWatermark("a", -9999).advanceWatermark("b", -9999);
    for (int round = 0; round < 14; round++) {
      for (int i = random.nextInt(90); i > 0; i--) {
        String key = random.nextBoolean() ? "hot" : "k" + random.nextInt(12);
        long time = now + random.nextInt(disorder) - random.nextInt(1 + disorder / 2);
        var next =
            new Sent(
                new Event(sent.size(), key, time),
                random.nextBoolean(),
                Math.min(watermarks[0], watermarks[1]));
        sent.add(next);
        test.send(next.onA ? "a" : "b", random.nextInt(2), List.of(next.event));
      }
      now += random.nextInt(60);
      for (int input = 0; input < 2; input++) {
        watermarks[input] = Math.max(watermarks[input], now - random.nextInt(20));
        test.advanceWatermark(input == 0 ? "a" : "b", watermarks[input]);
      }
    }
    return test.finish();
  }

  /** The ends of the windows that hold a time. */
  static long[] ends(long time, long size, long slide) {
    return LongStream.rangeClosed(time + 1, time + size)
        .filter(end -> Math.floorMod(end - size, slide) == 0)
        .toArray();
  }

  static <T> List<String> sorted(List<T> records) {
    return records.stream().map(Object::toString).sorted().toList();
  }
}
