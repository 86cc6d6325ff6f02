package dev.reprise.bench.suite;

import dev.reprise.bench.SuiteJob;
import dev.reprise.bench.referee.Folders;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** Holds one workload's input for any number of runs, and takes the output of each. */
interface WorkloadBed extends AutoCloseable {
  /** Makes room for new output, and describes the run in a folder for {@code bench/run --in}. */
  void prepare() throws IOException, ExecutionException, InterruptedException;

  /** Throws unless the last run's output is right, and then deletes it. */
  void check() throws IOException, ExecutionException, InterruptedException;

  @Override
  default void close() {}

  static void describe(Path in, SuiteJob job, int events, long bytes) throws IOException {
    Files.write(
        Folders.meta(Files.createDirectories(in)),
        Json.bytes(Map.of("scans", events, "bytes", bytes, SuiteJob.FIELD, job)));
  }
}
