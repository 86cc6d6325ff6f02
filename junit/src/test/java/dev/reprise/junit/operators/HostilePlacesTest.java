package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Puts a function that ruins its record in each place where the API takes one. All else must see
 * what it sees when that function only reads.
 */
class HostilePlacesTest {
  private static final Duration TEN = Duration.ofMillis(10);

  record Crate(long id, List<Long> items) {
    Crate {
      items = new ArrayList<>(items);
    }

    long sum() {
      return items.stream().mapToLong(it -> it).sum();
    }

    Crate plus(long item) {
      var more = new Crate(id, items);
      more.items.add(item);
      return more;
    }
  }

  record Weight(long sum) {}

  enum Spot {
    MAP,
    FILTER,
    FLAT_MAP,
    KEY,
    MAP_VALUES,
    CONVERSION,
    ENVELOPE,
    ROWS,
    STATE,
    TIMER,
    AGGREGATE,
    MERGE,
    WINDOW_RESULT,
    SESSION_GAP,
    INTERVAL_JOIN,
    WINDOW_JOIN
  }

  record Vandal(Spot spot, long seed, boolean ruins) {
    long read(Crate crate) {
      long sum = crate.sum();
      if (ruins) {
        crate.items.replaceAll(it -> it + 1000);
      }
      return sum;
    }

    void define(Pipeline pipeline) {
      // The larger size is more than a witness covers.
      List<Long> padding = Collections.nCopies(seed % 2 == 0 ? 1 : 1500, 0L);
      Flow<Crate> crates =
          pipeline
              .read("in", Long.class)
              .eventTime(id -> id, Duration.ZERO)
              .map(Crate.class, id -> new Crate(id, padding).plus(id));
      attack(crates, crates.keyBy(it -> "k" + it.id % 2));
      crates.map(Long.class, Crate::sum).writeTo("sibling");
    }

    private void attack(Flow<Crate> crates, KeyedFlow<String, Crate> keyed) {
      Windows sliding = Windows.sliding(TEN.multipliedBy(3), TEN);
      switch (spot) {
        case MAP -> crates.map(Long.class, this::read).writeTo("own");
        case FILTER -> crates.filter(it -> read(it) < 0).writeTo("own");
        case FLAT_MAP -> crates.flatMap(Long.class, (it, out) -> out.emit(read(it))).writeTo("own");
        case KEY -> ids(crates.keyBy(it -> "k" + read(it)).mapValues(Long.class, Crate::id));
        case MAP_VALUES -> ids(keyed.mapValues(Long.class, this::read));
        case CONVERSION ->
            crates.writeTo("own", Format.converted(Long.class, this::read, Format.json()));
        case ENVELOPE ->
            crates.writeTo(
                "own",
                Format.<Crate>envelope(
                    Format.converted(Long.class, Crate::id, Format.json()), (it, _) -> read(it)));
        case ROWS -> crates.writeTo("own", Format.rows(Weight.class, it -> new Weight(read(it))));
        case STATE, TIMER -> remembering(keyed).map(Long.class, this::read).writeTo("own");
        case AGGREGATE -> twoSums(keyed.window(sliding));
        case SESSION_GAP -> twoSums(keyed.sessions(it -> Duration.ofMillis(1 + read(it) % 9)));
        case MERGE, WINDOW_RESULT ->
            keyed
                .window(sliding)
                .aggregate(
                    "op",
                    Long.class,
                    new Aggregate<Crate, Crate>(
                        Crate.class,
                        it -> it,
                        (a, b) -> a.plus(spot == Spot.MERGE ? read(b) : b.sum())),
                    (_, _, all) -> spot == Spot.MERGE ? all.sum() : read(all))
                .writeTo("own");
        case INTERVAL_JOIN, WINDOW_JOIN ->
            (spot == Spot.WINDOW_JOIN ? keyed.join(keyed, sliding) : keyed.join(keyed, TEN, TEN))
                .inner("op", Long.class, (a, b) -> 1000 * read(a) + read(b))
                .writeTo("own");
      }
    }

    private static void ids(KeyedFlow<String, Long> ids) {
      ids.process("op", Long.class, Long.class, (id, _, out) -> out.emit(id)).writeTo("own");
    }

    private Flow<Crate> remembering(KeyedFlow<String, Crate> keyed) {
      return keyed.process(
          "op",
          Crate.class,
          Crate.class,
          (it, state, out) -> {
            Crate all = state.set(state.orElse(it).plus(it.id));
            if (spot == Spot.STATE) {
              out.emit(all);
            } else {
              state.wakeAt(it.id + 1);
            }
          },
          (_, state, out) -> out.emit(state.get()));
    }

    private void twoSums(WindowedFlow<String, Crate> windows) {
      windows
          .aggregate(
              "op",
              Long.class,
              Aggregate.sum(this::read),
              Aggregate.sum(this::read),
              (_, _, first, second) -> first + second)
          .writeTo("own");
    }

    List<List<String>> run() {
      try (var test = TestPipeline.of(() -> this::define).seed(seed)) {
        new Random(seed).longs(12, 0, 60).sorted().forEach(id -> test.send("in", id));
        test.finish();
        return Stream.of("own", "sibling")
            .map(it -> test.lines(it).stream().sorted().toList())
            .toList();
      }
    }
  }

  static Stream<Arguments> spots() {
    return Stream.of(Spot.values())
        .flatMap(spot -> Script.seeds().limit(2).mapToObj(seed -> Arguments.of(spot, seed)));
  }

  @ParameterizedTest
  @MethodSource("spots")
  void nothingElseSeesWhatAFunctionDidToItsRecord(Spot spot, long seed) {
    List<List<String>> undisturbed = new Vandal(spot, seed, false).run();

    assertThat(undisturbed.getLast()).hasSize(12);
    assertThat(new Vandal(spot, seed, true).run()).as("%s", spot).isEqualTo(undisturbed);
  }
}
