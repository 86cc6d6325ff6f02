package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What one step changes in a result, the next use of that result does not see. */
class ResultsApartTest {
  record Event(String key) {}

  record Seen(int n) {}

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
                  var quote = new Quote(rates, new ArrayList<>(List.of(1)));
                  out.emit(quote);
                  out.emit(quote);
                  Stream.iterate(0, n -> n + 1).limit(2000).forEach(n -> rates.put(n, n));
                },
                it -> emptied(it.stops)))
        .containsExactly(1, 1, 1, 1);
  }

  @Test
  @SuppressWarnings("UnnecessaryStringBuilder")
  void aBuilderInACharSequenceIsEachBranchsOwn() {
    record Note(CharSequence text) {}
    Function<Note, Seen> step = it -> new Seen(((StringBuilder) it.text).append('!').length());
    assertThat(
            ofTwoEvents(events -> {
              Flow<Note> notes = events.map(Note.class, it -> new Note(new StringBuilder(it.key)));
              return notes.map(Seen.class, step).union(notes.map(Seen.class, step));
            }))
        .containsExactly(2, 2, 2, 2);
  }
}
