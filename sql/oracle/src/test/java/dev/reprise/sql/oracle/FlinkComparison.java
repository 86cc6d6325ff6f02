package dev.reprise.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The part of the oracle that does the same every time, since it starts no node. Each subclass
 * gives some {@code questions}, so that they can run in several JVMs at once.
 */
@Tag("slow")
abstract class FlinkComparison {
  static Stream<Named<Question>> named(List<Question> questions) {
    return questions.stream().map(it -> Named.of(it.name(), it));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void givesFlinksFinalTable(Question question, @TempDir Path dir) {
    Oracle.Finding finding =
        Oracle.compare(question, dir, script -> RepriseRunner.inTestKit(script, 1));

    assertThat(finding.outcome())
        .as("%s%n%s", question.query(), finding.detail())
        .isIn(Oracle.Outcome.SAME, Oracle.Outcome.SAME_BUT_EMPTY, Oracle.Outcome.SAME_AS_BATCH);
  }
}
