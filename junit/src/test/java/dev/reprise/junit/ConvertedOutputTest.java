package dev.reprise.junit;

import static dev.reprise.junit.FormatsTest.copying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.protobuf.UnknownFieldSet;
import dev.reprise.api.DeadLetter;
import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Sharing;
import dev.reprise.junit.generated.Counters;
import dev.reprise.junit.generated.Trip;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The guards on an output's values hold however its format is wrapped. */
class ConvertedOutputTest {
  enum Wrapping {
    ONCE,
    TWICE,
    IN_AN_ENVELOPE;

    <T> Format<T> around(Class<T> type, Format<? super T> format) {
      Format<T> once = Format.converted(type, it -> it, format);
      return switch (this) {
        case ONCE -> once;
        case TWICE -> Format.converted(type, it -> it, once);
        case IN_AN_ENVELOPE -> Format.envelope(once, (_, _) -> {});
      };
    }
  }

  static final class Balance {
    long cents;
  }

  private static Flow<Balance> balances(Pipeline pipeline) {
    return pipeline
        .read("in", Long.class)
        .untimed()
        .keyBy(_ -> "key")
        .process(
            "sum",
            Balance.class,
            Balance.class,
            (cents, state, out) -> {
              Balance balance = state.set(state.orElse(new Balance()));
              balance.cents += cents;
              out.emit(balance);
            });
  }

  private static final PipelineDefinition BALANCES =
      pipeline -> {
        Flow<Balance> balances = balances(pipeline);
        balances.writeTo(
            "pounds",
            Format.converted(
                Long.class,
                (Balance it) -> {
                  it.cents /= 100;
                  return it.cents;
                },
                Format.json()));
        balances.map(Long.class, it -> it.cents).writeTo("cents");
      };

  @Test
  void aConversionChangesNeitherTheStateNorAnotherBranch() {
    try (var test = TestPipeline.of(() -> BALANCES).parallelism(1)) {
      test.send("in", 100L).run().send("in", 200L).run();
      assertThat(test.lines("pounds")).containsExactly("1", "3");
      assertThat(test.lines("cents")).containsExactly("100", "300");
    }
  }

  @Test
  void aCaptureOfTheLastReleaseIsReplayedWithoutThatGuard() {
    PipelineDefinition alone =
        it -> balances(it).writeTo("out", Wrapping.ONCE.around(Balance.class, Format.json()));
    var stage = Dataflow.of(alone, Map.of()).stage("sum");
    assertThat(new Sharing(stage, 6).mayRemake()).isTrue();
    assertThat(new Sharing(stage, 5).mayRemake()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void aMessageThatWouldLoseAFieldIsABadRecord(Wrapping wrapping) {
    var newer =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(7).build())
            .build();
    PipelineDefinition relay =
        it ->
            it.read("in", Trip.class, Format.protobuf())
                .deadLettersTo("dead")
                .untimed()
                .operator("relay")
                .writeTo("out", wrapping.around(Trip.class, Format.protobuf()));
    try (var test = TestPipeline.of(() -> relay)) {
      test.send("in", Message.of(Trip.newBuilder().setUnknownFields(newer).build().toByteArray()));
      assertThat(test.output("dead", DeadLetter.class))
          .singleElement()
          .extracting(DeadLetter::error)
          .asString()
          .contains("the number 99");
    }
  }

  @ParameterizedTest
  @EnumSource
  void avroIsGivenNoNumberThatItWouldHaveAsNegative(Wrapping wrapping) {
    try (var test =
        copying(
            Counters.class, Format.protobuf(), wrapping.around(Counters.class, Format.avro()))) {
      assertThatThrownBy(() -> test.send("in", Counters.newBuilder().setSmall(-1).build()).run())
          .hasMessageContainingAll("Counters.small", "Avro");
    }
  }

  record Login(String user, @JsonIgnore String password) {}

  record Renamed(@JsonAlias("login") String user) {}

  @Test
  void aCodecsTypeIsCheckedAsAnOutputsAndAsAnInputs() {
    Map.of(Login.class, "@JsonIgnore", Renamed.class, "@JsonAlias")
        .forEach((type, annotation) -> {
          PipelineDefinition lending =
              pipeline -> {
                var _ = pipeline.codec(type, Format.json());
                pipeline.read("in", Long.class).untimed().writeTo("out");
              };
          assertThatThrownBy(() -> Dataflow.of(lending, Map.of()).checkAsNew())
              .hasMessageContainingAll(annotation, "pipeline.codec");
        });
  }
}
