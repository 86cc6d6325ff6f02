package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.formats.table.LimitCheck;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputLimitsTest {
  record Size(long size) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noEpochCommitsAfterAnUnfitRowEvenIfItsFailureIsCaught(boolean caught, @TempDir Path in)
      throws Exception {
    Files.writeString(in.resolve("a"), "1\n40000\n2\n");
    PipelineDefinition definition =
        it ->
            it.read("in", Long.class)
                .untimed()
                .keyBy(Long.class, size -> size)
                .process(
                    "copy",
                    Long.class,
                    Size.class,
                    (size, _, out) -> {
                      try {
                        out.emit(new Size(size));
                      } catch (IllegalArgumentException e) {
                        if (!caught) {
                          throw e;
                        }
                      }
                    })
                .writeTo("out");
    String limits = LimitCheck.toStore(List.of(ColumnLimit.bits(List.of("size"), 16, "smallint")));
    try (var run = new LocalPipeline(definition, in.toString())) {
      run.oncePlanned = () -> run.plan = run.plan.withLimits(Map.of("out", limits));

      assertThatThrownBy(() -> run.start(1).finish())
          .hasMessageContaining("can't hold 40000 in its column 'size', which is smallint");
    }
  }
}
