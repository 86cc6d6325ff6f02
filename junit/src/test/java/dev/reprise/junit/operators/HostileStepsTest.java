package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random trees of steps that change all that they are given. The model is the same tree on
 * plain numbers, which nothing can share.
 */
class HostileStepsTest {
  private static final int RECORDS = 4;

  record Line(int leaf, long id, long sum, long drawn) {}

  enum Kind {
    WRITE,
    READ,
    ADD_IN_FILTER,
    ADD_IN_MAP,
    WRAP,
    MAKE,
    MAKE_AND_DRAW,
    EMIT_NEW,
    EMIT_AND_DRAW,
    EMIT_AGAIN
  }

  record Step(int id, Kind kind, int times, List<Step> next) {}

  /** A sum that lies in objects of some shape, and is reached through lambdas. */
  record Bag(long id, long drawn, LongConsumer adder, LongSupplier summer) {
    Bag add(long n) {
      adder.accept(n);
      return this;
    }

    long sum() {
      return summer.getAsLong();
    }
  }

  static final class Ring {
    Ring next = this;
    long n;
  }

  private static List<Step> tree(SplittableRandom random, int least, int depth) {
    List<Step> steps = new ArrayList<>();
    for (int i = least + random.nextInt(2); i > 0; i--) {
      Kind kind = Kind.values()[random.nextInt(depth > 1 ? 10 : depth > 0 ? 9 : 1)];
      List<Step> next = new ArrayList<>();
      if (kind == Kind.EMIT_AGAIN) {
        // A flatMap is kept apart from the steps behind it only where those branch.
        next.add(new Step(1, Kind.ADD_IN_FILTER, 1, tree(random, 1, 0)));
      }
      if (kind != Kind.WRITE) {
        next.addAll(tree(random, 1, depth - 1));
      }
      steps.add(new Step(random.nextInt(1, 1000), kind, random.nextInt(1, 7), next));
    }
    return steps;
  }

  private static List<Step> tree(long seed) {
    return tree(new SplittableRandom(seed), 2, 3);
  }

  /** With {@code harmless}, no step changes a record, so none is ever made again. */
  record Hostile(Pipeline pipeline, long seed, boolean harmless) {
    void define() {
      Flow<Long> ids = pipeline.read("in", Long.class).untimed();
      Flow<Bag> bags =
          seed % 2 == 0
              ? ids.map(Bag.class, id -> bag(id, 0, id))
              : ids.keyBy(_ -> "key")
                  .process(
                      "op",
                      Long.class,
                      Bag.class,
                      (id, state, out) -> {
                        Bag bag = bag(id, 0, state.orElse(0L) + id);
                        emitAgain(bag, 2, out);
                        state.set(bag.sum());
                      });
      attach(bags, tree(seed));
    }

    private void attach(Flow<Bag> bags, List<Step> steps) {
      for (Step step : steps) {
        attach(after(bags, step), step.next);
      }
    }

    private Flow<Bag> after(Flow<Bag> bags, Step step) {
      return switch (step.kind) {
        case WRITE -> {
          bags.map(Line.class, it -> new Line(step.id, it.id, it.sum(), it.drawn + draw()))
              .writeTo("out");
          yield bags;
        }
        case READ -> bags.filter(it -> (it.id + step.id) % 4 != 0);
        case ADD_IN_FILTER -> bags.filter(it -> it.add(step.id).id >= 0);
        case ADD_IN_MAP -> bags.map(Bag.class, it -> it.add(step.id));
        case WRAP -> bags.map(Bag.class, it -> new Bag(it.id, it.drawn, it::add, it::sum));
        case MAKE -> bags.map(Bag.class, it -> bag(it.id + step.id, 0, it.add(1).sum()));
        case MAKE_AND_DRAW -> bags.map(Bag.class, it -> bag(it.id + step.id, draw(), it.sum() + 1));
        case EMIT_NEW ->
            bags.flatMap(
                Bag.class,
                (it, out) ->
                    LongStream.range(0, step.times)
                        .forEach(n -> out.emit(bag(it.id + n, it.drawn, it.sum() + n))));
        case EMIT_AND_DRAW ->
            bags.flatMap(
                Bag.class,
                (it, out) ->
                    LongStream.range(0, 2L * step.times)
                        .forEach(n -> out.emit(bag(it.id + 6 * n, draw(), it.sum() + n))));
        case EMIT_AGAIN -> bags.flatMap(Bag.class, (it, out) -> emitAgain(it, step.times, out));
      };
    }

