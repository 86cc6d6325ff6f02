package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a call that runs again reads of the clock and of random values. */
class RemadeReadingsTest {
  private static List<String> lines(PipelineDefinition code) {
    try (var test = TestPipeline.of(() -> code).parallelism(1)) {
      return test.send("in", 1L).finish().lines("out");
    }
  }

  /** Draws a session's id only on a miss of its cache, so a second run draws less. */
  static final class Cached implements PipelineDefinition {
    record Visit(List<UUID> ids, Object opaque) {}

    private final boolean drawsToken;

    Cached() {
      this(false);
    }

    Cached(boolean drawsToken) {
      this.drawsToken = drawsToken;
    }

    @Override
    public void define(Pipeline pipeline) {
      Map<Long, UUID> sessions = new HashMap<>();
      Flow<Visit> visits =
          pipeline
              .read("in", Long.class)
              .untimed()
              .map(
                  Visit.class,
                  user -> {
                    UUID session = sessions.computeIfAbsent(user, _ -> id());
                    return new Visit(
                        drawsToken ? List.of(session, UUID.randomUUID()) : List.of(session),
                        new ConcurrentLinkedQueue<>());
                  });
      visits.map(UUID.class, _ -> id()).writeTo("out");
      visits.flatMap(UUID.class, (it, out) -> it.ids.forEach(out::emit)).writeTo("out");
    }

    private static UUID id() {
      return UUID.randomUUID();
    }
  }

  @Test
  void aValueThatACacheDrewGoesToNoOtherReader() {
    assertThat(lines(new Cached(false))).hasSize(2).doesNotHaveDuplicates();
    assertThat(lines(new Cached(true))).hasSize(3).doesNotHaveDuplicates();
  }

  /** Draws a cached id and a stored one at the same place, and puts neither in its result. */
  static final class Stored implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      Map<Long, UUID> sessions = new HashMap<>();
      pipeline
          .read("in", Long.class)
          .untimed()
          .keyBy(_ -> "k")
          .process(
              "op",
              UUID.class,
              long[].class,
              (user, state, out) -> {
                sessions.computeIfAbsent(user, _ -> Cached.id());
                state.set(Cached.id());
                out.emit(new long[1]);
              })
          .map(Long.class, it -> ++it[0])
          .writeTo("out");
    }
  }

  @Test
  void anEventFailsIfItsSecondRunMayHaveACachesId() {
    assertThatThrownBy(() -> lines(new Stored()))
        .hasStackTraceContaining("drew fewer random values");
  }

  /** One call stamps each of many results, and steps at two levels change them. */
  static final class Stamping implements PipelineDefinition {
    /** The id is in a set of lists, where no comparison of two makings can see it. */
    record Stamped(int n, Set<List<String>> id, long time, List<String> tags) {}

    private final int results;

    /** How often a step draws an id of its own. */
    private final int drawEvery;

    /** How often each result may be made, on average. With 1, no step changes any. */
    private final int makings;

    Stamping() {
      this(0, 0, 0);
    }

    Stamping(int results, int drawEvery, int makings) {
      this.results = results;
      this.drawEvery = drawEvery;
      this.makings = makings;
    }

    @Override
    public void define(Pipeline pipeline) {
      var made = new AtomicLong();
      Flow<Stamped> all =
          pipeline
              .read("in", Long.class)
              .untimed()
              .keyBy(_ -> "k")
              .process(
                  "op",
                  Long.class,
                  Stamped.class,
                  (_, _, out) -> {
                    for (int n = 1; n <= results; n++) {
                      made.incrementAndGet();
                      Set<List<String>> id = new HashSet<>();
                      id.add(List.of(UUID.randomUUID() + " " + Math.random()));
                      out.emit(new Stamped(n, id, System.currentTimeMillis(), new ArrayList<>()));
                    }
                    if (made.get() > (long) makings * results) {
                      throw new IllegalStateException("it made " + made + " results");
                    }
                  })
              .map(Stamped.class, it -> tagged(it, "first"));
      for (String branch : List.of("a", "b")) {
        all.map(
                Stamped.class,
                it -> tagged(it, it.n % drawEvery == 0 ? UUID.randomUUID().toString() : branch))
            .writeTo("out");
      }
    }

    private Stamped tagged(Stamped it, String tag) {
      List<String> tags = makings == 1 ? new ArrayList<>(it.tags) : it.tags;
      tags.add(tag);
      return new Stamped(it.n, it.id, it.time, tags);
    }
  }

  /** The last row's steps draw only now and then, which no forecast allows for. */
  @ParameterizedTest
  @CsvSource({"5000, 1, 100", "5000, 10000, 100", "100, 7, 1000"})
  void manyStampedResultsAreThoseOfAnUndisturbedRun(int results, int drawEvery, int makings) {
    assertThat(lines(new Stamping(results, drawEvery, makings)))
        .hasSize(2 * results)
        .isEqualTo(lines(new Stamping(results, drawEvery, 1)));
  }
}
