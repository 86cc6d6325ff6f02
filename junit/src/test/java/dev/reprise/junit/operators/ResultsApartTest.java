package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A step can't change state through a result, and what keeps it from that harms no result. */
class ResultsApartTest {
  record Event(String key) {}

  record Seen(int n) {}

  record Basket(List<Integer> items) {}

  static final class Line {
    long cents;
  }

  static final class Account {
    List<Line> open = new ArrayList<>();
  }

  private static List<Integer> ofTwoEvents(Function<Flow<Event>, Flow<Seen>> steps) {
    try (var test =
        TestPipeline.of(
            () -> it -> steps.apply(it.read("in", Event.class).untimed()).writeTo("out"))) {
      test.parallelism(1);
      test.send("in", new Event("k")).run();
      test.send("in", new Event("k")).run();
      return test.finish().output("out", Seen.class).stream().map(Seen::n).toList();
    }
  }

  private static <S, R> List<Integer> behind(
      Class<S> state, Class<R> result, KeyedFlow.OnRecord<Event, S, R> op, ToIntFunction<R> step) {
    return ofTwoEvents(events ->
        events
            .keyBy(Event::key)
            .process("op", state, result, op)
            .map(Seen.class, it -> new Seen(step.applyAsInt(it))));
  }

  private static List<Integer> longer(Basket before, int more) {
    var items = new ArrayList<>(before == null ? List.of() : before.items);
    items.addAll(Collections.nCopies(more, 1));
    return items;
  }

  private static int emptied(List<?> items) {
    int size = items.size();
    items.clear();
    return size;
  }

  @Test
  void aCacheThatGrowsDoesNotDecideWhatIsCopied() {
    record Quote(Map<Integer, Integer> rates, List<Integer> stops) {}
    Map<Integer, Integer> rates = new ConcurrentHashMap<>();
    assertThat(
            behind(
                Account.class,
                Quote.class,
                (_, _, out) -> {
                  var quote = new Quote(rates, longer(null, 1));
                  out.emit(quote);
                  out.emit(quote);
                  Stream.iterate(0, n -> n + 1).limit(2000).forEach(n -> rates.put(n, n));
                },
                it -> emptied(it.stops)))
        .containsExactly(1, 1, 1, 1);
  }

  @Test
  @SuppressWarnings("UnnecessaryStringBuilder")
  void aBuilderInACharSequenceIsCopiedAtAFork() {
    record Note(CharSequence text) {}
    Function<Note, Seen> step = it -> new Seen(((StringBuilder) it.text).append('!').length());
    assertThat(
            ofTwoEvents(events -> {
              Flow<Note> notes = events.map(Note.class, it -> new Note(new StringBuilder(it.key)));
              return notes.map(Seen.class, step).union(notes.map(Seen.class, step));
            }))
        .containsExactly(2, 2, 2, 2);
  }

  @Test
  @SuppressWarnings("ArrayRecordComponent")
  void nothingLargeBesideATieHidesIt() {
    record Quote(Object beside, List<Integer> stops, IntSupplier[] fees) {}
    Map<Integer, Integer> rates = new HashMap<>();
    Stream.iterate(0, n -> n + 1).limit(600).forEach(n -> rates.put(n, n));
    List<Line> lines = Stream.generate(Line::new).limit(900).toList();
    Object[] depots = Stream.generate(Object::new).limit(5000).toArray();
    for (Object large : List.of(rates, depots, List.of(lines, new ArrayList<>(lines), depots))) {
      assertThat(
              behind(
                  Account.class,
                  Quote.class,
                  (_, _, out) -> {
                    List<Integer> stops = longer(null, 1);
                    out.emit(new Quote(large, stops, new IntSupplier[] {() -> 0, stops::size}));
                  },
                  it -> it.stops.add(9) ? it.fees[1].getAsInt() : 0))
          .containsExactly(2, 2);
    }
  }

  static final class Route {
    List<Integer> stops = List.of();
  }

  @Test
  void aTiedResultIsCopiedIfStateHoldsItsListBehindAView() {
    record Quote(List<Integer> stops, IntSupplier count) {}
    assertThat(
            behind(
                Route.class,
                Quote.class,
                (_, state, out) -> {
                  List<Integer> stops = longer(new Basket(state.orElse(new Route()).stops), 1);
                  state.set(new Route()).stops = Collections.unmodifiableList(stops);
                  out.emit(new Quote(stops, stops::size));
                },
                it -> emptied(it.stops)))
        .containsExactly(1, 2);
  }
}
