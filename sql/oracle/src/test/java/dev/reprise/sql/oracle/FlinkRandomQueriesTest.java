package dev.reprise.sql.oracle;

import java.util.ArrayList;
import java.io.IOException;
import java.util.List;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.Named;

class FlinkRandomQueriesTest extends FlinkComparison {
  @TempDir static Path tables;

  static Stream<Named<Question>> questions() throws IOException {
    List<Question> questions = new ArrayList<>();
    for (int seed = 1; seed <= 25; seed++) {
      questions.add(RandomQuery.draw(tables, seed));
    }
    return named(questions);
  }
}
