package dev.reprise.junit.operators;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.fixtures.KnownBug;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
  void anObjectThatIsGivenBackUnderAnotherKeyLeavesItsOldEntryAlone() {
    Consumer<KeyState<Tally>> first = state -> state.get(SORTED).put(0, new Tally());
    Consumer<KeyState<Tally>> next =
        state -> {
          var last = requireNonNull(state.get(SORTED).lastEntry());
          last.getValue().count += 5;
          state.get(SORTED).put(last.getKey() + 1, last.getValue());
        };
    assertThat(after(List.of(first, next, next))).isEqualTo("[] [] [0, 5, 10]");
  }

  @Test
  void objectsThatWereGivenBackDoNotCrowdOutThoseThatAreHeld() {
    Consumer<KeyState<Tally>> call =
        state -> {
          MapState<Integer, Tally> map = state.get(MAP);
          map.put(0, new Tally());
          map.put(1, new Tally());
          Tally held = null;
          for (int i = 0; i < 300_000; i++) {
            map.put(0, requireNonNull(map.get(0)));
            held = i == 120_000 ? map.get(1) : held;
          }
          requireNonNull(held).count++;
        };
    assertThat(after(List.of(call))).isEqualTo("[] [0, 1] []");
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
  void aChangeAfterAPutIsLostThoughNothingElseKeepsIt() {
    Consumer<KeyState<Tally>> put =
        state -> {
          var tally = new Tally();
          state.get(MAP).put(1, tally);
          tally.count++;
        };
    String stored = after(List.of(put));
    KnownBug.breaks(() -> assertThat(stored).isEqualTo("[] [1] []"));
  }

  @Test
  void aChangeToAnObjectThatALongLoopHasLetGoStopsTheEvent() {
    int many = 300_000;
    List<Tally> all = new ArrayList<>();
    Consumer<KeyState<Tally>> fill =
        state -> IntStream.range(0, many).forEach(it -> state.get(SORTED).put(it, new Tally()));
    Consumer<KeyState<Tally>> raise =
        state -> {
          all.clear();
          state.get(SORTED).forEach(it -> all.add(it.getValue()));
          all.get(many / 2).count++;
        };
    Consumer<KeyState<Tally>> putBack = state -> state.get(SORTED).put(many / 2, all.get(many / 2));

    assertThatThrownBy(() -> after(List.of(fill, raise))).hasMessageContaining("'sorted'");
    assertThat(after(List.of(fill, raise.andThen(putBack)))).containsOnlyOnce("1");
  }

  @Test
  void butNotIfTheCollectorHasTakenThatObject() {
    int many = 600_000;
    Consumer<KeyState<Tally>> fill =
        state -> IntStream.range(0, many).forEach(_ -> state.get(LIST).add(new Tally()));
    Consumer<KeyState<Tally>> raise =
        state -> {
          List<Tally> all = new ArrayList<>();
          state.get(LIST).forEach(all::add);
          all.get(many / 2).count++;
          all.clear();
          System.gc();
        };
    KnownBug.breaks(() -> assertThatThrownBy(() -> after(List.of(fill, raise))));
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

  @Test
  void aRecordThatWasAddedMayBeChangedForTheOutput() {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Tally.class)
                .untimed()
                .keyBy(_ -> "key")
                .keeping(LIST)
                .process(
                    "op",
                    Long.class,
                    Tally.class,
                    (tally, state, out) -> {
                      state.get(LIST).forEach(it -> tally.count += it.count);
                      state.get(LIST).add(tally);
                      tally.count += 100;
                      out.emit(tally);
                    })
                .map(Long.class, it -> it.count *= 10)
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      assertThat(test.sendLines("in", "{\"count\":1}\n".repeat(3)).lines("out"))
          .containsExactly("1010", "1020", "1040");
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
