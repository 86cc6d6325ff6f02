package dev.reprise.engine.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.JsonLines;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.kernel.LazyKernel;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.KeyedState;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.state.upload.UploadQueue;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import java.lang.reflect.Constructor;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Kernels must give what the functions themselves give: the same outputs, state, traces and
 * failures, for any records, values and batches.
 */
class KernelsTest {
  private static final String SWITCH = "reprise.kernels";
  private static final int SEEDS = Integer.getInteger("seeds", 12);
  private static final List<String> ALPHABETS =
      List.of("abk01", "abk01", "a\"\\\n/\u007f", "aé€\uD83D\uDE00", "a\uD800\uD55C");

  /** Of the kernels for lines, records and timers, how many handled most of their events. */
  private final int[] used = new int[3];

  @BeforeEach
  void turnOn() {
    System.setProperty(SWITCH, "on");
  }

  @AfterEach
  void turnOff() {
    System.clearProperty(SWITCH);
  }

  @Test
  void kernelsChangeNothingThatCanBeSeen(@TempDir Path folder) throws Exception {
    Map<String, String> sources = new HashMap<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      sources.put("P" + seed, new RandomPipeline(seed).source("P" + seed));
    }
    try (var loader = compile(sources, folder)) {
      for (int seed = 0; seed < SEEDS; seed++) {
        var code = (PipelineDefinition) loader.loadClass("P" + seed).getConstructor().newInstance();
        List<Bytes> reads = reads(loader.loadClass("P" + seed + "$In"), seed);
        compare(code, reads, seed);
      }
    }
    assertThat(Arrays.stream(used).min().orElseThrow())
        .as("kernels used: %s", Arrays.toString(used))
        .isGreaterThan(SEEDS / 2);
  }

  @Test
  void norDoThoseThatLeaveNestedValuesEncoded() throws Exception {
    var random = new SplittableRandom(SEEDS);
    var writer = JsonLines.writer(NestedPipelines.In.class);
    List<Bytes> reads = new ArrayList<>();
    for (long time = 0; reads.size() < 5 * SEEDS; ) {
      var lines = new ByteWriter();
      for (int i = 1 + random.nextInt(300); i > 0; i--) {
        writer.write(NestedPipelines.draw(random, time += random.nextInt(3) / 2), lines);
      }
      reads.add(Bytes.of(lines));
    }
    for (int seed = 0; seed < NestedPipelines.ALL.size(); seed++) {
      compare(NestedPipelines.ALL.get(seed), reads, seed);
      assertThat(used[1])
          .as("kernels up to pipeline %d", seed)
          .isEqualTo(Math.min(seed + 1, NestedPipelines.TRANSLATED));
    }
    assertThat(used[2]).as("kernels of timers").isPositive();
  }

  @ParameterizedTest
  @EnumSource
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void norDoThoseOfAwkwardCode(AwkwardPipelines pipeline, @TempDir Path folder) throws Exception {
    try (var loader = compile(Map.of(pipeline.name(), pipeline.source()), folder)) {
      Object code = loader.loadClass(pipeline.name()).getConstructor().newInstance();
      assertThat(compare((PipelineDefinition) code, reads(pipeline), 0))
          .as("failed events")
          .noneMatch(List.class::isInstance);
    }
  }

  @Test
  void thereAreNoneUnlessTheyAreAskedFor(@TempDir Path folder) throws Exception {
    System.clearProperty(SWITCH);
    try (var loader = compile(Map.of("P", new RandomPipeline(0).source("P")), folder)) {
      var code = (PipelineDefinition) loader.loadClass("P").getConstructor().newInstance();
      run(code, reads(loader.loadClass("P$In"), 0), 0, true);
    }
    assertThat(used).containsOnly(0);
  }

  private static URLClassLoader compile(Map<String, String> sources, Path folder) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", folder.toString()));
    for (var source : sources.entrySet()) {
      Path file = folder.resolve(source.getKey() + ".java");
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    var compiler = ToolProvider.getSystemJavaCompiler();
    assertThat(compiler.run(null, null, null, arguments.toArray(String[]::new))).isZero();
    return new URLClassLoader(new URL[] {folder.toUri().toURL()});
  }

  /** Returns what both ways of running gave. */
  private List<Object> compare(PipelineDefinition code, List<Bytes> reads, long seed)
      throws Exception {
    List<Object> expected = run(code, reads, seed, false);
    List<Object> seen = run(code, reads, seed, true);
    for (int i = 0; i < expected.size(); i++) {
      assertThat(seen.get(i)).as("seed %d, item %d", seed, i).isEqualTo(expected.get(i));
    }
    return expected;
  }

  private static List<Bytes> reads(AwkwardPipelines pipeline) {
    List<Bytes> reads = new ArrayList<>();
    for (int first = 0; first < 3000; first += 100) {
      String lines =
          IntStream.range(first, first + 100)
              .mapToObj(pipeline.line)
              .collect(joining("\n", "", "\n"));
      reads.add(Bytes.of(lines.getBytes(UTF_8)));
    }
    return reads;
  }

  private static <T> List<Bytes> reads(Class<T> type, long seed) throws Exception {
    var random = new SplittableRandom(seed);
    Constructor<?> constructor = type.getConstructors()[0];
    Class<?>[] types = constructor.getParameterTypes();
    int distinct = 20 + random.nextInt(1000);
    var writer = JsonLines.writer(type);
    List<Bytes> reads = new ArrayList<>();
    for (long time = 0; reads.size() < 60; ) {
      var lines = new ByteWriter();
      for (int i = 1 + random.nextInt(random.nextBoolean() ? 15 : 500); i > 0; i--) {
        var values = new Object[types.length];
        Arrays.setAll(values, at -> value(types[at], random.nextInt(distinct), seed + at));
        values[types.length - 1] = (time += random.nextInt(3) / 2) + random.nextInt(10);
        writer.write(type.cast(constructor.newInstance(values)), lines);
      }
      reads.add(Bytes.of(lines));
    }
    return reads;
  }

  /** Numbers have every width, and strings every length near those that fit a word or two. */
  private static Object value(Class<?> type, int number, long style) {
    var random = new SplittableRandom(number);
    long bits = random.nextLong() >> random.nextInt(64);
    if (type == String.class) {
      String letters = ALPHABETS.get(number % (1 + (int) (style % ALPHABETS.size())));
      var text = new StringBuilder();
      for (int i = random.nextInt(style % 3 == 0 ? 80 : style % 3 == 1 ? 18 : 8); i > 0; i--) {
        text.append(letters.charAt(random.nextInt(letters.length())));
      }
      return text.toString();
    }
    return switch (type.getName()) {
      case "long" -> (Object) bits;
      case "int" -> (Object) (int) bits;
      case "boolean" -> bits < 0;
      case "double" -> (Object) (number % 9 == 0 ? -0.0 : number % 9 == 1 ? 0.0 : bits / 8.0);
      case "float" -> (Object) (bits / 8f);
      default -> type.getEnumConstants()[number % 3];
    };
  }

  static LogHeader start(String operator) {
    return new LogHeader(
        "test",
        1,
        1,
        operator,
        0,
        new StoredObject("none", 0, 0),
        Map.of(),
        Long.MIN_VALUE,
        Long.MIN_VALUE,
        List.of(),
        Set.of(),
        Map.of(),
        null,
        LogHeader.RULES);
  }

  private List<Object> run(PipelineDefinition code, List<Bytes> reads, long seed, boolean kernels)
      throws Exception {
    Dataflow dataflow = Dataflow.of(code, Map.of());
    Plan plan = dataflow.plan(3, Map.of());
    var store = new MemoryStore();
    var random = new SplittableRandom(seed);
    List<Object> seen = new ArrayList<>();
    try (var engine = new StateEngine(store, null, 1L << 30, 0);
        var queue = new UploadQueue(store);
        var uploads = queue.open();
        KeyedState state =
            engine.open(
                new StateSpec(
                    1024, 0, 1023, List.of(), uploads, _ -> UUID.randomUUID().toString()))) {
      var source = new SourceTask(dataflow, plan, start("in"));
      var task = new KeyedTask(dataflow, plan, start("op"), state);
      if (kernels) {
        source.allowKernels();
        task.allowKernels();
      }
      for (Bytes read : reads) {
        var lines =
            new LogEntry.Lines(0, "file", 0, 1, LogEntry.Lines.Then.MORE, Bytes.EMPTY, read);
        attempt(() -> source.apply(lines), seen);
        for (Bytes batch : take(source.outbox(), seen)) {
          long watermark = source.watermark() - random.nextInt(20);
          attempt(() -> task.apply(new LogEntry.Input(0, watermark, watermark, batch)), seen);
          attempt(() -> task.fireSlice(1 + random.nextInt(200)), seen);
          take(task.outbox(), seen);
        }
        if (random.nextInt(10) == 0) {
          state.snapshot(seen.size()).join();
        }
      }
      List<LazyKernel> all = List.of(source.lazy, task.kernels.getFirst(), task.kernels.getLast());
      for (int i = 0; i < all.size(); i++) {
        used[i] += all.get(i).handlesMost() ? 1 : 0;
      }
    }
    return seen;
  }

  private static void attempt(Runnable cause, List<Object> seen) {
    try {
      cause.run();
      seen.add("done");
    } catch (EventFailed e) {
      seen.add(Arrays.asList(e.event(), e.thrown().getClass(), e.before()));
    }
  }

  /** Notes all that a task has done, and returns its batches as they would be sent. */
  private static List<Bytes> take(Outbox outbox, List<Object> seen) {
    List<Bytes> batches = new ArrayList<>();
    for (int route = 0; route < outbox.routes().size(); route++) {
      batches.add(Bytes.of(outbox.takeBatch(route).toArray()));
      seen.add(Rows.canonical(batches.getLast()));
    }
    seen.add(outbox.trailer());
    outbox.trace().clear();
    return batches;
  }
}
