package dev.reprise.history;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.incident.SmallHeap;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Store;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The answers that a fix borrows from may be more than the heap could hold. */
@Tag("slow")
class BorrowingHeapTest {
  private static final int RECORDS = 20_000;

  /** Asks for a long text of each number. The fix asks for that of the next. */
  public static final class Texts extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      long step = Long.parseLong(pipeline.parameter("step", "0"));
      var texts =
          pipeline.lookup("texts", Long.class, String.class).calling(it -> it + "x".repeat(4_000));
      var lengths =
          pipeline
              .read("in", Long.class)
              .untimed()
              .map(Integer.class, it -> texts.get((it + step) % RECORDS).length());
      lengths.writeTo("posted");
      List.of("large", "running", "turnover").forEach(lengths.filter(_ -> false)::writeTo);
    }
  }

  public static void main(String[] args) throws Exception {
    System.out.println(
        Trial.run(
            new DirectoryStore(Path.of(args[0], "store")),
            Recording.NAME,
            new Trial.Subject(null, new Answers().set(Map.of("step", "1"))),
            EpochRange.USUAL,
            null,
            Progress.NONE));
  }

  @Test
  void aFixThatBorrowsEveryAnswerGetsItsVerdict(@TempDir Path dir) throws Exception {
    try (var run = new Recording(dir, 1, Texts.class)) {
      run.start(1, Set.of("in"));
      for (int from = 0; from < RECORDS; from += 200) {
        run.feedLine(
            IntStream.range(from, from + 200).mapToObj(Integer::toString).collect(joining("\n")));
        run.awaitLines(from + 200).commit();
      }
      run.stop();
      var copy = new DirectoryStore(dir.resolve("store"));
      for (Store.Listed object : run.store.list("", "")) {
        copy.put(object.name(), ByteBuffer.wrap(run.store.read(object.name())));
      }
    }

    assertThat(SmallHeap.run(BorrowingHeapTest.class, dir)).containsPattern("(?m)^diverged");
  }
}
