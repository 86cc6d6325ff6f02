package dev.reprise.junit.operators;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import dev.reprise.junit.TestPipeline;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results don't depend on whether state lies in a key's value or in a tree, or on its size. */
class StoredShapesTest {
  private static final StateField<ListState<Long>> WORK = StateField.list("work", Long.class);

  private static KeyedFlow<String, Long> times(Pipeline pipeline, long lag) {
    return pipeline.read("in", Long.class).eventTime(it -> it, ofMillis(lag)).keyBy(_ -> "key");
  }

  private static <R> List<R> run(PipelineDefinition code, List<Long> times, Class<R> type) {
    try (var test = TestPipeline.of(() -> code).parallelism(1)) {
      return test.send("in", 0, times).finish().output("out", type);
    }
  }

  /** With a long lag, all panes are open at once. The merge shows how it was bracketed. */
  private static List<String> merged(long size, long lag) {
    var brackets =
        new Aggregate<Long, String>(
            String.class, String::valueOf, (a, b) -> "(" + a + " " + b + ")");
    PipelineDefinition code =
        pipeline ->
            times(pipeline, lag)
                .window(Windows.sliding(ofMillis(size), ofMillis(1)))
                .aggregate("op", String.class, brackets, (_, _, total) -> total)
                .writeTo("out");
    return run(
        code, LongStream.range(-40, 60).filter(it -> it % 7 != 0).boxed().toList(), String.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 10, 20})
  void panesAreMergedInOneOrderHoweverManyAreOpen(long size) {
    assertThat(merged(size, 0)).isEqualTo(merged(size, 1000));
  }

  @Test
  void aFewLargePanesMayBeMoreThanAValue() {
    var large = new Aggregate<Long, byte[]>(byte[].class, _ -> new byte[5 << 20], (a, _) -> a);
    PipelineDefinition code =
        pipeline ->
            times(pipeline, 1000)
                .window(Windows.tumbling(ofMillis(1)))
                .aggregate("op", Long.class, large, (_, window, _) -> window.start())
                .writeTo("out");
    assertThat(run(code, List.of(1L, 2L, 3L, 4L), Long.class)).containsExactly(1L, 2L, 3L, 4L);
  }

  /** In this order, two of the large records come to share a leaf. */
  @Test
  void theLargestRecordsCanWait() {
    PipelineDefinition code =
        pipeline ->
            times(pipeline, 1000)
                .mapValues(
                    String.class,
                    time -> "x".repeat(time % 2 == 0 ? 1 : (16 << 20) - 1000 + time.intValue()))
                .inTimeOrder("late")
                .process("op", Long.class, Long.class, (_, state, out) -> out.emit(state.time()))
                .writeTo("out");
    assertThat(run(code, List.of(2L, 4L, 3L, 1L), Long.class)).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void anIteratorSeesWhatIsAddedAfterTheListWasEmptied() {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .eventTime(it -> it, ZERO)
                .keyBy(_ -> "key")
                .keeping(WORK)
                .process(
                    "op",
                    Long.class,
                    Long.class,
                    (first, state, out) -> {
                      ListState<Long> work = state.get(WORK);
                      work.add(first);
                      for (long next : work) {
                        work.removeFirst();
                        out.emit(next);
                        if (next < 4) {
                          work.add(next + 1);
                        }
                      }
                    })
                .writeTo("out");
    assertThat(run(code, List.of(1L), Long.class)).containsExactly(1L, 2L, 3L, 4L);
  }
}
