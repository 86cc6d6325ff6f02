package dev.reprise.sql.compile;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Converter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.StoredAs;
import dev.reprise.api.Windows;
import dev.reprise.junit.TestPipeline;
import dev.reprise.sql.runtime.Sorting;
import dev.reprise.sql.runtime.operators.Deduplication;
import dev.reprise.sql.runtime.operators.TopN;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws a Java operator of each kind, and changes one type or setting. An upgrade that is accepted
 * finds each stored value unchanged, and gives no line that mixes both settings. {@code -Dseeds=N}
 * tries more.
 */
@SuppressWarnings("JavaUtilDate")
class RandomUpgradesTest {
  record Event(String key, long ts, long n) {}

  record Narrow(int v) {}

  record Wide(long v) {}

  record Rough(float v) {}

  record Noted(long v, @Nullable String note) {}

  record Halves(long v, long rest) {}

  record Stamped(Timestamp v) {}

  record Exact(Instant v) {}

  record Dated(Date v) {}

  record StampedList(List<Timestamp> v) {}

  record DatedList(List<Date> v) {}

  record ByWide(Map<Wide, Long> v) {}

  record ByHalves(Map<Halves, Long> v) {}

  record Money(long cents) {}

  record InCents(@StoredAs(Cents.class) Money v) {}

  record InMills(@StoredAs(Mills.class) Money v) {}

  static final class Cents implements Converter<Money, Long> {
    @Override
    public Long toStored(Money value) {
      return value.cents;
    }

    @Override
    public Money fromStored(Long stored) {
      return new Money(stored);
    }
  }

  static final class Mills implements Converter<Money, Long> {
    @Override
    public Long toStored(Money value) {
      return 10 * value.cents;
    }

    @Override
    public Money fromStored(Long stored) {
      return new Money(stored / 10);
    }
  }

  /** A type that holds a number as exactly as it can. */
  record Held<H>(Class<H> type, LongFunction<H> of, ToLongFunction<H> n) {
    @Override
    public String toString() {
      return type.getSimpleName();
    }
  }

  private static final Held<?> WIDE = new Held<>(Wide.class, Wide::new, Wide::v);
  private static final Held<?> NARROW =
      new Held<>(Narrow.class, n -> new Narrow((int) n), Narrow::v);
  private static final Held<?> NOTED = new Held<>(Noted.class, n -> new Noted(n, null), Noted::v);
  private static final Held<?> STAMPED =
      new Held<>(Stamped.class, n -> new Stamped(stamp(n)), it -> it.v.getNanos());
  private static final Held<?> EXACT =
      new Held<>(
          Exact.class, n -> new Exact(stamp(n).toInstant()), it -> Timestamp.from(it.v).getNanos());
  private static final Held<?> DATED =
      new Held<>(Dated.class, n -> new Dated(date(n)), it -> nanos(it.v));

  private static final List<List<Held<?>>> SAFE =
      List.of(
          List.of(NARROW, WIDE),
          List.of(WIDE, NOTED),
          List.of(STAMPED, EXACT),
          List.of(DATED, STAMPED));

  /** Pairs of types whose schemas fit, though their values may not. */
  private static final List<List<Held<?>>> DOUBTFUL =
      List.of(
          List.of(NARROW, new Held<>(Rough.class, Rough::new, it -> (long) it.v)),
          List.of(
              new Held<>(Halves.class, n -> new Halves(n / 2, n - n / 2), it -> it.v + it.rest),
              WIDE),
          List.of(STAMPED, DATED),
          List.of(EXACT, DATED),
          List.of(
              new Held<>(
                  StampedList.class,
                  n -> new StampedList(List.of(stamp(n))),
                  it -> it.v.getFirst().getNanos()),
              new Held<>(
                  DatedList.class,
                  n -> new DatedList(List.of(date(n))),
                  it -> nanos(it.v.getFirst()))),
          List.of(
              new Held<>(
                  ByWide.class,
                  n -> new ByWide(Map.of(new Wide(1), n)),
                  it -> it.v.getOrDefault(new Wide(1), 0L)),
              new Held<>(
                  ByHalves.class,
                  n -> new ByHalves(Map.of(new Halves(1, 1), n)),
                  it -> it.v.getOrDefault(new Halves(1, 1), 0L))),
          List.of(
              new Held<>(InCents.class, n -> new InCents(new Money(n)), it -> it.v.cents),
              new Held<>(InMills.class, n -> new InMills(new Money(n)), it -> it.v.cents)));

