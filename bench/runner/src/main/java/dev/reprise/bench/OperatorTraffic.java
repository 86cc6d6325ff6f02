package dev.reprise.bench;

import static java.util.stream.Collectors.groupingBy;

import dev.reprise.bench.OperatorCases.Case;
import dev.reprise.bench.OperatorCases.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** An event a millisecond for {@link OperatorCases}, and a plain model of what each case gives. */
final class OperatorTraffic {
  private final long span;
  private final Collection<List<Event>> byKeyInTimeOrder;

  /**
   * Writes the input. A key has four events in a span. If {@code skewed}, one key has half of all
   * events, of which only two in a span are on the right, so that joins stay linear.
   */
  OperatorTraffic(Path in, int count, long span, boolean skewed) throws IOException {
    this.span = span;
    var random = new SplittableRandom(1);
    List<Event> events = new ArrayList<>();
    try (var out = Files.newBufferedWriter(Files.createDirectories(in).resolve("events.jsonl"))) {
      for (long id = 0; id < count; id++) {
        boolean hot = skewed && random.nextBoolean();
        long key = hot ? 0 : 1 + random.nextLong(span / 4);
        long ts = id + random.nextInt(OperatorCases.DISORDER_MILLIS);
        boolean left = hot ? random.nextLong(span / 4) != 0 : random.nextBoolean();
        events.add(new Event(id, key, ts, left));
        out.write(
            "{\"id\":" + id + ",\"key\":" + key + ",\"ts\":" + ts + ",\"left\":" + left + "}\n");
      }
    }
    events.sort(Comparator.comparingLong(Event::ts));
    this.byKeyInTimeOrder = events.stream().collect(groupingBy(Event::key)).values();
  }

  /** The sample that a case must write, in order of size. */
  long[] expected(Case chosen) {
    LongStream.Builder sample = LongStream.builder();
    LongConsumer out =
        number -> {
          if (number % OperatorCases.SAMPLE == 0) {
            sample.add(number);
          }
        };
    for (List<Event> events : byKeyInTimeOrder) {
      switch (chosen) {
        case AT_END -> sums(events, (_, _) -> true, out);
        case WINDOW, WINDOW_LATENESS -> sums(events, this::inOneWindow, out);
        case SESSIONS -> sums(events, (a, b) -> b.ts() - a.ts() < span / 2, out);
        case SHORT_SESSIONS ->
            sums(events, (a, b) -> b.ts() - a.ts() < OperatorCases.SHORT_GAP_MILLIS, out);
        case WINDOW_JOIN -> pairs(events, this::inOneWindow, false, out);
        case INTERVAL_JOIN, OUTER_JOIN ->
            pairs(
                events,
                (a, b) -> b.ts() >= a.ts() && b.ts() <= a.ts() + span,
                chosen == Case.OUTER_JOIN,
                out);
        default -> events.forEach(event -> out.accept(event.id()));
      }
    }
    return sample.build().sorted().toArray();
  }

  private boolean inOneWindow(Event a, Event b) {
    return a.ts() / span == b.ts() / span;
  }

  private static void sums(
      List<Event> events, BiPredicate<Event, Event> together, LongConsumer out) {
    long sum = 0;
    for (int i = 0; i < events.size(); i++) {
      sum += events.get(i).id();
      if (i + 1 == events.size() || !together.test(events.get(i), events.get(i + 1))) {
        out.accept(sum);
        sum = 0;
      }
    }
  }

  private void pairs(
      List<Event> events, BiPredicate<Event, Event> fit, boolean outer, LongConsumer out) {
    List<Event> rights = events.stream().filter(it -> !it.left()).toList();
    int from = 0;
    for (Event left : events.stream().filter(Event::left).toList()) {
      while (from < rights.size() && rights.get(from).ts() < left.ts() - span) {
        from++;
      }
      boolean alone = true;
      for (int i = from; i < rights.size() && rights.get(i).ts() <= left.ts() + span; i++) {
        if (fit.test(left, rights.get(i))) {
          alone = false;
          out.accept(left.id() + rights.get(i).id());
        }
      }
      if (outer && alone) {
        out.accept(left.id());
      }
    }
  }
}
