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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Gives random programs to a key's lists and maps, and to a plain statement of their rule. */
@SuppressWarnings("ReferenceEquality")
class EntriesModelTest {
  static final class Tally {
    long count;

    Tally() {}

    Tally(long count) {
      this.count = count;
    }

    @Override
    public String toString() {
      return Long.toString(count);
    }
  }

  record Was(Tally tally) {}

  private static final StateField<ListState<Tally>> LIST = StateField.list("list", Tally.class);
  private static final StateField<ListState<Was>> PAST = StateField.list("past", Was.class);
  private static final StateField<MapState<Integer, Tally>> MAP =
      StateField.map("map", Integer.class, Tally.class);
  private static final StateField<SortedMapState<Integer, Tally>> SORTED =
      StateField.sortedMap("sorted", Integer.class, Tally.class);

  /** What goes in is a copy. What comes out is the entry's own object, until it is given back. */
  private static final class Rule {
    final TreeMap<Integer, Tally> own = new TreeMap<>();
    final Map<Integer, Long> stored = new TreeMap<>();
    int added;

    void put(int key, Tally value) {
      long copy = value.count;
      own.replaceAll((at, it) -> it == value ? new Tally(requireNonNull(stored.get(at))) : it);
      own.put(key, new Tally(copy));
      stored.put(key, copy);
    }

    void add(Tally value) {
      put(added++, value);
    }

    void endCall() {
      own.forEach((key, it) -> stored.put(key, it.count));
    }
  }

  /** An object that the program holds, and the one that the rule gives in its place. */
  private record Held(Tally real, Tally expected) {}

  private final Rule list = new Rule();
  private final Rule past = new Rule();
  private final Rule map = new Rule();
  private final Rule sorted = new Rule();
  private final List<Held> held = new ArrayList<>();
  private @Nullable Tally value;

  @ParameterizedTest
  @MethodSource("dev.reprise.junit.operators.Script#seeds")
  void randomProgramsFollowTheRule(long seed) {
    var random = new Random(seed);
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Integer.class)
                .untimed()
                .keyBy(_ -> "key")
                .keeping(LIST, PAST, MAP, SORTED)
                .process(
                    "op",
                    Tally.class,
                    Integer.class,
                    (steps, state, out) -> {
                      call(state, steps, random);
                      out.emit(steps);
                    })
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      for (int i = 0; i < 30; i++) {
        test.send("in", random.nextInt(60), random.nextInt(6), 0).run();
        if (random.nextInt(4) == 0) {
          test.stopFor(Duration.ofSeconds(1));
        }
      }
      assertThat(test.lines("out")).hasSize(90);
    }
  }

  /** With no steps, it reads all that there is. */
  private void call(KeyState<Tally> state, int steps, Random random) {
    held.clear();
    held.add(new Held(new Tally(), new Tally()));
    if (steps == 0) {
      for (int read = 0; read < 5; read++) {
        readAll(state, read);
      }
    }
    for (int i = 0; i < steps; i++) {
      step(state, random);
      long by = random.nextInt(100);
      Held changed = pick(random);
      changed.real.count += by;
      changed.expected.count += by;
      assertThat(held).allMatch(it -> it.real.count == it.expected.count);
    }
    List.of(list, past, map, sorted).forEach(Rule::endCall);
    value = value == null ? null : new Tally(value.count);
  }

  private void step(KeyState<Tally> state, Random random) {
    int key = random.nextInt(12);
    boolean either = random.nextBoolean();
    MapState<Integer, Tally> real = either ? state.get(SORTED) : state.get(MAP);
    Rule rule = either ? sorted : map;
    Held given = pick(random);
    switch (random.nextInt(15)) {
      case 0 -> got(new Tally(key), new Tally(key));
      case 1, 2, 3 -> {
        real.put(key, given.real);
        rule.put(key, given.expected);
      }
      case 4 -> {
        state.get(LIST).add(given.real);
        list.add(given.expected);
      }
      case 5 -> {
        state.get(PAST).add(new Was(given.real));
        past.add(new Tally(given.expected.count));
      }
      case 6 -> {
        state.set(given.real);
        value = given.expected;
      }
      case 7, 8 -> got(real.get(key), rule.own.get(key));
      case 9 -> got(real.remove(key), rule.own.remove(key));
      case 10 ->
          got(
              either ? state.get(LIST).first() : state.get(LIST).removeFirst(),
              valueOf(either ? list.own.firstEntry() : list.own.pollFirstEntry()));
      case 11 ->
          got(
              valueOf(
                  either ? state.get(SORTED).floorEntry(key) : state.get(SORTED).pollLastEntry()),
              valueOf(either ? sorted.own.floorEntry(key) : sorted.own.pollLastEntry()));
      case 12 -> readAll(state, random.nextInt(5));
      case 13 -> {
        // The loop has looked ahead by the time that the entry is replaced.
        var entries = real.iterator();
        if (entries.hasNext()) {
          real.put(rule.own.firstKey(), given.real);
          rule.put(rule.own.firstKey(), given.expected);
          got(entries.next().getValue(), valueOf(rule.own.firstEntry()));
        }
      }
      default -> {
        if (key == 0) {
          real.clear();
          rule.own.clear();
        } else if (key == 1) {
          state.get(LIST).clear();
          state.get(PAST).clear();
          list.own.clear();
          past.own.clear();
        } else if (key < 5) {
          state.get(SORTED).headMap(key, false).clear();
          sorted.own.headMap(key, false).clear();
        }
      }
    }
  }

  private void readAll(KeyState<Tally> state, int which) {
    List<Tally> real = new ArrayList<>();
    switch (which) {
      case 0 -> state.get(LIST).forEach(real::add);
      case 1 -> state.get(PAST).forEach(it -> real.add(it.tally));
      case 2 -> state.get(MAP).forEach(it -> real.add(it.getValue()));
      case 3 -> state.get(SORTED).descending().forEach(it -> real.addFirst(it.getValue()));
      default -> {
        got(state.get(), value);
        return;
      }
    }
    var expected = List.copyOf(List.of(list, past, map, sorted).get(which).own.values());
    assertThat(real).hasSameSizeAs(expected);
    for (int i = 0; i < real.size(); i++) {
      got(real.get(i), expected.get(i));
    }
  }

  private void got(@Nullable Tally real, @Nullable Tally expected) {
    assertThat(String.valueOf(real)).isEqualTo(String.valueOf(expected));
    if (real != null) {
      held.add(new Held(real, requireNonNull(expected)));
    }
  }

  /** Favours what was got lately. */
  private Held pick(Random random) {
    int among = random.nextBoolean() ? held.size() : Math.min(2, held.size());
    return held.get(held.size() - 1 - random.nextInt(among));
  }

  private static @Nullable Tally valueOf(Map.@Nullable Entry<Integer, Tally> entry) {
    return entry == null ? null : entry.getValue();
  }
}
