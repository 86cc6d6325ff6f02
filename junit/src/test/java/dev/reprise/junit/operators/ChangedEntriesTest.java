package dev.reprise.junit.operators;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A change to an object in a key's list or map is stored, as one to the key's own value is. */
class ChangedEntriesTest {
  static final class Tally {
    long count;

    @Override
    public String toString() {
      return Long.toString(count);
    }
  }

  private static final StateField<ListState<Tally>> LIST = StateField.list("list", Tally.class);
  private static final StateField<MapState<Integer, Tally>> MAP =
      StateField.map("map", Integer.class, Tally.class);
  private static final StateField<SortedMapState<Integer, Tally>> SORTED =
      StateField.sortedMap("sorted", Integer.class, Tally.class);

  /** The JDK's collections, which get the same calls. */
  private static final class Model {
    final ArrayDeque<Tally> list = new ArrayDeque<>();
    final TreeMap<Integer, Tally> map = new TreeMap<>();
    final TreeMap<Integer, Tally> sorted = new TreeMap<>();

    void call(KeyState<Tally> state, Random random) {
      List<Tally> ours = new ArrayList<>();
      List<Tally> theirs = new ArrayList<>();
      for (int step = random.nextInt(30); step > 0; step--) {
        int key = random.nextInt(12);
        boolean inOrder = random.nextBoolean();
        MapState<Integer, Tally> stored = inOrder ? state.get(SORTED) : state.get(MAP);
        TreeMap<Integer, Tally> plain = inOrder ? sorted : map;
        switch (random.nextInt(12)) {
          case 0, 1 -> {
            stored.put(key, made(ours));
            plain.put(key, made(theirs));
          }
          case 2 -> {
            state.get(LIST).add(made(ours));
            list.add(made(theirs));
          }
          case 3, 4 -> {
            ours.add(stored.get(key));
            theirs.add(plain.get(key));
          }
          case 5 -> {
            ours.add(stored.remove(key));
            theirs.add(plain.remove(key));
          }
          case 6 -> {
            ours.add(inOrder ? state.get(LIST).first() : state.get(LIST).removeFirst());
            theirs.add(inOrder ? list.peek() : list.poll());
          }
          case 7 -> {
            stored.forEach(it -> ours.add(it.getValue()));
            theirs.addAll(plain.values());
          }
          case 8 -> {
            state.get(LIST).forEach(ours::add);
            theirs.addAll(list);
          }
          case 9 -> {
            var found =
                inOrder ? state.get(SORTED).floorEntry(key) : state.get(SORTED).pollLastEntry();
            var expected = inOrder ? sorted.floorEntry(key) : sorted.pollLastEntry();
            ours.add(found == null ? null : found.getValue());
            theirs.add(expected == null ? null : expected.getValue());
          }
          case 10 -> {
            state.get(SORTED).headMap(key / 3, false).clear();
            sorted.headMap(key / 3, false).clear();
          }
          default -> {
            if (key == 0) {
              stored.clear();
              plain.clear();
            }
          }
        }
        int some = random.nextInt(ours.size() + 1);
        if (some < ours.size() && ours.get(some) != null) {
          ours.get(some).count++;
          theirs.get(some).count++;
        }
        assertThat(ours.toString()).isEqualTo(theirs.toString());
      }
    }

    private static Tally made(List<Tally> held) {
      held.add(new Tally());
      return held.getLast();
    }
  }

  @ParameterizedTest
  @MethodSource("dev.reprise.junit.operators.Script#seeds")
  void objectsBehaveAsInTheJdksCollections(long seed) {
    var model = new Model();
    var random = new Random(seed);
    Consumer<KeyState<Tally>> call = state -> model.call(state, random);
    assertThat(after(IntStream.range(0, 40).mapToObj(_ -> call).toList()))
        .isEqualTo(model.list + " " + model.map.values() + " " + model.sorted.values());
  }

  @Test
  void anObjectThatIsFilledAgainForEachEntryLeavesTheEarlierOnesAlone() {
    Consumer<KeyState<Tally>> call =
        state -> {
          var tally = new Tally();
          for (int i = 1; i <= 12; i++) {
            tally.count = i;
            state.get(LIST).add(tally);
            state.get(MAP).put(i, tally);
          }
        };
    String all = IntStream.rangeClosed(1, 12).boxed().toList().toString();
    assertThat(after(List.of(call))).isEqualTo(all + " " + all + " []");
  }

