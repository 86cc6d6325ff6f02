package dev.reprise.sql.oracle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;

class FlinkQueriesTest extends FlinkComparison {
  @TempDir static Path tables;

  static Stream<Named<Question>> questions() throws IOException {
    return named(Corpus.queries(tables));
  }
}
