package dev.reprise.cli.unruly;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.reprise.api.Flow;
import dev.reprise.api.Lookup;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Counts words, with the bug that {@code --set bug=} names. As a connector, it never answers. */
public final class Unruly implements PipelineDefinition, Connector {
  public static final int CALLS = 300;

  private static final List<long[]> HOARD = new ArrayList<>();
  private static final AtomicBoolean HEAP_ASKED = new AtomicBoolean();

  record Word(String word) {}

  record Count(String word, long n) {}

  @SuppressWarnings({"serial", "OverrideThrowableToString"})
  static final class Odd extends RuntimeException {
    private final Supplier<String> text;

    Odd(Supplier<String> text) {
      this.text = text;
    }

    @Override
    public String toString() {
      return text.get();
    }
  }

  @Override
  public void define(Pipeline pipeline) {
    String bug = pipeline.parameter("bug");
    Flow<Word> words = pipeline.read("words", Word.class).untimed();
    (bug.equals("lookups") ? askEndlessly(pipeline, words) : words)
        .<Word>flatMap(
            Word.class,
            (word, out) -> {
              for (long i = bug.equals("flood") ? Long.MAX_VALUE : 1; i > 0; i--) {
                out.emit(word);
              }
            })
        .keyBy(Word::word)
        .process(
            "count",
            Long.class,
            Count.class,
            (word, state, out) -> {
              long n = state.set(state.orElse(0L) + 1);
              misbehave(bug, n);
              if (!bug.equals("flood")) {
                out.emit(new Count(word.word, n));
              }
            })
        .writeTo("counts");
  }

  /** Makes more calls at once than a node has threads to spare, and each of them loops. */
  private static Flow<Word> askEndlessly(Pipeline pipeline, Flow<Word> words) {
    Lookup<Long, Long> endless =
        pipeline
            .lookup("endless", Long.class, Long.class)
            .timeout(Duration.ofHours(1))
            .concurrency(CALLS)
            .calling(n -> {
              notice();
              misbehave("loop", 1);
              return n;
            });
    return words.filter(
        _ -> !endless.getAll(LongStream.range(0, CALLS).boxed().toList()).isEmpty());
  }

  private static void misbehave(String bug, long n) {
    switch (bug) {
      case "loop" -> {
        while (n != 0) {
          n = n * 3 | 1;
        }
      }
      case "exit" -> System.exit(1);
      case "halt" -> ((IntConsumer) Runtime.getRuntime()::halt).accept(1);
      case "nameless" -> throw new Odd(() -> null);
      case "unprintable" ->
          throw new IllegalStateException(
              "wrapped", new Odd(() -> HOARD.getFirst().length + " items"));
      case "wordy" -> throw new IllegalStateException("wordy " + "x".repeat(21 << 20));
      case "thread" -> {
        if (n == 1) {
          // The longer array fails with no collection. One for each key would pause the node.
          int length = HEAP_ASKED.getAndSet(true) ? Integer.MAX_VALUE : 1 << 30;
          Thread.ofPlatform().daemon().start(() -> HOARD.add(new long[length]));
        }
      }
      case "notice" -> notice();
      case "starve" -> starveTheNodeOnce();
      case "throw" -> throw new ArithmeticException("no estimate");
      case "slow-replay" -> sleepInAReplay();
      case "hoard" -> {
        while (HOARD.add(new long[1_000])) {}
      }
      case "leak" -> HOARD.add(new long[100_000]);
      case "giant" -> HOARD.add(new long[1 << 30]);
      default -> {}
    }
  }

  private static void sleepInAReplay() {
    while (inAReplay()) {
      LockSupport.park();
    }
  }

  private static boolean inAReplay() {
    return Arrays.toString(new Exception().getStackTrace()).contains("dev.reprise.replay");
  }

  /** Appends one letter to a file: r in a replay, and x in production. */
  private static void notice() {
    try {
      Files.writeString(Path.of("notices"), inAReplay() ? "r" : "x", CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A real lack of heap strikes any thread, after a time that nothing bounds. */
  private static void starveTheNodeOnce() {
    if (new File("starved").mkdir()) {
      Thread.getAllStackTraces().keySet().stream()
          .filter(it -> it.getName().startsWith("reprise-control"))
          .forEach(
              it -> it.getUncaughtExceptionHandler().uncaughtException(it, new OutOfMemoryError()));
    }
  }

  @Override
  public String scheme() {
    return "blocked";
  }

  @Override
  public Sink sink(Address address) {
    return _ -> {
      while (!Thread.currentThread().isInterrupted()) {
        LockSupport.park();
      }
    };
  }
}
