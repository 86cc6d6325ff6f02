package dev.reprise.history;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.incident.Recording;
import dev.reprise.incident.SmallHeap;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Store;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a fix does to an epoch's records may be more than the heap could hold as objects. */
@Tag("slow")
class TrialHeapTest {
  private static final int RECORDS = 1_500_000;

  /** Counts numbers. With the parameter {@code odd}, it drops every other one. */
  public static final class Ticks extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      boolean odd = Boolean.parseBoolean(pipeline.parameter("odd", "false"));
      var counts =
          pipeline
              .read("in", Long.class)
              .eventTime(it -> it, Duration.ZERO)
              .filter(it -> !odd || it % 2 == 1)
              .keyBy(_ -> "all")
              .window(Windows.tumbling(Duration.ofMinutes(1)))
              .aggregate("tally", Long.class, Aggregate.count(), (_, _, count) -> count);
      counts.writeTo("posted");
      List.of("large", "running", "turnover").forEach(counts.filter(_ -> false)::writeTo);
    }
  }

  public static void main(String[] args) throws Exception {
    System.out.println(
        Trial.run(
            new DirectoryStore(Path.of(args[0], "store")),
            Recording.NAME,
            new Trial.Subject(null, new Answers().set(Map.of("odd", "true"))),
            EpochRange.USUAL,
            Path.of(args[0], "corrections"),
            Progress.NONE));
  }

  @Test
  void aFilterThatDropsEveryOtherRecordGetsItsVerdict(@TempDir Path dir) throws Exception {
    try (var run = new Recording(dir, 1, Ticks.class)) {
      run.feedLine(IntStream.range(0, RECORDS).mapToObj(Integer::toString).collect(joining("\n")));
      run.start(1, Set.of("in", "tally")).awaitLines(RECORDS).commit().stop();
      var copy = new DirectoryStore(dir.resolve("store"));
      for (Store.Listed object : run.store.list("", "")) {
        copy.put(object.name(), ByteBuffer.wrap(run.store.read(object.name())));
      }
    }

    assertThat(SmallHeap.run(TrialHeapTest.class, dir)).containsPattern("(?m)^diverged");
  }
}
