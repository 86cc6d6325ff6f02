package dev.reprise.junit;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.IgnoredFields;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An output of late records publishes no hidden field, any more than another output does. */
class LateOutputFieldsTest {
  private static final String REFUSAL = "Hired.combination has @JsonIgnore";

  record Hired(long ts, @JsonIgnore String combination) {}

  enum Operator {
    WINDOW,
    SESSION,
    TIME_ORDER,
    LEFT_OF_JOIN,
    RIGHT_OF_JOIN
  }

  private static PipelineDefinition writingLateRecordsOf(Operator operator) {
    return pipeline -> {
      Flow<Long> times = pipeline.read("in", Long.class).eventTime(it -> it, ZERO);
      KeyedFlow<String, Long> plain = times.keyBy(_ -> "all");
      KeyedFlow<String, Hired> hired =
          times.map(Hired.class, it -> new Hired(it, "1234")).keyBy(_ -> "all");
      Flow<Long> results =
          switch (operator) {
            case WINDOW -> counted(hired.window(Windows.tumbling(ofSeconds(1))));
            case SESSION -> counted(hired.sessions(ofSeconds(1)));
            case TIME_ORDER ->
                hired
                    .inTimeOrder("late")
                    .process("op", Long.class, Long.class, (it, _, out) -> out.emit(it.ts()));
            case LEFT_OF_JOIN ->
                hired
                    .join(plain, ZERO, ZERO)
                    .lateTo("late", "other")
                    .inner("op", Long.class, (_, time) -> time);
            case RIGHT_OF_JOIN ->
                plain
                    .join(hired, ZERO, ZERO)
                    .lateTo("other", "late")
                    .inner("op", Long.class, (time, _) -> time);
          };
      results.writeTo("out");
    };
  }

  private static Flow<Long> counted(WindowedFlow<String, Hired> windows) {
    return windows
        .lateTo("late")
        .aggregate("op", Long.class, Aggregate.count(), (_, _, count) -> count);
  }

  private static void start(Dataflow dataflow, String allowed) {
    dataflow
        .stages()
        .forEach(it ->
            IgnoredFields.refuseUnlessAllowed(it, Map.of(IgnoredFields.PUBLISHED_TO, allowed)));
  }

  @ParameterizedTest
  @EnumSource
  void newCodeIsRefused(Operator operator) {
    assertThatThrownBy(
            () -> {
              try (var test = TestPipeline.of(() -> writingLateRecordsOf(operator))) {
                test.send("in", 1L).run();
              }
            })
        .hasMessageContainingAll(REFUSAL, "output late");
  }

  @ParameterizedTest
  @EnumSource
  void runningCodeWaitsForItsOwner(Operator operator) {
    var dataflow = Dataflow.of(writingLateRecordsOf(operator), Map.of());
    assertThatThrownBy(() -> start(dataflow, "")).hasMessageContainingAll(REFUSAL, "=late");
    start(dataflow, "late");
  }
}
