package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.runtime.exchange.Standing.State;
import dev.reprise.store.manifest.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random graphs of windows over live and idle inputs, in which every idle window is open. */
class IdleTargetsTest {
  private static final int SOURCES = 3;
  private static final long LIVE = 1000;

  /** Operators are numbered, with the sources first. */
  private record Graph(List<List<Integer>> senders, Set<Integer> published, Set<Integer> live)
      implements PipelineDefinition {
    static Graph draw(Random random) {
      var graph = new Graph(new ArrayList<>(), new HashSet<>(), new HashSet<>());
      for (int operator = 0; operator < 9; operator++) {
        List<Integer> from =
            operator < SOURCES
                ? List.of()
                : operator < 2 * SOURCES
                    ? List.of(operator - SOURCES)
                    : random.ints(1 + random.nextInt(3), 0, operator).distinct().boxed().toList();
        graph.senders.add(from);
        if (from.isEmpty() ? random.nextBoolean() : from.stream().anyMatch(graph.live::contains)) {
          graph.live.add(operator);
        }
      }
      graph
          .windows()
          .filter(it -> graph.readers(it).findAny().isEmpty() || random.nextInt(6) == 0)
          .forEach(graph.published::add);
      return graph;
    }

    IntStream windows() {
      return IntStream.range(SOURCES, senders.size());
    }

    IntStream readers(int operator) {
      return windows().filter(it -> senders.get(it).contains(operator));
    }

    @Override
    public void define(Pipeline pipeline) {
      List<Flow<Long>> flows = new ArrayList<>();
      for (List<Integer> from : senders) {
        String name = "n" + flows.size();
        flows.add(
            from.isEmpty()
                ? pipeline.read(name, Long.class).eventTime(it -> it, Duration.ZERO)
                : from.stream()
                    .map(flows::get)
                    .reduce((one, other) -> one.union(other))
                    .orElseThrow()
                    .keyBy(_ -> "all")
                    .window(Windows.tumbling(Duration.ofMillis(100)))
                    .aggregate(name, Long.class, Aggregate.count(), (_, _, n) -> n));
      }
      published.forEach(it -> flows.get(it).writeTo("out" + it));
    }

    Map<String, Standing> standings() {
      Map<String, Standing> standings = new HashMap<>();
      for (int it = 0; it < senders.size(); it++) {
        long watermark = it < SOURCES ? LIVE : 0;
        standings.put(
            "n" + it,
            live.contains(it)
                ? new Standing(State.AWAKE, watermark, watermark)
                : new Standing(State.IDLE, 0, it < SOURCES ? Long.MAX_VALUE : 98));
      }
      return standings;
    }

    /** A window stays if a sender does, or if it is idle and an output or a reader keeps it. */
    Set<Integer> staying() {
      Set<Integer> staying = new HashSet<>();
      for (int round = 0; round < senders.size(); round++) {
        windows()
            .filter(it ->
                senders.get(it).stream().anyMatch(staying::contains)
                    || (!live.contains(it)
                        && (published.contains(it) || readers(it).anyMatch(staying::contains))))
            .forEach(staying::add);
      }
      return staying;
    }
  }

  @Test
  void anIdleWindowMovesOnJustIfAllItsReadersThenDo() {
    for (long seed = 0; seed < 300; seed++) {
      Graph graph = Graph.draw(new Random(seed * 0x9E3779B97F4A7C15L));
      Dataflow dataflow = Dataflow.of(graph, Map.of());
      Plan plan = dataflow.plan(1, Map.of());
      var targets = new IdleTargets(dataflow, plan, graph.standings(), LIVE);
      Set<Integer> staying = graph.staying();

      for (int window : graph.windows().filter(it -> !graph.live.contains(it)).toArray()) {
        assertThat(targets.of(plan.operator("n" + window)))
            .as("n%d of seed %d: %s", window, seed, graph)
            .isIn(staying.contains(window) ? List.of(0L, 98L) : List.of(LIVE));
      }
      assertThat(plan.operators().stream().anyMatch(it -> targets.holdUp(it) != null))
          .as("whether a holder is named for seed %d: %s", seed, graph)
          .isEqualTo(staying.stream().anyMatch(graph.live::contains));
    }
  }
}
