package dev.reprise.junit.operators;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random chains of steps, timers and a window, on one ordered partition, give what a model gives
 * that knows no batches. Some timers are overdue as they are set. {@code -Dseeds=N} tries more.
 */
@Tag("slow")
class StampsModelTest {
  private static final int KEYS = 4;
  private static final long WINDOW = 50;

  record Item(long id, long time) {}

  enum Stage {
    STEP,
    READING,
    WATCH,
    WINDOW
  }

  private static long keyOf(Item item, int stage) {
    return item.id() / (stage + 1) % KEYS;
  }

  /** No two keys' timers share a time, so the model needs no rule for their order. */
  private static long timerOf(Item item, int stage) {
    long time = item.time() + (item.id() % 5 == 0 ? -70 : 10 * (item.id() % 7));
    return Math.floorDiv(time, KEYS) * KEYS + keyOf(item, stage);
  }

  private record Code(long lag, List<String> stages) implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      Flow<Item> flow = pipeline.read("in", Item.class).eventTime(Item::time, ofMillis(lag));
      for (int stage = 0; stage < stages.size(); stage++) {
        switch (Stage.valueOf(stages.get(stage))) {
          case STEP -> flow = flow.operator("step" + stage);
          case READING -> {
            var rows = pipeline.read("rows" + stage, Long.class).untimed();
            flow = flow.reading("step" + stage, rows.keyBy(_ -> "").broadcast("table" + stage));
          }
          case WATCH -> flow = watch(flow, stage);
          case WINDOW -> count(flow);
        }
      }
    }

    private static Flow<Item> watch(Flow<Item> items, int stage) {
      Flow<Item> results =
          items
              .keyBy(Long.class, it -> keyOf(it, stage))
              .process(
                  "watch" + stage,
                  Long.class,
                  Item.class,
                  (item, state, out) -> {
                    state.set(item.id());
                    state.wakeAt(timerOf(item, stage));
                    out.emit(item);
                  },
                  (_, state, out) -> out.emit(new Item(state.get() + 1, state.time())));
      results.map(String.class, it -> stage + " " + it).writeTo("out");
      return results;
    }

    private static void count(Flow<Item> items) {
      items
          .keyBy(_ -> "all")
          .window(Windows.tumbling(ofMillis(WINDOW)))
          .lateTo(late -> late.map(String.class, it -> "late " + it).writeTo("out"))
          .aggregate("count", String.class, Aggregate.count(), (_, in, n) -> in.end() + ": " + n)
          .writeTo("out");
    }
  }

  /** Hands each record and each watermark down the whole chain before it takes the next. */
  private static final class Model {
    final List<String> out = new ArrayList<>();
    private final List<Stage> stages;
    private final long[] watermarks;
    private final Map<Integer, NavigableMap<Long, Item>> timers = new HashMap<>();
    private final Map<Long, Integer> counts = new HashMap<>();

    Model(List<Stage> stages, long lag, List<Item> input) {
      this.stages = stages;
      this.watermarks = stages.stream().mapToLong(_ -> Long.MIN_VALUE).toArray();
      input.forEach(item -> take(0, item, item.time() - lag - 1));
      long last = input.getLast().time() - lag - 1;
      for (int stage = 0; stage < stages.size(); stage++) {
        for (Item timer : timersOf(stage).values()) {
          emit(stage, timer, last);
        }
      }
      counts.forEach((end, count) -> out.add(end + ": " + count));
    }

    private NavigableMap<Long, Item> timersOf(int stage) {
      return timers.computeIfAbsent(stage, _ -> new TreeMap<>());
    }

    private void take(int stage, Item item, long stamp) {
      if (stage == stages.size()) {
        return;
      }
      raise(stage, stamp);
      switch (stages.get(stage)) {
        case STEP, READING -> take(stage + 1, item, stamp);
        case WATCH -> {
          long time = timerOf(item, stage);
          timersOf(stage).keySet().removeIf(other -> (other - time) % KEYS == 0);
          timersOf(stage).put(time, new Item(item.id() + 1, time));
          emit(stage, item, stamp);
          raise(stage, stamp);
        }
        case WINDOW -> {
          long end = Math.floorDiv(item.time(), WINDOW) * WINDOW + WINDOW;
          if (end - 1 <= stamp) {
            out.add("late " + item);
          } else {
            counts.merge(end, 1, Integer::sum);
          }
        }
      }
    }

    private void raise(int stage, long watermark) {
      if (stage < stages.size()) {
        for (var due = timersOf(stage).headMap(watermark, true); !due.isEmpty(); ) {
          Item timer = due.pollFirstEntry().getValue();
          emit(stage, timer, Math.max(watermarks[stage], timer.time() - 1));
        }
        watermarks[stage] = watermark;
        raise(stage + 1, watermark);
      }
    }

    private void emit(int stage, Item item, long stamp) {
      out.add(stage + " " + item);
      take(stage + 1, item, stamp);
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 34));
  }

  /** Above a parallelism of 1 the results of a keyed operator merge, so it comes last. */
  private static List<Stage> stages(Random random, int parallelism) {
    List<Stage> stages = new ArrayList<>();
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      stages.add(parallelism > 1 || random.nextInt(3) == 0 ? Stage.STEP : Stage.WATCH);
    }
    stages.add(parallelism > 1 ? Stage.WATCH : Stage.WINDOW);
    return stages;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aChainGivesWhatTheModelGives(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    int parallelism = seed % 2 == 0 ? 1 : 2 + random.nextInt(2);
    List<Stage> stages = stages(random, parallelism);
    if (seed >= 24 && seed % 4 < 2) {
      stages.add(0, Stage.READING);
    }
    long lag = random.nextBoolean() ? 0 : random.nextInt(60);
    List<Item> input = new ArrayList<>();
    for (long time = 0; input.size() < 600; time += random.nextInt(random.nextBoolean() ? 2 : 40)) {
      input.add(new Item(random.nextInt(10_000), time));
    }

    List<String> names = stages.stream().map(Stage::name).toList();
    try (var run =
        TestPipeline.of(() -> new Code(lag, names)).parallelism(parallelism).seed(seed)) {
      List<String> found = run.send("in", 0, input).finish().output("out", String.class);

      assertThat(found.stream().sorted().toList())
          .as("%s", stages)
          .isEqualTo(new Model(stages, lag, input).out.stream().sorted().toList());
    }
  }
}
