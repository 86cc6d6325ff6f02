package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.Flow;
import dev.reprise.api.Lookup;
import dev.reprise.api.LookupFailed;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.host.Secrets;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("ThreadPriorityCheck")
class LookupsTest {
  private static final int COUNT = 200;
  private static final List<String> NUMBERS =
      LongStream.range(0, COUNT).mapToObj(Long::toString).toList();

  @TempDir Path dir;

  private List<String> run(BiFunction<Pipeline, Flow<Long>, Flow<Long>> steps) throws Exception {
    Files.write(dir.resolve("0.jsonl"), NUMBERS);
    PipelineDefinition definition =
        pipeline -> steps.apply(pipeline, pipeline.read("in", Long.class).untimed()).writeTo("out");
    try (var run = new LocalPipeline(definition, dir.toString())) {
      return run.start(1).finish().committed.get("out");
    }
  }

  private static Lookup.Builder<Long, Long> lookup(Pipeline pipeline) {
    return pipeline.lookup("it", Long.class, Long.class).timeout(Duration.ofSeconds(30)).retries(0);
  }

  /** Answers nobody until so many are asking at once. */
  private static Lookup.Client<Long, Long> together(int calls) {
    var latch = new CountDownLatch(calls);
    return question -> {
      latch.countDown();
      latch.await();
      return question;
    };
  }

  @Test
  void aFailureWhoseMessageThrowsIsStillAFailure() throws Exception {
    class Mute extends RuntimeException {
      @Override
      public String getMessage() {
        throw new IllegalStateException();
      }
    }
    List<String> out =
        run((pipeline, in) -> {
          var mute =
              lookup(pipeline)
                  .calling(_ -> {
                    throw new Mute();
                  });
          return in.map(Long.class, it -> failure(mute, it).contains("Mute") ? it : -1);
        });
    assertThat(out).isEqualTo(NUMBERS);
  }

  @Test
  void aFailureHidesPiecesOfItsOwnSecretsAndNotOfANeighbours(@TempDir Path secrets)
      throws Exception {
    Files.writeString(secrets.resolve("own"), "Zq7Xk2Vw9Jp4Ty6BmR3+c8=");
    Files.writeString(secrets.resolve("neighbours"), "https://rates.example.com/?key=hunter2");
    System.setProperty("reprise.secrets", secrets.toString());
    try {
      Secrets.get("neighbours");
      List<String> out =
          run((pipeline, in) -> {
            var failing =
                lookup(pipeline)
                    .opening(own ->
                        _ -> {
                          String key = URLEncoder.encode(own.resolve("${secret:own}"), UTF_8);
                          throw new IllegalStateException("https://rates.example.com/" + key);
                        });
            return in.map(
                Long.class,
                it ->
                    failure(failing, it).endsWith("https://rates.example.com/[secret]") ? it : -1);
          });
      assertThat(out).isEqualTo(NUMBERS);
    } finally {
      System.clearProperty("reprise.secrets");
    }
  }

  private static String failure(Lookup<Long, Long> lookup, long question) {
    try {
      return "answered " + lookup.get(question);
    } catch (LookupFailed e) {
      return e.getMessage();
    }
  }

  @Test
  void triesThatRunOnAfterTheirTimeDoNotPileUp() throws Exception {
    var spinning = new AtomicInteger();
    var over = new AtomicBoolean();
    try {
      run((pipeline, in) -> {
        var endless =
            lookup(pipeline)
                .timeout(Duration.ofMillis(40))
                .concurrency(1)
                .calling(question -> {
                  spinning.incrementAndGet();
                  while (!over.get()) {
                    Thread.yield();
                  }
                  return question;
                });
        return in.map(Long.class, it -> (long) failure(endless, it).length());
      });
    } finally {
      over.set(true);
    }
    assertThat(spinning.get()).isLessThan(COUNT / 2);
  }

  @Test
  void aSourcesCallsOverlap() throws Exception {
    var client = together(64);
    assertThat(run((pipeline, in) -> in.map(Long.class, lookup(pipeline).calling(client)::get)))
        .isEqualTo(NUMBERS);
  }

  @Test
  void oneKeysCallsOverlapIfTheyDoNotDependOnItsState() throws Exception {
    var client = together(8);
    List<String> out =
        run((pipeline, in) -> {
          var echo = lookup(pipeline).calling(client);
          return in.keyBy(_ -> "one")
              .process(
                  "op",
                  Long.class,
                  Long.class,
                  (number, state, to) -> {
                    long before = state.orElse(0L);
                    state.set(before + 1);
                    to.emit(echo.get(number).equals(before) ? before : -1);
                  });
        });
    assertThat(out).isEqualTo(NUMBERS);
  }

