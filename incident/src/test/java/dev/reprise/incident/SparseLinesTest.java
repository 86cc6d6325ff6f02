package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A chain has only some of the lines of a read, and each keeps its own position. */
class SparseLinesTest {
  public static class Sums extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      var none = pipeline.read("in", Payment.class).untimed();
      List.of("posted", "turnover").forEach(none::writeTo);
      pipeline
          .read("file", Long.class)
          .deadLettersTo("large")
          .untimed()
          .keyBy(it -> "key " + it % 2)
          .process(
              "sum",
              Long.class,
              Running.class,
              (number, sum, out) ->
                  out.emit(new Running(number, "", sum.set(sum.orElse(0L) + number))))
          .writeTo("running");
    }
  }

  @Test
  void aDeadLetterAfterOtherKeysLinesKeepsItsPosition(@TempDir Path dir) throws Exception {
    Path folder = Files.createDirectory(dir.resolve("numbers"));
    Files.write(folder.resolve("file"), List.of("2", "1", "3", "bad", "5", "worse", "7000"));
    try (var run =
        new Recording(dir.resolve("production"), 1)
            .use(Sums.class, Map.of("file", folder + "?follow=true"))
            .start(1, Set.of("in", "file", "sum"))) {
      run.awaitEvents(12).commit().stop();
      Path bundle =
          run.fetch(
              new Selection.Chain(
                  run.find("7002").getLast().id(), null, Selection.Chain.Width.CHEAP));

      assertThat(Replay.run(bundle, null, null).toString()).startsWith("identical");
    }
  }
}
