package dev.reprise.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Code that release 0.6.0 could not run for its types must wait for the feature level. */
class DatesTest {
  public record Dated(Optional<Date> last) {}

  public record Timed(Optional<Instant> last) {}

  private static <I, S, O> boolean hasDates(Class<I> in, Class<S> state, Class<O> out) {
    return Dataflow.of(
            it ->
                it.read("in", in)
                    .untimed()
                    .keyBy(_ -> "key")
                    .process("op", state, out, (_, _, _) -> {})
                    .writeTo("out"),
            Map.of())
        .hasDates();
  }

  @Test
  void aDateIsFoundInInputStateAndOutput() {
    assertThat(hasDates(Timed.class, Timed.class, Timed.class)).isFalse();
    assertThat(hasDates(Dated.class, Timed.class, Timed.class)).isTrue();
    assertThat(hasDates(Timed.class, Dated.class, Timed.class)).isTrue();
    assertThat(hasDates(Timed.class, Timed.class, Dated.class)).isTrue();
  }
}
