package dev.reprise.runtime;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverlappingEpochsTest {
  private static final PipelineDefinition COPY =
      pipeline -> pipeline.read("in", Long.class).untimed().writeTo("out");

  @Test
  void noTaskEntersTheNextEpochWhileABarrierHolds(@TempDir Path in) throws Exception {
    Path file = Files.createFile(in.resolve("a"));
    PipelineDefinition code =
        pipeline -> pipeline.read("in", Long.class).untimed().operator("pass").writeTo("out");
    try (var run = new LocalPipeline(code, in + "?follow=true").start(2)) {
      run.holds = true;
      run.commit();
      Files.write(file, List.of("1"), APPEND);
      Thread.sleep(500); // Several polls of the file.
      assertThat(run.gauge().events()).isZero();

      run.announceCommit();
      run.until("events", () -> run.gauges().getLast().events() > 0);
      run.commit();
      run.commit(); // Its barrier is the only news of the commit before it.
      assertThat(run.committed.get("out")).containsExactly("1");
    }
  }

  /** Each barrier is the first news of the commit before it, as in a backlog. */
  @Test
  void logsGetATurnAtEachCommitThoughEveryCheckpointIsSlow(@TempDir Path in) throws Exception {
    var objects = new MemoryStore();
    var slowOutput =
        (Store)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("put")
                      && arguments[0].toString().contains("OUTPUT")) {
                    Thread.sleep(1100);
                  }
                  return method.invoke(objects, arguments);
                });
    Path file = Files.createFile(in.resolve("a"));

    try (var run = new LocalPipeline(COPY, in + "?follow=true", slowOutput, 64 << 20)) {
      run.start(1, "in");
      for (int lines = 1; lines <= 4; lines++) {
        Files.write(file, List.of("1"), APPEND);
        int written = lines;
        run.until("events", () -> run.gauge().events() >= written);
        run.commit();
      }

      // No commit is announced, so a log that has had no turn never gets one.
      while (run.recordings.stream().noneMatch(it -> it.epoch() == 2)) {
        run.await(Report.Recorded.class);
      }
      assertThat(run.recordings).allMatch(it -> it.abandoned().isEmpty());
    }
  }
}