  @Test
  void whatStateHoldsElsewhereIsCopied() {
    Consumer<KeyState<Tally>> first = state -> state.get(MAP).put(1, new Tally());
    Consumer<KeyState<Tally>> second =
        state -> {
          for (Tally held :
              List.of(state.set(new Tally()), requireNonNull(state.get(MAP).get(1)))) {
            state.get(LIST).add(held);
            held.count++;
          }
        };
    assertThat(after(List.of(first, second))).isEqualTo("[0, 0] [1] []");
  }

  @Test
  void aListKeepsThePastOfAKeysFirstValueToo() {
    Consumer<KeyState<Tally>> call =
        state -> {
          Tally value = state.orElse(new Tally());
          state.get(LIST).add(value);
          value.count++;
          state.set(value);
        };
    assertThat(after(List.of(call, call, call))).isEqualTo("[0, 1, 2] [] []");
  }

  @Test
  void anObjectMayMoveToAnotherCollection() {
    Consumer<KeyState<Tally>> first = state -> state.get(MAP).put(1, new Tally());
    Consumer<KeyState<Tally>> second =
        state -> {
          Tally moved = requireNonNull(state.get(MAP).get(1));
          state.get(SORTED).put(1, moved);
          state.get(MAP).remove(1);
          moved.count++;
        };
    assertThat(after(List.of(first, second))).isEqualTo("[] [] [1]");
  }

  @Test
  void aLoopMayChangeMoreThanIsKeptAtOnce() {
    int many = 300_000;
    Consumer<KeyState<Tally>> fill =
        state -> IntStream.range(0, many).forEach(_ -> state.get(LIST).add(new Tally()));
    Consumer<KeyState<Tally>> raise = state -> state.get(LIST).forEach(it -> it.count++);
    assertThat(after(List.of(fill, raise)).chars().filter(it -> it == '1')).hasSize(many);
  }

  @Test
  void aTimersChangeProlongsLifeAndAReadingDoesNot() {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .eventTime(it -> it, Duration.ZERO)
                .keyBy(_ -> "key")
                .keeping(MAP)
                .expireAfter(Duration.ofMillis(100))
                .process(
                    "op",
                    Long.class,
                    String.class,
                    (time, state, out) -> {
                      if (time == 0) {
                        state.get(MAP).put(1, new Tally());
                        state.get(MAP).put(2, new Tally());
                        state.wakeAt(80);
                      } else {
                        out.emit(state.get(MAP).get(1) + " " + state.get(MAP).get(2));
                      }
                    },
                    (_, state, _) ->
                        requireNonNull(state.get(MAP).get(1)).count +=
                            requireNonNull(state.get(MAP).get(2)).count + 1)
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      test.send("in", 0L).advanceWatermark("in", 150).send("in", 160L);
      assertThat(test.output("out", String.class)).containsExactly("1 null");
    }
  }

  @Test
  void aLaterStepsChangeToAResultIsNotStored() {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Integer.class)
                .untimed()
                .keyBy(_ -> "key")
                .keeping(MAP)
                .process(
                    "op",
                    Long.class,
                    Tally.class,
                    (key, state, out) -> {
                      if (state.get(MAP).isEmpty()) {
                        state.get(MAP).put(key, new Tally());
                      }
                      Tally tally = requireNonNull(state.get(MAP).get(key));
                      tally.count++;
                      out.emit(tally);
                    })
                .map(Long.class, it -> it.count *= 10)
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      assertThat(test.send("in", 1, 1, 1).lines("out")).containsExactly("10", "20", "30");
    }
  }

  /** What the list, the map and the sorted map hold after one event for each call. */
  private static String after(List<Consumer<KeyState<Tally>>> calls) {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Integer.class)
                .untimed()
                .keyBy(_ -> "key")
                .keeping(LIST, MAP, SORTED)
                .process(
                    "op",
                    Tally.class,
                    String.class,
                    (index, state, out) -> {
                      if (index < calls.size()) {
                        calls.get(index).accept(state);
                      } else {
                        out.emit(
                            String.join(
                                " ",
                                shown(state.get(LIST), it -> it),
                                shown(state.get(MAP), Map.Entry::getValue),
                                shown(state.get(SORTED), Map.Entry::getValue)));
                      }
                    })
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      test.send("in", 0, IntStream.rangeClosed(0, calls.size()).boxed().toList());
      return test.output("out", String.class).getFirst();
    }
  }

  private static <T> String shown(Iterable<T> items, Function<T, Tally> tally) {
    List<Tally> all = new ArrayList<>();
    items.forEach(it -> all.add(tally.apply(it)));
    return all.toString();
  }
}
