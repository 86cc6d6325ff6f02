package dev.reprise.faults.kafka;

import static org.apache.kafka.common.requests.TransactionResult.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.reprise.api.connect.ParallelSink;
import dev.reprise.faults.kafka.NumberedOutput.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds the sink to a plain model through seeded faults on a real broker. A consumer that reads all
 * along gets each number once. The sink may ask only if records were deleted after a transaction
 * whose outcome no try has yet learned. Set {@code sink.seeds} for a longer run.
 */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class SinkModelIT {
  private static final int EPOCHS = 4;

  @TempDir static Path dir;
  private static Brokers brokers;
  private static Kafka kafka;

  /** The number at each partition and offset that a consumer has ever been given. */
  private final Map<String, Integer> consumed = new HashMap<>();

  private SplittableRandom random;
  private NumberedOutput out;
  private boolean commitInDoubt;
  private boolean evidenceDeleted;

  /** Whether Kafka's groups or the store have lost this epoch's intents. One of them may. */
  private boolean intentsLost;

  @BeforeAll
  static void start() throws Exception {
    brokers = new Brokers(dir, 1, Brokers.Controller.WITHIN, Brokers.PATIENT);
    kafka = new Kafka(brokers);
    kafka.awaitCoordinators();
  }

  @AfterAll
  static void stop() {
    kafka.close();
    brokers.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("sink.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachRecordArrivesOnceUnlessTheEvidenceIsGone(int seed) throws Exception {
    random = new SplittableRandom(seed);
    out =
        new NumberedOutput(brokers, kafka, "seed" + seed, n -> seed % 2 == 0 ? "k" + n % 50 : null);
    ParallelSink sink = out.open();
    for (int epoch = 1; epoch <= EPOCHS; epoch++) {
      intentsLost = false;
      for (IOException failure; (failure = tryToPublish(sink, epoch)) != null; sink = out.open()) {
        sink.close();
        if (String.valueOf(failure.getCause()).contains("can't tell")) {
          answerQuestion(epoch);
          return;
        }
        assertThat(failure).hasRootCauseMessage("killed");
        strike(epoch);
      }
      commitInDoubt = evidenceDeleted = false;
      if (random.nextInt(3) == 0) {
        wakeLateNode(epoch);
        sink.close();
        sink = out.open();
      }
    }
    sink.close();
    assertThat(consume()).isEqualTo(numbersUpTo(EPOCHS));
  }

  private IOException tryToPublish(ParallelSink sink, int epoch) {
    int fate = random.nextInt(6);
    int torn = random.nextInt(3);
    int[] commitsLeft = {random.nextInt(3) == 0 ? random.nextInt(3) : 0};
    out.stepAt = random.nextInt(NumberedOutput.RECORDS);
    Step atCommit =
        () -> {
          commitInDoubt = true;
          evidenceDeleted = false;
          if (fate < 3 && commitsLeft[0]-- == 0) {
            switch (fate) {
              case 0 -> out.meddler().commit();
              case 1 -> out.end(torn, COMMIT);
              default -> {}
            }
            Step.DIE.run();
          }
        };
    boolean stray = out.stepAt % 3 > 0;
    Step midway =
        () -> {
          if (fate == 3) {
            if (out.hasOpenRecords()) {
              commitInDoubt = true;
              evidenceDeleted = false;
              if (stray) {
                out.end(torn, COMMIT);
              }
            }
            Step.DIE.run();
          }
        };
    return catchIOException(() -> sink.publishShares(out.epoch(epoch, midway, atCommit)));
  }

  private void strike(int epoch) throws Exception {
    int blow = random.nextInt(8);
    if (blow == 0) {
      deleteRecords();
      evidenceDeleted = commitInDoubt;
    } else if (blow <= 2 && !intentsLost) {
      intentsLost = true;
      out.deleteGroups();
    } else if (blow == 3 && !intentsLost) {
      intentsLost = true;
      out.forgetIntents(epoch);
    }
  }

  /**
   * A node gives an epoch again, when neither the store nor Kafka need still have a trace of it.
   */
  private void wakeLateNode(int finished) throws Exception {
    int epoch = 1 + random.nextInt(finished);
    out.sweep(finished - random.nextInt(2));
    if (epoch <= out.published) {
      deleteRecords();
      out.deleteGroups();
    }
    try (ParallelSink late = out.open()) {
      var failure =
          catchIOException(() -> late.publishShares(out.epoch(epoch, Step.NONE, Step.NONE)));
      assertThat(failure != null).isEqualTo(epoch <= out.published);
    }
  }

  /** The question must come before any harm, and the way on must lose nothing. */
  private void answerQuestion(int epoch) throws Exception {
    assertThat(evidenceDeleted).as("it had reason to ask").isTrue();
    assertThat(consume()).doesNotHaveDuplicates();
    out.reset();
    out.publish(epoch);
    assertThat(consume().stream().distinct().toList()).isEqualTo(numbersUpTo(epoch));
  }

  private void deleteRecords() throws Exception {
    out.fence();
    consume();
    out.deleteRecords();
  }

  private List<Integer> consume() {
    for (var record : kafka.records(out.topic)) {
      consumed.put(record.partition() + "@" + record.offset(), Integer.valueOf(Kafka.id(record)));
    }
    return consumed.values().stream().sorted().toList();
  }

  private static List<Integer> numbersUpTo(int epoch) {
    return IntStream.range(0, epoch * NumberedOutput.RECORDS).boxed().toList();
  }
}
