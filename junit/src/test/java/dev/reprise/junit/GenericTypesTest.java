package dev.reprise.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Format;
import dev.reprise.api.GenericType;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What code from other systems is full of: generic types, dates, and tables read with no key. */
@SuppressWarnings("JavaUtilDate")
class GenericTypesTest {
  record Pair<A, B>(A first, B second) {}

  private static final Class<Pair<String, Long>> PAIR =
      new GenericType<Pair<String, Long>>() {}.asClass();
  private static final Class<List<Long>> LIST = new GenericType<List<Long>>() {}.asClass();

  public static final class Collecting implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      var counts = StateField.map("counts", PAIR, LIST);
      pipeline
          .read("in", PAIR)
          .untimed()
          .only(PAIR)
          .keyBy(PAIR, it -> new Pair<>(it.first, it.second % 2))
          .keeping(counts)
          .process(
              "collect",
              LIST,
              LIST,
              (pair, state, out) -> {
                var all = new ArrayList<>(state.orElse(List.of()));
                all.add(pair.second);
                state.get(counts).put(pair, state.set(all));
                out.emit(Objects.requireNonNull(state.get(counts).get(pair)));
              })
          .operator("next")
          .writeTo("out");
    }
  }

  @Test
  void aGenericTypeCanBeARecordAKeyOrState() {
    try (var test = TestPipeline.of(Collecting::new).partitions("in", 1).parallelism(2)) {
      test.send("in", new Pair<>("a", 1L), new Pair<>("a", 2L)).run().upgrade(Collecting::new);
      test.sendLines("in", "{\"first\":\"a\",\"second\":3}\n").finish();
      assertThat(test.output("out", LIST))
          .containsExactlyInAnyOrder(List.of(1L), List.of(2L), List.of(1L, 3L));
      assertThat(test.lines("out")).contains("{\"values\":[1,3]}");
    }
  }

  @Test
  void aGenericTypeNeedsArguments() {
    assertThatThrownBy(() -> new GenericType<String>() {}.asClass())
        .hasMessageContaining("with arguments");
  }

  record Ranked<T>(long price, T who) implements Comparable<Ranked<T>> {
    @Override
    public int compareTo(Ranked<T> other) {
      return Long.compare(other.price, price);
    }
  }

  @Test
  void aSortedMapsKeyHasNoOrderOfItsOwn() {
    var key = new GenericType<Ranked<String>>() {}.asClass();
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .untimed()
                .keyBy(_ -> "")
                .keeping(StateField.sortedMap("bids", key, Long.class))
                .process("best", Long.class, Long.class, (_, _, _) -> {});
    assertThatThrownBy(() -> TestPipeline.of(() -> code).run())
        .hasMessageContaining("Ranked has a compareTo");
  }

  @Test
  void stateOnItsOwnSaysWhetherItIsASet() {
    var state = new GenericType<Collection<String>>() {}.asClass();
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .untimed()
                .keyBy(_ -> "")
                .process("seen", state, Long.class, (_, _, _) -> {});
    assertThatThrownBy(() -> TestPipeline.of(() -> code).run())
        .hasMessageContaining("Declare it a List or a Set");
  }

  record Dated(Date day, java.sql.Date sqlDay, Timestamp exact) {}

  @Test
  void datesAreInstantsAndNoBranchSeesAnothersChange() {
    PipelineDefinition code =
        pipeline -> {
          var dated = pipeline.read("in", Dated.class).untimed();
          dated
              .filter(it -> {
                it.day.setTime(0);
                return false;
              })
              .writeTo("out");
          dated.keyBy(Date.class, Dated::day).operator("spread").writeTo("out");
        };
    String line =
        "{\"day\":\"1969-01-31T03:00:00.250Z\",\"sql_day\":\"2027-01-31T00:00:00Z\","
            + "\"exact\":\"2027-01-31T03:00:00.000000007Z\"}";
    try (var test = TestPipeline.of(() -> code)) {
      assertThat(test.sendLines("in", line + "\n").finish().lines("out")).containsExactly(line);
    }
  }

  @Test
  void aDateThatWouldLoseItsNanosecondsFailsItsEvent() {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .untimed()
                .map(Date.class, Timestamp::new)
                .operator("next")
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      assertThatThrownBy(() -> test.send("in", 1L).finish())
          .hasStackTraceContaining("java.sql.Timestamp would come back as a java.util.Date");
    }
  }

  @Test
  void stepsWithNoKeyReadATableAndKeepTheirOrder() {
    PipelineDefinition code =
        pipeline -> {
          Broadcast<String, Pair<String, Long>> rates =
              pipeline.read("rates", PAIR).untimed().keyBy(Pair::first).broadcast("table");
          pipeline
              .read("in", Long.class)
              .untimed()
              .reading("price", rates)
              .map(String.class, it -> "" + it * rates.values().getFirst().second)
              .writeTo("out", Format.text());
        };
    try (var test = TestPipeline.of(() -> code).partitions("in", 1).parallelism(3)) {
      test.send("rates", new Pair<>("a", 3L)).run();
      test.send("in", 0, IntStream.range(0, 50).mapToObj(it -> (long) it).toList()).run();
      test.send("rates", new Pair<>("a", -1L)).run().send("in", 7L).finish();
      assertThat(test.lines("out"))
          .hasSize(51)
          .startsWith(IntStream.range(0, 50).mapToObj(it -> "" + 3 * it).toArray(String[]::new))
          .endsWith("-7");
    }
  }
}