  @Test
  void abandonedTriesLeaveNothingEvenIfTheCodeCatchesEverything() throws Exception {
    var seen = StateField.list("seen", Long.class);
    List<String> out =
        run((pipeline, in) -> {
          var next = lookup(pipeline).calling(question -> question + 1);
          return in.keyBy(Long.class, it -> it % 2)
              .keeping(seen)
              .process(
                  "op",
                  Long.class,
                  Long.class,
                  (number, state, to) -> {
                    state.get(seen).add(number);
                    try {
                      long twice = next.get(next.get(2 * state.get(seen).size()));
                      to.emit(twice - 4 + number % 2);
                    } catch (Throwable _) {
                      to.emit(-1L);
                    }
                  });
        });
    assertThat(out).isEqualTo(NUMBERS);
  }

  @Test
  void secondQuestionsOverlapToo() throws Exception {
    var second = together(16);
    List<String> out =
        run((pipeline, in) -> {
          var echo = lookup(pipeline).calling(it -> it < 0 ? it : second.ask(it));
          return in.map(Long.class, it -> echo.get(-1 - echo.get(-1 - it)));
        });
    assertThat(out).isEqualTo(NUMBERS);
  }

  @Test
  void mostEventsThatAskOneQuestionAreTriedOnce() throws Exception {
    var client = together(64);
    var runs = new AtomicInteger();
    List<String> out =
        run((pipeline, in) -> {
          var echo = lookup(pipeline).calling(client);
          return in.filter(_ -> runs.incrementAndGet() > 0).map(Long.class, echo::get);
        });
    assertThat(out).isEqualTo(NUMBERS);
    assertThat(runs.get()).isLessThan(COUNT * 5 / 2);
  }

  @Test
  void getAllAsksAtOnce() throws Exception {
    var client = together(60);
    List<String> out =
        run((pipeline, in) -> {
          var echo = lookup(pipeline).calling(client);
          List<Long> many = LongStream.range(0, 60).boxed().toList();
          return in.map(Long.class, it -> it == 7 ? echo.getAll(many).get(7) : it);
        });
    assertThat(out).isEqualTo(NUMBERS);
  }

  @Test
  @Tag("slow")
  void aTryThatThrowsOrHangsIsRepeatedAndItsClientIsClosed() throws Exception {
    Map<Long, AtomicInteger> tries = new ConcurrentHashMap<>();
    var forever = new Semaphore(0);
    var closed = new CountDownLatch(1);
    var client =
        new Lookup.Client<Long, Long>() {
          @Override
          public Long ask(Long question) {
            int attempt =
                tries.computeIfAbsent(question, _ -> new AtomicInteger()).incrementAndGet();
            if (question == 1 && attempt == 1) {
              forever.acquireUninterruptibly();
            } else if (question == 2 || (question == 3 && attempt < 3)) {
              throw new IllegalStateException("not now");
            }
            return question == 4 ? null : question;
          }

          @Override
          public void close() {
            closed.countDown();
          }
        };
    List<String> out =
        run((pipeline, in) -> {
          var flaky = lookup(pipeline).timeout(Duration.ofSeconds(10)).retries(2).calling(client);
          return in.map(
              Long.class,
              it -> {
                try {
                  return Objects.requireNonNullElse(flaky.get(it), -4L);
                } catch (LookupFailed e) {
                  return e.getMessage().contains("on try 3") ? -2L : -1L;
                }
              });
        });
    forever.release();

    assertThat(out).startsWith("0", "1", "-2", "3", "-4", "5").hasSize(COUNT);
    assertThat(closed.await(60, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void aBadDeclarationIsRefusedInWords() {
    Map<String, PipelineDefinition> bad =
        Map.of(
            "a concurrency of 0", pipeline -> lookup(pipeline).concurrency(0),
            "a timeout of PT0S", pipeline -> lookup(pipeline).timeout(Duration.ZERO),
            "two lookups", pipeline -> List.of(lookup(pipeline), lookup(pipeline)).forEach(_ -> {}),
            "handles an event", pipeline -> lookup(pipeline).calling(it -> it).get(1L));
    bad.forEach((message, definition) ->
        assertThatIllegalArgumentException()
            .isThrownBy(() -> Dataflow.of(definition, Map.of()))
            .withMessageContaining(message));
  }
}
