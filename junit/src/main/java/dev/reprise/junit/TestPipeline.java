package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.internal.PlanRule;
import dev.reprise.api.internal.Recompiler;
import dev.reprise.effects.code.Reloaded;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a whole pipeline on the calling thread, with the tasks and the state of production.
 *
 * {@snippet :
 * try (var test = TestPipeline.of(ParcelEta::new)) {
 *   test.send("scans", pickedUp, sorted).finish();
 *   assertEquals(2, test.output("estimates", Estimate.class).size());
 * }
 * }
 *
 * <p>It does what a cluster may do: it spreads keys over tasks, interleaves partitions and channels
 * at random, and replaces tasks with new ones that start from a snapshot. The choices follow from a
 * seed, so a test that fails once fails every time.
 */
public final class TestPipeline implements AutoCloseable {
  private final Supplier<PipelineDefinition> code;
  private final Map<String, String> parameters = new HashMap<>();
  private final Map<String, Integer> partitions = new HashMap<>();
  private final TestOutside outside = new TestOutside();
  private int parallelism = 3;
  private List<String> kept = List.of();
  private long seed = Long.getLong("reprise.seed", 1);
  private @Nullable Stepper stepper;

  private TestPipeline(Supplier<PipelineDefinition> code) {
    this.code = Reloaded.forEachTask(code);
  }

  /** {@code code} is asked for a new definition whenever a task starts, as in production. */
  public static TestPipeline of(Supplier<PipelineDefinition> code) {
    Logging.quiet();
    SoundCompiler.ensure();
    return new TestPipeline(code);
  }

  /** Gives a parameter, as {@code --set} does. */
  public TestPipeline set(String key, String value) {
    checkNotStarted();
    parameters.put(key, value);
    return this;
  }

  /** The tasks of each operator; 3 unless this is called. */
  public TestPipeline parallelism(int tasks) {
    checkNotStarted();
    parallelism = tasks;
    return this;
  }

  /** An input has one partition unless this is called. Its watermark is the lowest of theirs. */
  public TestPipeline partitions(String input, int count) {
    checkNotStarted();
    if (count < 1) {
      throw new IllegalArgumentException("an input needs a partition, and can't have " + count);
    }
    partitions.put(input, count);
    return this;
  }

  /** Chooses another schedule. The default is the system property {@code reprise.seed}, or 1. */
  public TestPipeline seed(long newSeed) {
    checkNotStarted();
    seed = newSeed;
    return this;
  }

  /** Queues records on an input's first partition. */
  public TestPipeline send(String input, Object... records) {
    return send(input, 0, List.of(records));
  }

  /**
   * Queues records on a partition. They are encoded in the input's format, and the source decodes
   * them again. A {@link Message} is passed on as it is.
   */
  public TestPipeline send(String input, int partition, Iterable<?> records) {
    TestInput target = stepper().input(input);
    records.forEach(record -> target.addRecord(partition, record));
    return this;
  }

  /** Queues the records of a file that has this text, on an input's first partition. */
  public TestPipeline sendLines(String input, String text) {
    return sendFile(input, text.getBytes(UTF_8));
  }

  /** Queues the records of a file that has these bytes, on an input's first partition. */
  public TestPipeline sendFile(String input, byte[] content) {
    try {
      stepper().input(input).addFile(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  /** Handles all that is queued, so that it comes before whatever is sent next. */
  public TestPipeline run() {
    stepper().run();
    return this;
  }

  /** Handles all that is queued, and then raises an input's watermark, as later records would. */
  public TestPipeline advanceWatermark(String input, long timeMillis) {
    run().stepper().input(input).raiseWatermark(timeMillis);
    return run();
  }

  /** Says what a lookup answers to a question. No client is called, so any other fails the test. */
  public TestPipeline answering(String lookup, Object question, @Nullable Object answer) {
    outside.answers.add(lookup, question, answer);
    return this;
  }

  /** Makes a lookup throw {@link dev.reprise.api.LookupFailed} for a question. */
  public TestPipeline failing(String lookup, Object question) {
    outside.answers.addFailure(lookup, question, "the test says that " + lookup + " fails");
    return this;
  }

  /**
   * Handles all that is queued, and then moves the clock on. It starts in 2000, and stands still.
   */
  public TestPipeline advanceClock(Duration by) {
    run();
    outside.clock += by.toMillis();
    return run();
  }

  /**
   * Moves the clock on as if the pipeline were stopped for that long. Clock timers fall due, but a
   * script's state does not age.
   */
  public TestPipeline stopFor(Duration time) {
    run();
    outside.stoppedMillis += time.toMillis();
    outside.clock += time.toMillis();
    return run();
  }

  /**
   * Handles all that is queued, and carries on with other code on the same state, as {@code reprise
   * upgrade} does.
   *
   * @param dropped as for {@code --drop}
   * @throws IllegalArgumentException if that would be refused
   */
  public TestPipeline upgrade(Supplier<PipelineDefinition> next, String... dropped) {
    Stepper running = run().stepper();
    Class<? extends PipelineDefinition> given = next.get().getClass();
    Class<? extends PipelineDefinition> fitting =
        Recompiler.fitting(given, () -> PlanRule.stored(running.plan.scriptVersion()));
    running.upgrade(
        fitting.equals(given) ? Reloaded.forEachTask(next) : Reloaded.of(fitting),
        List.of(dropped),
        kept);
    kept = List.of();
    return this;
  }

  /** Has the next {@link #upgrade} keep these operators' state, as {@code --keep-state} does. */
  public TestPipeline keepState(String... operators) {
    kept = List.of(operators);
    return this;
  }

  /**
   * Ends every input, which fires all remaining windows and timers. The inputs are then bounded, so
   * what is still queued for a broadcast table comes before what is queued for its readers.
   */
  public TestPipeline finish() {
    stepper().endInputs();
    return run();
  }

  /**
   * Handles all that is queued, and returns what has been written to an output. Records of one key
   * are in order; those of different keys are in any.
   */
  public <T> List<T> output(String name, Class<T> type) {
    return output(name, type, Format.json());
  }

  /** The same, for an output in CSV, text or a format of your own. Tombstones are left out. */
  public <T> List<T> output(String name, Class<T> type, Format<? super T> format) {
    return run().stepper().output(name).records(type, format);
  }

  /** As {@link #output}, with keys, headers and tombstones. An Avro value is still JSON here. */
  public List<Message> messages(String name) {
    return run().stepper().output(name).messages();
  }

  /** As {@link #output}, but the text that the sink wrote for each record. */
  public List<String> lines(String name) {
    return run().stepper().output(name).lines();
  }

  /** Handles all that is queued, and counts the records and timers that all tasks have handled. */
  public long events() {
    return run().stepper().events;
  }

  /** Handles all that is queued, and counts the late records, as {@code status} does. */
  public long lateRecords() {
    return run().stepper().lateRecords;
  }

  private Stepper stepper() {
    if (stepper == null) {
      stepper = new Stepper(code, parameters, partitions, parallelism, seed, outside.seeded(seed));
    }
    return stepper;
  }

  private void checkNotStarted() {
    if (stepper != null) {
      throw new IllegalStateException("set the test up before sending to it");
    }
  }

  /** Frees the state's memory. */
  @Override
  public void close() {
    if (stepper != null) {
      stepper.close();
    }
  }
}