  private static Timestamp stamp(long nanos) {
    return Timestamp.from(Instant.ofEpochSecond(0, nanos));
  }

  private static Date date(long nanos) {
    return new Date(nanos / 1_000_000);
  }

  private static long nanos(Date date) {
    return date.getTime() * 1_000_000;
  }

  private enum Place {
    VALUE,
    LIST,
    MAP,
    WINDOW,
    SESSION,
    JOIN,
    WAITING,
    TOP
  }

  private interface Operator extends Function<KeyedFlow<String, Event>, Flow<String>> {}

  /** Shows what it has stored only at the end of its input. */
  private static <H> Operator storing(Place place, Held<H> held) {
    Function<H, String> show = it -> "" + held.n.applyAsLong(it);
    var list = StateField.list("list", held.type);
    var map = StateField.map("map", Long.class, held.type);
    var last = new Aggregate<H, H>(held.type, it -> it, (_, later) -> later);
    return events -> {
      KeyedFlow<String, H> values = events.mapValues(held.type, it -> held.of.apply(it.n));
      return switch (place) {
        case VALUE ->
            values.process(
                "op",
                held.type,
                String.class,
                (it, state, _) -> {
                  state.set(it);
                  state.wakeAt(5_000);
                },
                (_, state, out) -> out.emit(show.apply(state.get())));
        case LIST, MAP ->
            values
                .keeping(place == Place.LIST ? list : map)
                .process(
                    "op",
                    Long.class,
                    String.class,
                    (it, state, _) -> {
                      if (place == Place.LIST) {
                        state.get(list).add(it);
                      } else {
                        state.get(map).put(state.time(), it);
                      }
                      state.wakeAt(5_000);
                    },
                    (_, state, out) -> {
                      if (place == Place.LIST) {
                        state.get(list).forEach(it -> out.emit(show.apply(it)));
                      } else {
                        state.get(map).forEach(it -> out.emit(show.apply(it.getValue())));
                      }
                    });
        case WINDOW, SESSION ->
            (place == Place.WINDOW
                    ? values.window(Windows.tumbling(ofMillis(50)))
                    : values.sessions(ofMillis(9)))
                .aggregate("op", String.class, last, (_, _, it) -> show.apply(it));
        case JOIN ->
            values
                .join(values, ofSeconds(9), ofSeconds(9))
                .leftOuter("op", String.class, (it, _, _) -> show.apply(it));
        case WAITING ->
            values
                .inTimeOrder(_ -> {})
                .process("op", Long.class, String.class, (it, _, out) -> out.emit(show.apply(it)));
        case TOP ->
            new TopN<>(held.type, (_, key) -> key.ascending(0L), 3)
                .atClose(values, "op", _ -> 5_000, String.class, (it, _, _) -> show.apply(it));
      };
    };
  }

  private static Operator top(Sorting<Event> order, int limit) {
    return events ->
        new TopN<>(Event.class, order, limit)
            .atClose(events, "op", _ -> 5_000, String.class, (it, rank, _) -> rank + " " + it);
  }

  private static Operator ranks(Sorting<Event> order, int limit) {
    return events ->
        new TopN<>(Event.class, order, limit)
            .ranked(events, "op", String.class, (it, rank, kind) -> kind + " " + rank + " " + it);
  }

  private static Operator best(int sign) {
    return events ->
        Deduplication.best(
            events,
            "op",
            Event.class,
            (a, b) -> sign * a.n > sign * b.n,
            String.class,
            (it, kind) -> kind + " " + it);
  }

  private static Operator sessions(long gap, boolean fixed) {
    return events ->
        (fixed ? events.sessions(ofMillis(gap)) : events.sessions(_ -> ofMillis(gap)))
            .aggregate("op", String.class, Aggregate.count(), (key, in, n) -> key + in + n);
  }

  private static Operator windows(long size, Aggregate<Event, Long> total) {
    return events ->
        events
            .window(Windows.tumbling(ofMillis(size)))
            .aggregate("op", String.class, total, (key, in, n) -> key + in + n);
  }

