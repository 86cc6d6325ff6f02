package dev.reprise.junit.operators;

import static dev.reprise.api.Aggregate.count;
import static dev.reprise.api.Aggregate.sum;
import static java.time.Duration.ofMillis;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import dev.reprise.junit.TestPipeline;
import dev.reprise.junit.operators.Script.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One ordered input gives every operator the same results, whether each record is handled before
 * the next is read, or all are there at once and are cut into batches at random.
 */
@Tag("slow")
class ReadingSpeedTest {
  private static final StateField<ListState<Long>> IDS = StateField.list("ids", Long.class);
  private static final StateField<TimerState<Long>> DUE = StateField.timers("due", Long.class);

  /** What an operator observed. */
  record Seen(String operator, String key, String what) {}

  private record Code(long lag, long span, long lateness, boolean oneTask, boolean blind)
      implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      // The records that are filtered out move the watermark, though no operator sees them.
      Flow<Event> events =
          pipeline
              .read("in", Event.class)
              .eventTime(Event::time, ofMillis(lag))
              .filter(event -> event.id() % 7 != 0);
      KeyedFlow<String, Event> keyed = events.keyBy(Event::key);
      timeouts("timeout", keyed);
      fields("fields", keyed.keeping(IDS, DUE).expireAfter(ofMillis(span)));
      if (blind) {
        keyed
            .expireAfter(ofMillis(span))
            .process(
                "first",
                Long.class,
                Seen.class,
                (event, state, out) -> {
                  see("first", event.key(), event, state, out);
                  if (state.get() == null) {
                    state.set(event.id());
                  }
                })
            .writeTo("seen");
        return;
      }
      keyed
          .process(
              "plain",
              Long.class,
              Seen.class,
              (event, state, out) -> see("plain", event.key(), event, state, out))
          .writeTo("seen");
      fields("ordered", keyed.keeping(IDS, DUE).expireAfter(ofMillis(span)).inTimeOrder("late"));
      totals("tumbling", keyed.window(Windows.tumbling(ofMillis(span))));
      totals("sliding", keyed.window(new Windows(3 * span + 1, span)));
      totals("sessions", keyed.sessions(ofMillis(span)));
      var lefts = events.filter(event -> event.id() % 2 == 0).keyBy(Event::key);
      var rights = events.filter(event -> event.id() % 2 == 1).keyBy(Event::key);
      lefts
          .join(rights, ofMillis(-span / 2), ofMillis(span))
          .allowLateness(ofMillis(lateness))
          .leftOuter("interval", Seen.class, (a, b) -> new Seen("interval", a + " " + b, ""))
          .writeTo("seen");
      lefts
          .join(rights, new Windows(2 * span, span))
          .allowLateness(ofMillis(lateness))
          .leftOuter("shared", Seen.class, (a, b, in) -> new Seen("shared", a + " " + b + in, ""))
          .writeTo("seen");
      if (oneTask) {
        timeouts(
            "second",
            events
                .operator("first")
                .map(Event.class, it -> new Event(it.id(), "k" + it.id() % 3, it.time()))
                .keyBy(Event::key));
        timeouts(
            "results",
            keyed
                .window(Windows.tumbling(ofMillis(2)))
                .aggregate("short", Event.class, count(), (k, in, n) -> new Event(n, k, in.end()))
                .keyBy(Event::key));
      }
    }

    private void see(
        String operator, String key, Object event, KeyState<Long> state, Emitter<Seen> out) {
      // Only an operator that reads the input itself is told exactly when that ended.
      boolean direct = !operator.equals("second") && !operator.equals("results");
      long watermark = !blind && (direct || event instanceof Event) ? state.watermark() : 0;
      out.emit(
          new Seen(
              operator, key, event + " " + state.time() + " " + state.get() + " " + watermark));
    }

    private void timeouts(String name, KeyedFlow<String, Event> keyed) {
      keyed
          .process(
              name,
              Long.class,
              Seen.class,
              (event, state, out) -> {
                see(name, event.key(), event, state, out);
                state.set(event.id());
                state.wakeAt(event.id() % 11 == 0 ? event.time() - 1000 : event.time() + span);
              },
              (key, state, out) -> {
                see(name, key, "timer", state, out);
                Long id = state.remove();
                if (id != null && id % 3 == 0) {
                  state.wakeAt(state.time() + span);
                }
              })
          .writeTo("seen");
    }

    private void fields(String name, KeyedFlow<String, Event> keyed) {
      keyed
          .process(
              name,
              Long.class,
              Seen.class,
              (event, state, out) -> {
                List<Long> ids = new ArrayList<>();
                state.get(IDS).forEach(ids::add);
                see(name, event.key(), event + " " + ids, state, out);
                state.get(IDS).add(event.id());
                state.set(state.orElse(event.id()));
                if (event.id() % 3 == 0) {
                  state.get(DUE).set(event.id() % 4, event.time() + event.id() % (2 * span));
                }
              },
              (key, state, out) ->
                  see(name, key, state.get(DUE).firing() + " " + state.get(IDS).size(), state, out))
          .writeTo("seen");
    }

    private void totals(String name, WindowedFlow<String, Event> windows) {
      windows
          .allowLateness(ofMillis(lateness))
          .lateTo("late")
          .aggregate(
              name,
              Seen.class,
              count(),
              sum(Event::id),
              (key, window, count, ids) -> new Seen(name, key, window + " " + count + " " + ids))
          .writeTo("seen");
    }
  }

  /** Each seed runs a dozen operators twice, so there are fewer than usual. */
  static LongStream seeds() {
    return Script.seeds().filter(seed -> seed % 3 == 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void resultsDoNotDependOnHowTheInputIsCutIntoBatches(long seed) {
    var script = new Script(seed);
    int tasks = (int) script.any(1, 1, 2, 4);
    var code =
        new Code(
            script.any(0, 0, 3, 40), script.any(2, 9, 60), script.any(0, 20), tasks == 1, false);
    int keys = (int) script.any(1, 4, 30);
    check(script, seed, code, tasks, keys, 300);
  }

  /** Once code has gone for long without reading the watermark, batches are cut more rarely. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void norDoThoseOfCodeThatNeverReadsTheWatermark(long seed) {
    var script = new Script(seed);
    var code = new Code(script.any(0, 40), 30L << (2 * seed), 0, false, true);
    check(script, seed, code, 1, 10 << seed, 20_000);
  }

  private static void check(Script script, long seed, Code code, int tasks, int keys, int count) {
    List<Event> events = new ArrayList<>();
    for (long time = -100; events.size() < count; time += script.any(0, 0, 0, 1, 1, 5, 70)) {
      events.add(new Event(events.size(), "k" + script.random.nextInt(keys), time));
    }

    try (var slow = TestPipeline.of(() -> code).parallelism(tasks).seed(seed);
        var fast = TestPipeline.of(() -> code).parallelism(tasks).seed(seed + 1)) {
      events.forEach(event -> slow.send("in", event).run());
      Map<String, List<Seen>> expected = byKey(slow.finish());
      Map<String, List<Seen>> found = byKey(fast.send("in", 0, events).finish());

      assertThat(found.keySet()).isEqualTo(expected.keySet());
      expected.forEach((key, seen) -> assertThat(found.get(key)).as(key).isEqualTo(seen));
      if (!code.blind) {
        assertThat(slow.lines("late")).isEmpty();
        assertThat(fast.lines("late")).isEmpty();
      }
    }
  }

  private static Map<String, List<Seen>> byKey(TestPipeline test) {
    return new TreeMap<>(
        test.output("seen", Seen.class).stream()
            .collect(groupingBy(seen -> seen.operator + " " + seen.key)));
  }
}
