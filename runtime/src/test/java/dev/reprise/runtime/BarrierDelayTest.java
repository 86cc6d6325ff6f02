package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.PipelineDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random chains work off a backlog of records that take 1 µs to 100 ms, and are rescaled. A
 * barrier's delay is counted in records, of which a slower machine only takes on fewer.
 */
class BarrierDelayTest {
  private static final int RECORDS = 100_000;
  private static final long LONGEST_DELAY_NANOS = 8_000_000_000L;

  @TempDir Path in;
  private final AtomicLong read = new AtomicLong();
  private final AtomicLong begun = new AtomicLong();
  private volatile long nanosARecord;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  private long work(long record) {
    begun.incrementAndGet();
    long until = System.nanoTime() + nanosARecord;
    for (long left; (left = until - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
    return record;
  }

  private PipelineDefinition chain(int shuffles, int slowStep) {
    return pipeline -> {
      Flow<Long> flow =
          pipeline.read("in", Long.class).untimed().filter(_ -> read.incrementAndGet() > 0);
      for (int step = 0; step <= shuffles; step++) {
        if (step > 0) {
          flow =
              flow.keyBy(Long.class, n -> n)
                  .process("step" + step, Long.class, Long.class, (n, _, out) -> out.emit(n));
        }
        flow = step == slowStep ? flow.map(Long.class, this::work) : flow;
      }
      flow.writeTo("out");
    };
  }

  @Test
  void quickStepsBeforeASlowOneEarnNoLongQueues() throws Exception {
    Files.write(in.resolve("a"), LongStream.range(0, RECORDS).mapToObj(Long::toString).toList());
    nanosARecord = 2_000_000;

    try (var run = new LocalPipeline(chain(10, 10), in.toString()).start(1)) {
      run.until("three seconds of work", () -> begun.get() > 1_500);

      assertThat((read.get() - begun.get()) * nanosARecord).isLessThan(2 * LONGEST_DELAY_NANOS);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noBarrierWaitsLongAndEachRecordComesOnce(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    List<String> records = LongStream.range(0, RECORDS).mapToObj(Long::toString).toList();
    Files.write(in.resolve("a"), records.subList(0, RECORDS / 2));
    Files.write(in.resolve("b"), records.subList(RECORDS / 2, RECORDS));
    nanosARecord = 1_000 * Math.powExact(10L, (int) (seed % 6));
    int shuffles = random.nextInt(3);
    PipelineDefinition code = chain(shuffles, random.nextInt(shuffles + 1));

    try (var run = new LocalPipeline(code, in.toString())) {
      var begunAtBarrier = new AtomicLong();
      run.onceInjected = () -> begunAtBarrier.set(begun.get());
      int tasks = random.nextInt(1, 4);
      run.start(tasks);
      run.until("some records", () -> begun.get() > 4);
      for (int epoch = 0; epoch < 3; epoch++) {
        run.holds = epoch == 2;
        run.commit();

        long awaited = run.committed.get("out").size() - begunAtBarrier.get();
        assertThat(awaited * nanosARecord / tasks).isLessThan(LONGEST_DELAY_NANOS);
      }

      nanosARecord = 0;
      assertThat(run.start(tasks + 1).finish().committed.get("out").stream().sorted().toList())
          .isEqualTo(records.stream().sorted().toList());
    }
  }
}
