package dev.reprise.runtime;

import dev.reprise.engine.task.HeldRecord;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Writes the records that a task holds at a barrier. Each epoch's are stored afresh. */
final class HeldSnapshots implements AutoCloseable {
  private record Upload(KeyedState state, CompletableFuture<List<Run>> runs) {}

  private final Supplier<KeyedState> emptyStates;
  private final List<Upload> uploads = new ArrayList<>();

  HeldSnapshots(Supplier<KeyedState> emptyStates) {
    this.emptyStates = emptyStates;
  }

  /** Adds the runs of some records, which may be none, to a task's own. */
  CompletableFuture<List<Run>> snapshot(
      long epoch, List<HeldRecord> records, CompletableFuture<List<Run>> task) {
    while (!uploads.isEmpty() && uploads.getFirst().runs.isDone()) {
      uploads.removeFirst().state.close();
    }
    if (records.isEmpty()) {
      return task;
    }
    KeyedState state = emptyStates.get();
    try {
      HeldRecord.toCells(records).forEach(state::put);
      uploads.add(new Upload(state, state.snapshot(epoch)));
    } catch (RuntimeException | Error e) {
      state.close();
      throw e;
    }
    return task.thenCombine(
        uploads.getLast().runs,
        (own, held) -> Stream.concat(own.stream(), held.stream().map(Run::ofHeldRecords)).toList());
  }

  @Override
  public void close() {
    uploads.forEach(it -> it.state.close());
  }
}
