package dev.reprise.sql.oracle;

import dev.reprise.sql.compile.CompiledScript;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Asks Flink and Reprise the same questions, and compares their final tables. */
final class Oracle {
  private static final String USAGE =
      "usage: run corpus [REGEX] | nexmark CHECKOUT [REGEX] | random FIRST_SEED COUNT";

  /** How a comparison ended. */
  enum Outcome {
    SAME,
    SAME_BUT_EMPTY,
    /** Flink's streaming mode failed or gave another table than its own batch mode. */
    SAME_AS_BATCH,
    FLINK_FAILED,
    DIFFERENT,
    FAILED
  }

  /** {@code detail} says what differed or failed. */
  record Finding(Outcome outcome, String detail) {}

  /** A way to run a script on Reprise. */
  @FunctionalInterface
  interface Engine {
    FinalTable run(CompiledScript script) throws Exception;
  }

  private Oracle() {}

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(System.getProperty("oracle.dir"));
    List<Question> questions = new ArrayList<>();
    switch (args.length == 0 ? "" : args[0] + args.length) {
      case "corpus1", "corpus2" -> questions.addAll(named(Corpus.questions(dir), args, 1));
      case "nexmark2", "nexmark3" ->
          questions.addAll(named(NexmarkQueries.questions(Path.of(args[1]), dir), args, 2));
      case "random3" -> {
        for (int i = 0; i < Integer.parseInt(args[2]); i++) {
          questions.add(RandomQuery.draw(dir, Long.parseLong(args[1]) + i));
        }
      }
      default -> {
        System.err.println(USAGE);
        System.exit(2);
      }
    }
    Map<Outcome, Integer> counts = new TreeMap<>();
    try (RepriseRunner reprise = new RepriseRunner(dir.resolve("cluster"));
        ExecutorService threads =
            Executors.newFixedThreadPool(
                Math.min(2 * Runtime.getRuntime().availableProcessors(), 16))) {
      for (Future<Outcome> outcome :
          threads.invokeAll(
              questions.stream()
                  .<Callable<Outcome>>map(it -> () -> report(it, dir, reprise))
                  .toList())) {
        counts.merge(outcome.get(), 1, Integer::sum);
      }
      System.out.println(counts + "; " + reprise.summary());
    }
    System.exit(
        counts.containsKey(Outcome.DIFFERENT) || counts.containsKey(Outcome.FAILED) ? 1 : 0);
  }

  static Finding compare(Question question, Path own, Engine reprise) {
    String columns;
    FinalTable ours;
    try {
      columns = FlinkRunner.columns(question);
    } catch (RuntimeException | AssertionError e) {
      return new Finding(Outcome.FLINK_FAILED, reason(e));
    }
    try {
      ours = reprise.run(RepriseRunner.compile(question, columns, own));
    } catch (Exception | AssertionError e) {
      return new Finding(Outcome.FAILED, e + "\n  " + reason(e));
    }
    Finding streaming =
        against(ours, () -> FlinkRunner.run(question, columns, false, own.resolve("streaming")));
    if (streaming.outcome == Outcome.SAME) {
      return ours.rows().isEmpty() ? new Finding(Outcome.SAME_BUT_EMPTY, "") : streaming;
    }
    Finding batch =
        against(ours, () -> FlinkRunner.run(question, columns, true, own.resolve("batch")));
    if (batch.outcome == Outcome.SAME) {
      return new Finding(Outcome.SAME_AS_BATCH, streaming.detail);
    }
    return streaming.outcome == Outcome.FLINK_FAILED && batch.outcome == Outcome.DIFFERENT
        ? batch
        : streaming;
  }

  private static Outcome report(Question question, Path dir, RepriseRunner reprise)
      throws IOException {
    Path own = Files.createDirectories(dir.resolve("answers").resolve(question.name()));
    Finding finding =
        compare(
            question,
            own,
            script ->
                Boolean.getBoolean("oracle.quick")
                    ? RepriseRunner.inTestKit(script, 1)
                    : reprise.run(question.name(), script));
    System.out.println(
        finding.outcome
            + " "
            + question.name()
            + (finding.detail.isEmpty()
                ? ""
                : ": " + finding.detail + "\n  query: " + question.query().replace('\n', ' ')));
    return finding.outcome;
  }

  private static Finding against(FinalTable ours, Callable<FinalTable> flink) {
    FinalTable theirs;
    try {
      theirs = flink.call();
    } catch (Exception | AssertionError e) {
      return new Finding(Outcome.FLINK_FAILED, reason(e));
    }
    return ours.equals(theirs)
        ? new Finding(Outcome.SAME, "")
        : new Finding(Outcome.DIFFERENT, ours.differenceFrom(theirs));
  }

  private static List<Question> named(List<Question> all, String[] args, int index) {
    return all.stream()
        .filter(it -> index == args.length || it.name().matches(args[index]))
        .toList();
  }

  private static String reason(Throwable failure) {
    return failure.getCause() != null
        ? reason(failure.getCause())
        : failure.toString().lines().findFirst().orElseThrow()
            + " at "
            + Stream.of(failure.getStackTrace()).limit(3).toList();
  }
}
