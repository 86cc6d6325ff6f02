package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.Keys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeRecordsTest {
  private static final int TASKS = 16;

  record Page(long site, String body) {}

  private static long keyOfTask(int task) {
    return LongStream.iterate(0, key -> key + 1)
        .filter(key -> {
          var bytes = new ByteWriter();
          bytes.writeZigzag(key);
          return Keys.group(Keys.checkedHash(bytes), 2 * TASKS) == 2 * task + 1;
        })
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aTaskDoesNotPutOneInFlightToEachConsumer(@TempDir Path in) throws Exception {
    var made = new AtomicInteger();
    var taken = new AtomicInteger();
    var go = new CompletableFuture<Long>();
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .untimed()
                .map(
                    Page.class,
                    site -> new Page(site, "x".repeat(2_000_000 + made.incrementAndGet())))
                .keyBy(Long.class, Page::site)
                .process(
                    "stuck",
                    Long.class,
                    Long.class,
                    (_, _, out) -> {
                      taken.incrementAndGet();
                      out.emit(go.join());
                    })
                .writeTo("out");
    List<String> keys =
        IntStream.range(0, 3 * TASKS).mapToObj(i -> "" + keyOfTask(i % TASKS)).toList();
    Files.write(in.resolve("a"), keys);

    try (var run = new LocalPipeline(code, in.toString()).start(TASKS)) {
      for (int before = -1; taken.get() < TASKS || before != made.get(); Thread.sleep(200)) {
        before = made.get();
      }
      int inFlight = made.get() - taken.get();
      go.complete(0L);

      assertThat(inFlight).isLessThanOrEqualTo(4);
      assertThat(run.finish().committed.get("out")).hasSameSizeAs(keys);
    }
  }
}
