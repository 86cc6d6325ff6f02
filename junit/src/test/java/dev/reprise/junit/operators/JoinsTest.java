package dev.reprise.junit.operators;

import static dev.reprise.junit.operators.Script.sorted;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.JoinedFlow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Window;
import dev.reprise.api.Windows;
import dev.reprise.junit.TestPipeline;
import dev.reprise.junit.operators.Script.Event;
import dev.reprise.junit.operators.Script.Sent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class JoinsTest {
  private static final String SEEDS = "dev.reprise.junit.operators.Script#seeds";

  /** A right id of -1 is no partner. */
  record Pair(long left, long right, long windowEnd, boolean timely) {}

  /** The operator behind the join notes whether each result came ahead of its watermark. */
  private static PipelineDefinition joining(
      BiFunction<KeyedFlow<String, Event>, KeyedFlow<String, Event>, JoinedFlow<Event, Event>> join,
      long lateness,
      boolean outer) {
    return pipeline -> {
      JoinedFlow<Event, Event> joined =
          join.apply(
                  Script.read(pipeline, "a").keyBy(Event::key),
                  Script.read(pipeline, "b").keyBy(Event::key))
              .allowLateness(ofMillis(lateness))
              .lateTo("late", "late");
      JoinedFlow.Result<Event, Event, Pair> result =
          (a, b, window) -> new Pair(a.id(), b == null ? -1 : b.id(), window.end(), true);
      Flow<Pair> pairs =
          outer
              ? joined.leftOuter("join", Pair.class, result)
              : joined.inner("join", Pair.class, result);
      pairs
          .keyBy(Long.class, Pair::left)
          .process(
              "after",
              Long.class,
              Pair.class,
              (pair, state, out) -> {
                boolean mayLag = lateness > 0 && pair.right >= 0;
                boolean timely = mayLag || state.time() > state.watermark();
                out.emit(new Pair(pair.left, pair.right, pair.windowEnd, timely));
              })
          .writeTo("pairs");
    };
  }

  /** Tries every pair. */
  private static void check(
      Script script,
      PipelineDefinition code,
      boolean outer,
      Function<Sent, List<Window>> windowsOfLeft,
      BiFunction<Sent, Window, Boolean> inTimeFor,
      Predicate<Sent> late) {
    try (var test = script.play(code)) {
      List<Pair> expected = new ArrayList<>();
      for (Sent a : script.sent.stream().filter(Sent::onA).toList()) {
        for (Window window : windowsOfLeft.apply(a)) {
          List<Long> partners =
              script.sent.stream()
                  .filter(b -> !b.onA() && b.event().key().equals(a.event().key()))
                  .filter(b -> b.time() >= window.start() && b.time() < window.end())
                  .filter(b -> inTimeFor.apply(b, window))
                  .map(b -> b.event().id())
                  .toList();
          if (inTimeFor.apply(a, window)) {
            (outer && partners.isEmpty() ? List.of(-1L) : partners)
                .forEach(b -> expected.add(new Pair(a.event().id(), b, window.end(), true)));
          }
        }
      }
      assertThat(sorted(test.output("pairs", Pair.class))).isEqualTo(sorted(expected));
      assertThat(sorted(test.output("late", Event.class)))
          .isEqualTo(sorted(script.sent.stream().filter(late).map(Sent::event).toList()));
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void anIntervalJoinGivesEachPairOnceAndEveryOtherRecordIsLate(long seed) {
    var script = new Script(seed);
    long lower = script.any(-40, -7, 0, 9);
    long upper = lower + script.any(0, 3, 50);
    long lateness = script.any(0, 0, 25);
    boolean outer = script.random.nextBoolean();
    Predicate<Sent> late = it -> it.time() + lateness <= it.watermark();
    check(
        script,
        joining((a, b) -> a.join(b, ofMillis(lower), ofMillis(upper)), lateness, outer),
        outer,
        a -> List.of(new Window(a.time() + lower, a.time() + upper + 1)),
        (sent, _) -> !late.test(sent),
        late);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 1", "2, 1, 1"})
  void aLoneRecordIsSweptWithItsPartnerButMoreGoOnTime(int rights, int early, int later) {
    try (var test =
        TestPipeline.of(() -> joining((a, b) -> a.join(b, ZERO, ofMillis(900)), 0, false))) {
      test.send("a", new Event(0, "k", 1));
      for (int i = 0; i < rights; i++) {
        test.send("b", new Event(i, "k", 2));
      }
      long sent = test.run().events();
      long half = test.advanceWatermark("a", 500).advanceWatermark("b", 500).events();
      long all = test.advanceWatermark("a", 1300).advanceWatermark("b", 1300).events();
      assertThat(List.of(half - sent, all - half)).containsExactly((long) early, (long) later);
      assertThat(test.finish().events()).as("something was left").isEqualTo(all);
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void aWindowJoinGivesEachPairOnceInEachWindowThatWasOpenToBoth(long seed) {
    var script = new Script(seed);
    long slide = script.any(1, 7, 20);
    long size = slide + script.any(0, 0, 3, slide * 2);
    long lateness = script.any(0, 0, 25);
    boolean outer = script.random.nextBoolean();
    check(
        script,
        joining((a, b) -> a.join(b, new Windows(size, slide)), lateness, outer),
        outer,
        a ->
            Arrays.stream(Script.ends(a.time(), size, slide))
                .mapToObj(end -> new Window(end - size, end))
                .toList(),
        (sent, window) -> window.end() - 1 + lateness > sent.watermark(),
        it -> Script.ends(it.time(), size, slide)[0] - 1 + lateness <= it.watermark());
  }
}