  /** Only a key's state leads to the total, so no trial from empty state does. */
  private static Operator hiddenTotal(Aggregate<Long, Long> aggregate) {
    var total = StateField.total("total", aggregate);
    return events ->
        events
            .keeping(total)
            .process(
                "op",
                Long.class,
                String.class,
                (it, state, _) -> {
                  if (state.watermark() > Long.MIN_VALUE) {
                    state.get(total).add(it.n);
                  }
                  state.wakeAt(5_000);
                },
                (key, state, out) -> out.emit(key + state.get(total).get()));
  }

  private static final Sorting<Event> UP = (it, key) -> key.ascending(it.n);
  private static final Sorting<Event> DOWN = (it, key) -> key.descending(it.n);

  private static final List<List<Operator>> SETTINGS =
      List.of(
          List.of(top(UP, 2), top(DOWN, 2)),
          List.of(top(UP, 2), top(UP, 30)),
          List.of(ranks(UP, 2), ranks(DOWN, 2)),
          List.of(ranks(UP, 2), ranks(UP, 3)),
          List.of(best(1), best(-1)),
          List.of(sessions(4, true), sessions(40, true)),
          List.of(sessions(4, false), sessions(40, false)),
          List.of(sessions(4, true), sessions(40, false)),
          List.of(windows(500, Aggregate.count()), windows(700, Aggregate.count())),
          List.of(windows(500, Aggregate.count()), windows(500, Aggregate.sum(Event::n))),
          List.of(hiddenTotal(Aggregate.count()), hiddenTotal(Aggregate.sum(it -> it))));

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 22));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anAcceptedTypeGivesBackEachStoredValue(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    int drawn = (int) (seed % (SAFE.size() + DOUBTFUL.size()));
    List<Held<?>> types = drawn < SAFE.size() ? SAFE.get(drawn) : DOUBTFUL.get(drawn - SAFE.size());
    Place place = Place.values()[random.nextInt(Place.values().length)];
    Operator was = storing(place, types.getFirst());
    List<Event> events = events(random, 0);

    List<String> found = upgraded(was, events, storing(place, types.getLast()), List.of());

    if (found != null || drawn < SAFE.size()) {
      assertThat(found).as("%s in a %s", types, place).isNotEmpty().isEqualTo(alone(was, events));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anAcceptedSettingMixesNoLine(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var versions = new ArrayList<>(SETTINGS.get((int) (seed % SETTINGS.size())));
    Collections.shuffle(versions, random);
    List<Event> before = events(random, 0);
    List<Event> after = events(random, before.getLast().ts);
    List<Event> all = new ArrayList<>(before);
    all.addAll(after);

    List<String> found = upgraded(versions.getFirst(), before, versions.getLast(), after);

    if (found != null) {
      assertThat(found).isIn(alone(versions.getFirst(), all), alone(versions.getLast(), all));
    }
  }

  private static List<Event> events(Random random, long since) {
    return IntStream.rangeClosed(1, 10 + random.nextInt(30))
        .mapToObj(
            i -> new Event("k" + random.nextInt(3), since + 3L * i, random.nextInt(999_999_999)))
        .toList();
  }

  private static Supplier<PipelineDefinition> code(Operator operator) {
    return () ->
        pipeline ->
            operator
                .apply(
                    pipeline
                        .read("in", Event.class)
                        .eventTime(Event::ts, ofSeconds(1))
                        .keyBy(Event::key))
                .writeTo("out");
  }

  private static List<String> alone(Operator operator, List<Event> events) {
    try (var test = TestPipeline.of(code(operator))) {
      return test.send("in", 0, events).finish().lines("out").stream().sorted().toList();
    }
  }

  /** Null if the upgrade is refused. */
  private static @Nullable List<String> upgraded(
      Operator was, List<Event> before, Operator is, List<Event> after) {
    try (var test = TestPipeline.of(code(was))) {
      test.send("in", 0, before).run();
      try {
        test.upgrade(code(is));
      } catch (IllegalArgumentException refusal) {
        assertThat(refusal).hasMessageContaining(" op");
        return null;
      }
      return test.send("in", 0, after).finish().lines("out").stream().sorted().toList();
    }
  }
}
