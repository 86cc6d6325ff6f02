package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BorrowedAnswersTest {
  /** The service answers with the text of a file. The bug does not ask for a payment of 0. */
  public static final class Grades extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      boolean always = Boolean.parseBoolean(pipeline.parameter("always", "false"));
      var grades =
          pipeline
              .lookup("grades", String.class, String.class)
              .calling(file -> Files.readString(Path.of(file)));
      var payments = pipeline.read("in", Payment.class).untimed();
      List.of("large", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
      payments
          .map(String.class, it -> always || it.amount() > 0 ? grades.get(it.branch()) : "none")
          .writeTo("posted");
    }
  }

  @Test
  void anAnswerThatChangesWhileARepairCatchesUpIsNotBorrowed(
      @TempDir Path dir, @TempDir Path folder) throws Exception {
    Path grade = Files.writeString(dir.resolve("grade"), "A");
    try (var run = new Recording(dir, 1, Grades.class).start(1, Set.of("in"))) {
      run.feed(List.of(new Payment(1, "a", grade.toString(), 0, 1))).awaitLines(1).commit();
      run.feed(List.of(new Payment(2, "a", grade.toString(), 0, 0))).awaitLines(2).commit();
      Repair.Stopper afterOneMore =
          () -> {
            Files.writeString(grade, "B");
            try {
              run.feed(List.of(new Payment(3, "a", grade.toString(), 0, 1)))
                  .awaitLines(3)
                  .commit()
                  .stop();
            } catch (Exception e) {
              throw new IOException(e);
            }
          };
      var fix = new Trial.Subject(null, new Answers().set(Map.of("always", "true")));

      Repair repair =
          Repair.run(
              run.store,
              Recording.NAME,
              fix,
              EpochRange.fromEpoch(1),
              folder,
              afterOneMore,
              Progress.NONE);

      assertThat(repair.toString())
          .contains("told \"A\" before that moment and \"B\" after it", "Nothing was repaired");
    }
  }
}
