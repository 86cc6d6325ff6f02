package dev.reprise.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The part of the oracle that is quick and does the same every time, since it starts no node. */
@Tag("slow")
class FlinkComparisonTest {
  private static final int RANDOM_QUERIES = 25;

  @TempDir static Path tables;

  static Stream<Named<Question>> questions() throws IOException {
    List<Question> questions = Corpus.questions(tables);
    for (int seed = 1; seed <= RANDOM_QUERIES; seed++) {
      questions.add(RandomQuery.draw(tables, seed));
    }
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