    private static void emitAgain(Bag bag, int times, Emitter<Bag> out) {
      for (int i = 0; i < times; i++) {
        try {
          out.emit(bag);
          bag.add(1);
        } catch (Throwable _) {
          bag.add(1_000_000);
        }
      }
    }

    private long draw() {
      return pipeline.random().nextLong();
    }

    private Bag bag(long id, long drawn, long sum) {
      if (harmless) {
        return new Bag(id, drawn, _ -> {}, () -> 0);
      }
      Bag empty =
          switch ((int) (id % 6)) {
            case 0 -> in(new ArrayList<>());
            case 1 -> in(new ArrayList<>(Collections.nCopies(3000, 0L)));
            case 2 -> in(new ConcurrentLinkedQueue<>());
            case 3 -> {
              long[][] cells = {{0}};
              yield new Bag(0, 0, n -> cells[0][0] += n, () -> cells[0][0]);
            }
            case 4 -> {
              Map<String, Long> map = new HashMap<>();
              Map<String, Long> view = Collections.unmodifiableMap(map);
              yield new Bag(0, 0, n -> map.merge("n", n, Long::sum), () -> view.get("n"));
            }
            default -> {
              var ring = new Ring();
              yield new Bag(0, 0, n -> ring.next.n += n, () -> ring.n);
            }
          };
      return new Bag(id, drawn, empty.adder, empty.summer).add(sum);
    }

    private static Bag in(Collection<Long> all) {
      return new Bag(0, 0, all::add, () -> all.stream().mapToLong(n -> n).sum());
    }
  }

  private static void model(List<Step> steps, long id, long sum, List<Line> lines) {
    for (Step step : steps) {
      switch (step.kind) {
        case WRITE -> lines.add(new Line(step.id, id, sum, 0));
        case READ -> model((id + step.id) % 4 != 0 ? step.next : List.of(), id, sum, lines);
        case ADD_IN_FILTER, ADD_IN_MAP -> model(step.next, id, sum + step.id, lines);
        case WRAP -> model(step.next, id, sum, lines);
        case MAKE, MAKE_AND_DRAW -> model(step.next, id + step.id, sum + 1, lines);
        case EMIT_NEW ->
            LongStream.range(0, step.times).forEach(n -> model(step.next, id + n, sum + n, lines));
        case EMIT_AND_DRAW ->
            LongStream.range(0, 2L * step.times)
                .forEach(n -> model(step.next, id + 6 * n, sum + n, lines));
        case EMIT_AGAIN ->
            LongStream.range(0, step.times).forEach(n -> model(step.next, id, sum + n, lines));
      }
    }
  }

  private static List<Line> model(long seed) {
    List<Line> lines = new ArrayList<>();
    long state = 0;
    for (long id = seed; id < seed + RECORDS; id++) {
      if (seed % 2 == 0) {
        model(tree(seed), id, id, lines);
      } else {
        model(tree(seed), id, state + id, lines);
        model(tree(seed), id, state + id + 1, lines);
        state += id + 2;
      }
    }
    return lines;
  }

  private static List<Line> run(long seed, boolean harmless) {
    try (var test =
        TestPipeline.of(() -> it -> new Hostile(it, seed, harmless).define())
            .seed(seed)
            .parallelism(1)) {
      LongStream.range(seed, seed + RECORDS).forEach(id -> test.send("in", id));
      return test.finish().output("out", Line.class);
    }
  }

  @ParameterizedTest
  @MethodSource("dev.reprise.junit.operators.Script#seeds")
  void everyBranchAndTheStateHaveTheModelsValuesAndAnUndisturbedRunsRandomOnes(long seed) {
    List<Line> lines = run(seed, false);
    assertThat(lines.stream().map(it -> new Line(it.leaf, it.id, it.sum, 0)).toList())
        .isNotEmpty()
        .isEqualTo(model(seed));
    assertThat(lines.stream().map(Line::drawn).toList())
        .isEqualTo(run(seed, true).stream().map(Line::drawn).toList());
  }
}
