package dev.reprise.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.RepairedState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs with code that takes its input otherwise than production did. */
@Tag("slow")
class OtherInputTest {
  private static final Set<String> ALL = Set.of("in", "count");

  @TempDir Path dir;

  /** Counts each second's sales. {@code with} says how it departs from that. */
  public static class Sales extends Bank {
    public record Sale(long ts) {}

    public record TillSale(long ts, long till) {}

    @Override
    public void define(Pipeline pipeline) {
      String with = pipeline.parameter("with", "");
      long slip = with.equals("slip") ? 3_600_000 : 0;
      Flow<Sale> sales =
          with.equals("till")
              ? pipeline
                  .read("in", TillSale.class)
                  .deadLettersTo("large")
                  .eventTime(TillSale::ts, Duration.ZERO)
                  .map(Sale.class, it -> new Sale(it.ts()))
              : pipeline
                  .read("in", Sale.class)
                  .deadLettersTo("large")
                  .eventTime(it -> it.ts() + slip, Duration.ZERO);
      sales.filter(_ -> false).writeTo("posted");
      if (with.equals("union")) {
        sales = sales.union(pipeline.read("more", Sale.class).eventTime(Sale::ts, Duration.ZERO));
      }
      if (with.equals("table")) {
        var table = pipeline.read("more", Sale.class).untimed().keyBy(_ -> "").broadcast("table");
        sales
            .keyBy(_ -> "")
            .reading(table)
            .process("price", Long.class, Long.class, (_, _, _) -> {})
            .writeTo("turnover");
      } else {
        sales.filter(_ -> false).writeTo("turnover");
      }
      sales
          .keyBy(_ -> "")
          .window(Windows.tumbling(Duration.ofSeconds(1)))
          .aggregate(
              "count", String.class, Aggregate.count(), (_, it, n) -> it.start() / 1000 + "=" + n)
          .writeTo("running");
    }
  }

  private void sell(String file, String more, long... seconds) throws IOException {
    var lines = new StringBuilder();
    for (long second : seconds) {
      lines.append("{\"ts\":%d%s}\n".formatted(second * 1000 + 500, more));
    }
    Files.writeString(dir.resolve(file), lines, APPEND);
  }

  private Map<String, String> followed(String idle) {
    return Map.of("in", dir.resolve("in") + "?follow=true&idle=" + idle);
  }

  private Path repair(Recording run, String with, long from) throws Exception {
    Path folder = Files.createTempDirectory(dir, "repair");
    var fix = new Trial.Subject(null, new Answers().set(Map.of("with", with)));
    Repair.run(
        run.store, Recording.NAME, fix, EpochRange.fromEpoch(from), folder, null, Progress.NONE);
    return folder;
  }

  private List<String> corrected(Recording run, Path folder) throws IOException {
    return new Published(run)
        .corrected(folder.resolve(RepairedState.CORRECTIONS))
        .records("running", String.class);
  }

  /** Runs an epoch up to second 5, and another once an upgrade has added an input. */
  private void addInput(Recording run, String with, long itsSecond) throws Exception {
    Files.delete(dir.resolve("in/1.jsonl"));
    Files.delete(dir.resolve("in/2.jsonl"));
    sell("in/0.jsonl", "", 0, 5);
    run.use(Sales.class, Map.of()).start(1, ALL).awaitLines(2).commitAfter(0);
    Files.createFile(Files.createDirectory(dir.resolve("more")).resolve("a"));
    sell("more/a", "", itsSecond);
    run.set(Map.of("with", with))
        .use(Sales.class, Map.of("more", dir.resolve("more").toString()))
        .start(
            1,
            with.equals("table")
                ? Set.of("in", "count", "more", "table", "price")
                : Set.of("in", "count", "more"))
        .commitAfter(2);
    run.stop().append(new Entry.Stopped());
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "union"})
  void epochsThatWouldHaveNeededAnAddedInputAreRefused(String with) throws Exception {
    try (var run = new Recording(dir, 1)) {
      addInput(run, with, 0);

      assertThatThrownBy(() -> repair(run, with, 1))
          .isInstanceOf(CannotVerify.class)
          .hasMessageContainingAll("no recorded input reaches more up to epoch 1", "from epoch 2");
      assertThat(repair(run, with, 2).resolve(RepairedState.CORRECTIONS)).isEmptyFile();
    }
  }

  @Test
  void anAddedInputThatBringsOnlyLaterRecordsIsNoObstacle() throws Exception {
    try (var run = new Recording(dir, 1)) {
      addInput(run, "union", 6);

      assertThat(corrected(run, repair(run, "union", 1))).containsExactly("0=1");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void mendedDeadLettersKeepTheirPartitionAwake(int parallelism) throws Exception {
    try (var run = new Recording(dir, 1)) {
      Files.delete(dir.resolve("in/2.jsonl"));
      sell("in/0.jsonl", ",\"till\":1", 100);
      sell("in/1.jsonl", "", 0);
      run.set(Map.of("with", "till")).use(Sales.class, followed("8s"));
      run.start(parallelism, ALL).awaitLines(2);
      // Dead letters come until the other partition alone has closed a window, and a few more.
      sell("in/0.jsonl", ",\"till\":1", 101);
      int sold = 1;
      for (int after = 0; after < 4; after += new Published(run).lines("running").size()) {
        sell("in/1.jsonl", "", 0);
        sold++;
        run.awaitLines(2 + sold).commitAfter(0);
      }
      sell("in/1.jsonl", "", 50);
      run.awaitLines(3 + sold).commitAfter(0);
      run.stop().append(new Entry.Stopped());

      List<String> counts = corrected(run, repair(run, "", 1));

      assertThat(
              counts.stream()
                  .mapToInt(it -> Integer.parseInt(it.substring(it.indexOf("=") + 1)))
                  .sum())
          .isEqualTo(sold);
    }
  }

  @Test
  void aDeletedFileDoesNotBringBackProductionsWrongTime() throws Exception {
    try (var run = new Recording(dir, 1)) {
      Files.delete(dir.resolve("in/1.jsonl"));
      Files.delete(dir.resolve("in/2.jsonl"));
      sell("in/0.jsonl", "", 0, 1);
      run.set(Map.of("with", "slip")).use(Sales.class, followed("never"));
      run.start(1, ALL).awaitLines(2).commitAfter(0).commitAfter(0);
      Files.delete(dir.resolve("in/0.jsonl"));
      do {
        run.commitAfter(0);
      } while (!run.history.snapshots().getFirst().positions().isEmpty());
      run.commitAfter(0).use(Sales.class, followed("never&lost=0.jsonl"));
      run.start(1, ALL).commitAfter(0).commitAfter(0).commitAfter(0);
      run.stop().append(new Entry.Stopped());

      Path folder = repair(run, "", 1);

      assertThat(RepairedState.read(new DirectoryStore(folder)).snapshots())
          .allMatch(it -> it.watermark() < 2000);
      assertThat(corrected(run, folder)).containsExactly("0=1");
    }
  }
}
