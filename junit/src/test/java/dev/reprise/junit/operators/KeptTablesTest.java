package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.KeyedFlow;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One call's many results all point to a large table that the code keeps. */
class KeptTablesTest {
  record Priced(long id, List<Long> own, Map<Long, Long> rates) {
    long total() {
      return own.size() + rates.get(id % 5000);
    }
  }

  private final AtomicLong made = new AtomicLong();

  private static Map<Long, Long> filled(Map<Long, Long> rates) {
    LongStream.range(0, 5000).forEach(id -> rates.put(id, 3 * id));
    return rates;
  }

  /** Returns the totals that a second branch sees. */
  private List<Long> behind(
      Consumer<Priced> first, int count, LongFunction<Map<Long, Long>> rates) {
    KeyedFlow.OnRecord<Long, Long, Priced> many =
        (_, _, out) -> {
          for (long id = 0; id < count; id++) {
            assertThat(made.incrementAndGet()).as("makings").isLessThan(3_000_000);
            out.emit(new Priced(id, new ArrayList<>(), rates.apply(id)));
          }
        };
    try (var test =
        TestPipeline.of(() ->
            pipeline -> {
              var items =
                  pipeline
                      .read("in", Long.class)
                      .untimed()
                      .keyBy(_ -> "key")
                      .process("op", Long.class, Priced.class, many);
              items.flatMap(Long.class, (it, _) -> first.accept(it)).writeTo("first");
              items.map(Long.class, Priced::total).writeTo("out");
            })) {
      return test.send("in", 1L).finish().output("out", Long.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theyAreNotMadeAgainOneByOneAndKeepTheirOwnParts(boolean opaque, boolean changed) {
    var rates = filled(opaque ? new ConcurrentHashMap<>() : new HashMap<>());

    assertThat(behind(changed ? it -> it.own.add(1L) : _ -> {}, 20_000, _ -> rates))
        .isEqualTo(LongStream.range(0, 20_000).map(id -> 3 * (id % 5000)).boxed().toList());
  }

  @Test
  void aTableThatTheFunctionFillsAnewIsStillMadeAgain() {
    var rates = filled(new HashMap<>());
    Consumer<Priced> spoilsSome =
        it -> it.rates.compute(it.id, (id, rate) -> id % 100 == 99 ? Long.valueOf(-1) : rate);
    LongFunction<Map<Long, Long>> refilled =
        id -> {
          rates.remove(id);
          rates.put(id, 7L);
          return rates;
        };

    assertThat(behind(spoilsSome, 700, refilled)).hasSize(700).containsOnly(7L);
  }
}
