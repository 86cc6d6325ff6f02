package dev.reprise.client;

import dev.reprise.protocol.Request;
import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.RepairedState;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** What {@code reprise repair} has written, as an upgrade starts from it. */
record RepairFolder(Path path, Store files, RepairedState state) {
  /** Refuses the repair of any other pipeline. {@code files} stays the caller's to close. */
  static RepairFolder open(Path path, Store files, History history) throws IOException {
    RepairedState state = RepairedState.read(files);
    String flaw = state.plan().flaw();
    if (flaw != null) {
      throw new Damaged(path + " is damaged: " + flaw);
    }
    Submission submission = history.version().submission();
    if (!state.pipeline().equals(submission.name())
        || !Objects.equals(state.pipelineId(), submission.id())) {
      throw new IllegalArgumentException(
          "%s is the repair of another pipeline, called %s".formatted(path, state.pipeline()));
    }
    return new RepairFolder(path, files, state);
  }

  Path jar() throws IOException {
    Checked.read(files, state.code());
    return path.resolve(state.code().name());
  }

  GivenUrls urls() {
    return Objects.requireNonNullElse(state.urls(), GivenUrls.NONE);
  }

  /** The corrected state, which must be of the pipeline's last epoch with events. */
  StartingPoint start(History history) {
    List<Epoch> own = state.epochsIn(history);
    if (own.isEmpty()) {
      checkIsOfLastEpoch(history);
    } else if (own.getLast().number() != history.lastEpoch()) {
      throw new IllegalArgumentException(
          "%s carried on from this repair without --apply, or without it for every output, and has committed epoch %d since, so its last values could overwrite newer ones. Apply by hand those of the keys that have not been written since"
              .formatted(state.pipeline(), history.lastEpoch()));
    }
    Version last = history.committed();
    return new StartingPoint(
        history.lastEpoch() + 1,
        new Version(last.firstAttempt(), last.request(), last.submission(), state.plan()),
        state.snapshots());
  }

  private void checkIsOfLastEpoch(History history) {
    if (history.lastEpoch() != state.lastEpoch() || history.committedAttempt() != state.attempt()) {
      throw new IllegalArgumentException(
          RepairedState.outdated(state.pipeline(), state.lastEpoch(), history.lastEpoch()));
    }
    if (!isOf(history)) {
      throw new IllegalArgumentException(
          "the repair was made from another epoch %d than the one that %s has, as when a store is restored from a backup. Discard its corrections, and repair again"
              .formatted(state.lastEpoch(), state.pipeline()));
    }
  }

  /** One of release 0.3.0 has no time of commit, but has the inputs' positions. */
  private boolean isOf(History history) {
    return state.commitMillis() == 0
        ? History.linesOf(state.snapshots()) == History.linesOf(history.snapshots())
        : state.commitMillis() == history.epochs().getLast().commitMillis();
  }

  /** Whether no state is left in it that production's code wrote. */
  boolean isFromTheStart() {
    return state.firstEpoch() == 1;
  }

  /** Copies the runs to the pipeline, for a request that holds only after the repair's epoch. */
  Request.Origin copy(StartingPoint start, Store store, String request) throws IOException {
    List<TaskSnapshot> copies =
        start.copyRuns(
            store,
            state.pipeline(),
            request,
            (run, name) -> {
              if (!run.name().startsWith(RepairedState.RUNS)) {
                store.copy(store, run, name);
              } else if (Files.exists(path.resolve(run.name()))) {
                Checked.copy(files, run, store, name);
              } else {
                throw new Damaged(path + " lacks " + run.name());
              }
            },
            "the start of epoch %s has expired since the repair was made from it; repair again, from a later epoch"
                .formatted(state.firstEpoch()));
    return new Request.Origin(state.name(), state.plan(), copies, start.epoch() - 1);
  }

  /** {@code plan} is that of the version that is to publish them. */
  LastValues lastValues(Store store, long epoch, Plan plan) {
    return new LastValues(store, state, epoch, path, plan);
  }
}
