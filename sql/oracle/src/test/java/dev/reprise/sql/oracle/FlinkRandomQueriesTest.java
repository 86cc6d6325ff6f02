package dev.reprise.sql.oracle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;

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
