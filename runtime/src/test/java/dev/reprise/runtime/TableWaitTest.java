package dev.reprise.runtime;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records find a table loaded, and no wiring of inputs and tables makes any wait for ever. */
class TableWaitTest {
  private static final int INPUTS = 4;
  private static final int ROWS = 12;

  @TempDir Path dir;

  /** A record is its input's number times 100, plus its time. */
  private record Table(List<Integer> filledBy, boolean byTimers, List<Integer> readBy) {}

  private record Wiring(List<Table> tables) implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      List<Flow<Long>> inputs = new ArrayList<>();
      for (int input = 0; input < INPUTS; input++) {
        inputs.add(pipeline.read(name(input), Long.class).eventTime(it -> it % 100, ZERO));
        inputs.getLast().writeTo("all");
      }
      for (int i = 0; i < tables.size(); i++) {
        Table table = tables.get(i);
        Flow<Long> rows = union(inputs, table.filledBy);
        Broadcast<Long, Long> copy =
            (table.byTimers ? delayed(rows, "delay" + i) : rows)
                .keyBy(Long.class, it -> it)
                .broadcast("table" + i);
        union(inputs, table.readBy)
            .keyBy(Long.class, it -> it)
            .reading(copy)
            .process(
                "reader" + i,
                Long.class,
                String.class,
                (it, _, out) -> out.emit(it / 100 + " saw " + whollyIn(copy)))
            .writeTo("seen" + i);
      }
    }

    private static Flow<Long> union(List<Flow<Long>> inputs, List<Integer> some) {
      return some.stream().map(inputs::get).reduce(Flow::union).orElseThrow();
    }

    /** The rows come only after their input has ended, and take several epochs. */
    private static Flow<Long> delayed(Flow<Long> rows, String name) {
      return rows.keyBy(Long.class, it -> it)
          .process(
              name,
              Long.class,
              Long.class,
              (_, state, _) -> state.wakeAt(1_000),
              (key, _, out) -> {
                LockSupport.parkNanos(3_000_000);
                out.emit(key);
              });
    }

    private static List<Integer> whollyIn(Broadcast<Long, Long> table) {
      return IntStream.range(0, INPUTS)
          .filter(it -> records(it).allMatch(row -> table.get(row) != null))
          .boxed()
          .toList();
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("reprise.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void recordsFindEveryBoundedTableThatNeedNotWaitForThem(long seed) throws Exception {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    int followed = random.nextInt(2 * INPUTS);
    int later = random.nextInt(2 * INPUTS);
    int earlier = (later + 1 + random.nextInt(INPUTS - 1)) % INPUTS;
    boolean ordered = later < INPUTS && earlier != followed;
    List<Table> tables = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      tables.add(new Table(some(random), random.nextBoolean(), some(random)));
    }
    boolean[][] mayWait = new boolean[INPUTS][INPUTS];
    for (Table table : tables) {
      table.readBy.forEach(a -> table.filledBy.forEach(b -> mayWait[a][b] |= b != followed));
    }
    if (ordered) {
      mayWait[later][earlier] = true;
    }
    close(mayWait);

    List<String> urls = new ArrayList<>();
    for (int input = 0; input < INPUTS; input++) {
      urls.add(
          write(input)
              + "?rate="
              + (50 << random.nextInt(5))
              + (input == followed ? "&follow=true" : "")
              + (ordered && input == later ? "&after=" + name(earlier) : ""));
    }
    try (var run = new LocalPipeline(new Wiring(tables), urls.getFirst())) {
      IntStream.range(1, INPUTS).forEach(it -> run.otherInputs.put(name(it), urls.get(it)));
      run.start(1 + random.nextInt(3));
      int[] restarts = {2};
      run.until(
          "every record",
          () -> {
            run.commit();
            if (random.nextInt(8) == 0 && restarts[0]-- > 0) {
              run.start(1 + random.nextInt(3));
            }
            return run.committed.getOrDefault("all", List.of()).size() == INPUTS * ROWS;
          });

      for (int i = 0; i < tables.size(); i++) {
        Table table = tables.get(i);
        List<String> seen = run.committed.get("seen" + i);
        assertThat(seen).hasSize(table.readBy.size() * ROWS);
        for (int reader : table.readBy) {
          List<Integer> sure =
              table.filledBy.stream()
                  .filter(it -> it != followed && it != reader && !mayWait[it][reader])
                  .toList();
          for (int filler :
              table.byTimers && !sure.equals(table.filledBy) ? List.<Integer>of() : sure) {
            assertThat(seen)
                .as("%s with %s", table, urls)
                .filteredOn(it -> it.startsWith("\"" + reader))
                .allMatch(it -> it.substring(2).contains("" + filler));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void recordsFindWhatAFollowedTableHadAtTheStart(long seed) throws Exception {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var code = new Wiring(List.of(new Table(List.of(1, 2), false, List.of(0))));
    try (var run = new LocalPipeline(code, write(0) + "?follow=" + random.nextBoolean())) {
      for (int input = 1; input < INPUTS; input++) {
        boolean followed = input == 1 || random.nextBoolean();
        run.otherInputs.put(
            name(input), write(input) + "?rate=" + (20 << (2 * input)) + "&follow=" + followed);
      }
      run.start(1 + random.nextInt(3));
      int[] restarts = {2};
      run.until(
          "every result",
          () -> {
            run.commit();
            if (random.nextInt(4) == 0 && restarts[0]-- > 0) {
              run.start(1 + random.nextInt(3));
            }
            return run.committed.getOrDefault("seen0", List.of()).size() == ROWS;
          });

      assertThat(run.committed.get("seen0")).containsOnly("\"0 saw [1, 2]\"");
    }
  }

  @Test
  void recordsFindTheRowsOfTimersThatWereDueAtTheStart() throws Exception {
    int keys = 2_000;
    PipelineDefinition code =
        pipeline -> {
          var table =
              pipeline
                  .read("rows", Long.class)
                  .eventTime(it -> it < keys ? 1 : it, Duration.ZERO)
                  .keyBy(Long.class, it -> it)
                  .process(
                      "slow",
                      Long.class,
                      Long.class,
                      (_, state, _) -> state.wakeAt(keys),
                      (key, _, out) -> {
                        LockSupport.parkNanos(1_000_000);
                        out.emit(key);
                      })
                  .filter(it -> it < keys)
                  .keyBy(Long.class, it -> it)
                  .broadcast("table");
          pipeline
              .read("in", Long.class)
              .untimed()
              .keyBy(Long.class, it -> it)
              .reading(table)
              .process(
                  "reader",
                  Long.class,
                  Integer.class,
                  (_, _, out) -> out.emit(table.values().size()))
              .writeTo("out");
        };
    Path rows = Files.createDirectory(dir.resolve("rows"));
    Files.write(
        rows.resolve("a.jsonl"),
        LongStream.concat(LongStream.range(0, keys), LongStream.of(2L * keys))
            .mapToObj(Long::toString)
            .toList());
    Files.write(rows.resolve("b.jsonl"), List.of("" + 3 * keys));
    try (var run = new LocalPipeline(code, write(0) + "?follow=true")) {
      run.otherInputs.put("rows", rows + "?follow=true");
      run.start(2)
          .until(
              "every result",
              () -> !run.commit() && run.committed.getOrDefault("out", List.of()).size() == ROWS);

      assertThat(run.committed.get("out")).containsOnly("" + keys);
    }
  }

  @Test
  void aFollowedTableIsAwaitedOnlyOnce() throws Exception {
    var code = new Wiring(List.of(new Table(List.of(1), false, List.of(0))));
    Path in = write(0);
    try (var run = new LocalPipeline(code, in + "?follow=true")) {
      for (int input = 1; input < INPUTS; input++) {
        run.otherInputs.put(name(input), write(input) + "?follow=true&rate=50");
      }
      run.start(2).until("a result", () -> !run.commit() && run.committed.containsKey("seen0"));
      Files.writeString(dir.resolve(name(1)).resolve("b.jsonl"), "150\n".repeat(100_000));
      Files.writeString(in.resolve("b.jsonl"), "50\n");

      run.start(3)
          .until("the last", () -> !run.commit() && run.committed.get("seen0").size() > ROWS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableThatAnUpgradeAddsIsLoadedBeforeMoreIsRead(boolean followed) throws Exception {
    var upgraded = new AtomicBoolean();
    PipelineDefinition code =
        pipeline -> {
          var records = pipeline.read("in", Long.class).untimed().keyBy(Long.class, it -> it);
          if (upgraded.get()) {
            var table =
                pipeline
                    .read("rows", Long.class)
                    .untimed()
                    .keyBy(Long.class, it -> it)
                    .broadcast("table");
            records
                .reading(table)
                .process(
                    "reader",
                    Long.class,
                    Integer.class,
                    (_, _, out) -> out.emit(table.values().size()))
                .writeTo("out");
          } else {
            records.operator("step");
          }
        };
    Path in = write(0);
    try (var run = new LocalPipeline(code, in + "?follow=true&idle=1ms").start(2)) {
      run.until(
          "idleness", () -> !run.commit() && run.gauge().idle() && run.gauge().events() == ROWS);
      upgraded.set(true);
      run.otherInputs.put("rows", write(1) + "?rate=20&follow=" + followed);
      Files.writeString(in.resolve("b.jsonl"), "50\n");
      run.start(2).until("a result", () -> !run.commit() && run.committed.containsKey("out"));

      assertThat(run.committed.get("out")).containsExactly("" + ROWS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTablesInputCanLetItsReadersGoAhead(boolean followed) throws Exception {
    var code = new Wiring(List.of(new Table(List.of(1), false, List.of(0))));
    try (var run = new LocalPipeline(code, write(0).toString())) {
      for (int input = 1; input < INPUTS; input++) {
        run.otherInputs.put(name(input), write(input) + "?rate=1&awaited=false&follow=" + followed);
      }
      run.start(1).until("a result", () -> !run.commit() && run.committed.containsKey("seen0"));

      assertThat(run.committed.get("seen0")).containsOnly("\"0 saw []\"");
    }
  }

  private static void close(boolean[][] relation) {
    for (int via = 0; via < INPUTS; via++) {
      for (boolean[] from : relation) {
        for (int to = 0; to < INPUTS; to++) {
          from[to] |= from[via] && relation[via][to];
        }
      }
    }
  }

  private static List<Integer> some(Random random) {
    return random.ints(random.nextInt(3) == 0 ? 2 : 1, 0, INPUTS).distinct().boxed().toList();
  }

  private static String name(int input) {
    return input == 0 ? "in" : "in" + input;
  }

  private static LongStream records(int input) {
    return LongStream.range(input * 100L, input * 100L + ROWS);
  }

  private Path write(int input) throws IOException {
    Path folder = Files.createDirectory(dir.resolve(name(input)));
    Files.write(folder.resolve("a.jsonl"), records(input).mapToObj(Long::toString).toList());
    return folder;
  }
}
