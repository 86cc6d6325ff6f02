package dev.reprise.junit.operators;

import static dev.reprise.junit.operators.Script.sorted;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import dev.reprise.junit.operators.Script.Event;
import dev.reprise.junit.operators.Script.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Windows and sessions over a union, with and without an allowed lateness. */
@Tag("slow")
class LatenessTest {
  private static final String SEEDS = "dev.reprise.junit.operators.Script#seeds";

  record Total(String key, long start, long end, long count, long ids) {}

  /** The order in which an operator took the records, which a model of sessions must know. */
  record Seen(Event event, long watermark) {}

  private static PipelineDefinition totals(
      Function<KeyedFlow<String, Event>, WindowedFlow<String, Event>> windows, long lateness) {
    return pipeline -> {
      var events = Script.read(pipeline, "a").union(Script.read(pipeline, "b"));
      var ordered =
          events
              .keyBy(Event::key)
              .process(
                  "order",
                  Long.class,
                  Seen.class,
                  (event, state, out) -> out.emit(new Seen(event, state.watermark())));
      ordered.writeTo("seen");
      windows
          .apply(ordered.map(Event.class, Seen::event).keyBy(Event::key))
          .allowLateness(ofMillis(lateness))
          .lateTo(late -> late.map(Long.class, Event::id).operator("own").writeTo("late"))
          .aggregate(
              "totals",
              Total.class,
              Aggregate.count(),
              Aggregate.sum(Event::id),
              (key, window, count, ids) -> new Total(key, window.start(), window.end(), count, ids))
          .writeTo("totals");
    };
  }

  /** Keeps every window for ever, and works out which are open from the watermark alone. */
  private static final class Model {
    final List<Total> results = new ArrayList<>();
    final List<Long> late = new ArrayList<>();
    final Map<String, List<Total>> windows = new HashMap<>();
    private final Map<String, Long> watermarks = new HashMap<>();

    /** A key's windows, once those that the watermark has newly passed have given results. */
    List<Total> at(String key, long watermark) {
      long before = watermarks.getOrDefault(key, Long.MIN_VALUE);
      watermarks.put(key, watermark);
      List<Total> all = windows.computeIfAbsent(key, _ -> new ArrayList<>());
      all.stream()
          .filter(it -> it.end - 1 > before && it.end - 1 <= watermark)
          .forEach(results::add);
      return all;
    }

    /** Replaces some windows by one that has them and the record. */
    void merge(Seen seen, long start, long end, List<Total> others) {
      var total = new Total(seen.event.key(), start, end, 1, seen.event.id());
      for (Total other : others) {
        total =
            new Total(
                total.key,
                Math.min(total.start, other.start),
                Math.max(total.end, other.end),
                total.count + other.count,
                total.ids + other.ids);
      }
      windows.get(total.key).removeAll(others);
      windows.get(total.key).add(total);
      if (total.end - 1 <= seen.watermark) {
        results.add(total);
      }
    }
  }

  private interface Rule {
    void add(Model model, Seen seen, List<Total> windows);
  }

  private static void check(Script script, PipelineDefinition code, Rule rule) {
    try (var test = script.play(code)) {
      List<Seen> order = test.output("seen", Seen.class);
      assertThat(sorted(order))
          .isEqualTo(
              sorted(
                  script.sent.stream()
                      .map((Sent it) -> new Seen(it.event(), it.watermark()))
                      .toList()));
      var model = new Model();
      order.forEach(seen -> rule.add(model, seen, model.at(seen.event.key(), seen.watermark)));
      List.copyOf(model.windows.keySet()).forEach(key -> model.at(key, Long.MAX_VALUE));

      assertThat(sorted(test.output("totals", Total.class))).isEqualTo(sorted(model.results));
      assertThat(sorted(test.output("late", Long.class))).isEqualTo(sorted(model.late));
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void aWindowGivesItsResultAgainForEachRecordWithinTheLateness(long seed) {
    var script = new Script(seed);
    long slide = script.any(2, 7, 30);
    long size = slide + script.any(0, 3, 90);
    long lateness = script.any(0, 1, 25, 200);
    long offset = seed % 3 - 1;
    check(
        script,
        totals(
            keyed -> keyed.window(new Windows(size, slide).offsetBy(ofMillis(offset))), lateness),
        (model, seen, windows) -> {
          long[] ends =
              LongStream.of(Script.ends(seen.event.time() - offset, size, slide))
                  .map(end -> end + offset)
                  .toArray();
          if (ends[0] - 1 + lateness <= seen.watermark) {
            model.late.add(seen.event.id());
          }
          for (long end : ends) {
            if (end - 1 + lateness > seen.watermark) {
              model.merge(
                  seen, end - size, end, windows.stream().filter(it -> it.end == end).toList());
            }
          }
        });
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void sessionsMergeAndNoRecordReachesOneThatHasClosed(long seed) {
    var script = new Script(seed);
    long least = script.any(1, 4, 25);
    long kinds = script.any(1, 5);
    long lateness = script.any(0, 0, 25, 200);
    Function<Event, Long> gap = event -> least * (1 + event.id() % kinds);
    check(
        script,
        totals(keyed -> keyed.sessions(event -> ofMillis(gap.apply(event))), lateness),
        (model, seen, sessions) -> {
          long time = seen.event.time();
          long end = time + gap.apply(seen.event);
          List<Total> open =
              sessions.stream().filter(it -> it.end - 1 + lateness > seen.watermark).toList();
          if (time + lateness <= seen.watermark
              && open.stream().noneMatch(it -> it.start <= time && time < it.end)) {
            model.late.add(seen.event.id());
            return;
          }
          var touched = sessions.stream().filter(it -> it.start < end && time < it.end).toList();
          assertThat(open.containsAll(touched)).isTrue();
          model.merge(seen, time, end, touched);
        });
  }
}
