package dev.reprise.history;

import dev.reprise.history.flow.PipelineRun;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.RepairedState;
import dev.reprise.store.manifest.RunNames;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Trial} that ends at a pipeline's last epoch, and whose corrections and state are kept in
 * a folder. It changes nothing in the store: an upgrade from that folder does, in one step.
 *
 * @param folder null if the code did not get to the end, so that nothing was written
 * @param ended whether the pipeline has ended, so that there are only corrections
 * @param lacksLastValues whether the corrections can't say what some keys' last values are
 */
public record Repair(Trial trial, @Nullable String folder, boolean ended, boolean lacksLastValues) {
  /** A running pipeline is stopped once a round of catching up has left it so few epochs. */
  private static final int EPOCHS_LEFT = 2;

  /** Stops the pipeline, and returns once its last epoch is settled. */
  @FunctionalInterface
  public interface Stopper {
    void stop() throws IOException;
  }

  /**
   * Runs from the start of a range. The caller checks what the state means, as an upgrade would.
   *
   * @param folder must be empty
   * @param stopper null if the pipeline must have been stopped already
   * @throws CannotVerify if the range has a gap
   */
  public static Repair run(
      Store store,
      String pipeline,
      Trial.Subject subject,
      EpochRange range,
      Path folder,
      @Nullable Stopper stopper,
      Progress progress)
      throws CannotVerify, IOException {
    Archive archive = Archive.open(store, pipeline);
    if (stopper == null && isRunning(archive)) {
      throw new IllegalArgumentException(
          "%s is running, and a repair must reach its last epoch. Add --stop, which stops it once the repair has caught up"
              .formatted(pipeline));
    }
    refuseToGuessJar(archive, subject);
    long first = range.first(archive.history());
    try (var run =
        new TrialRun(archive, subject, folder.resolve(RepairedState.CORRECTIONS), progress)) {
      long next = first;
      for (long behind = Long.MAX_VALUE; stopper != null && isRunning(archive); ) {
        long listed = EpochRange.USUAL.last(archive.history());
        long left = listed + 1 - next;
        if (left > 0 && !add(run, archive, next, listed)) {
          return new Repair(run.result(true), null, false, false);
        }
        next = Math.max(next, listed + 1);
        if (left <= EPOCHS_LEFT || left >= behind) {
          stop(stopper, store, pipeline);
          stopper = null;
        }
        behind = left;
        archive = Archive.open(store, pipeline);
      }
      refuseToGuessJar(archive, subject);
      History history = archive.history();
      if (!add(run, archive, next, history.lastEpoch())) {
        return new Repair(run.result(true), null, false, false);
      }
      run.flow.checkHeld();
      Trial trial = run.result(true);
      if (!history.ended()) {
        run.lines.writeKeys(folder.resolve(RepairedState.KEYS));
        save(run, archive, first, subject, Stores.open(folder.toAbsolutePath().toString()));
      }
      return new Repair(trial, folder.toString(), history.ended(), run.lacksLastValues);
    }
  }

  /** The last epoch's jar would undo the upgrade, and the new one has made none of the state. */
  private static void refuseToGuessJar(Archive archive, Trial.Subject subject) throws CannotVerify {
    History history = archive.history();
    StoredObject ran = history.committed().submission().code();
    StoredObject next = history.version().submission().code();
    if (subject.jar() == null
        && !history.ended()
        && (ran.length() != next.length() || ran.crc32c() != next.crc32c())) {
      throw new CannotVerify(
          "can't repair: %s has been upgraded to another jar since its last epoch. Say which jar to repair and carry on with, with --code"
              .formatted(archive.pipeline()));
    }
  }

  /** The pipeline may have ended by itself during the last round. */
  private static void stop(Stopper stopper, Store store, String pipeline)
      throws IOException, CannotVerify {
    try {
      stopper.stop();
    } catch (IllegalArgumentException refused) {
      if (isRunning(Archive.open(store, pipeline))) {
        throw refused;
      }
    }
  }

  private static boolean isRunning(Archive archive) {
    return !archive.history().stopped() && !archive.history().ended();
  }

  /** Says whether the code got to the end of these epochs. */
  private static boolean add(TrialRun run, Archive archive, long first, long last)
      throws IOException, CannotVerify {
    refuseGaps(archive, first, last);
    run.add(archive, first, last);
    List<String> unfed = run.flow.unfed();
    if (!unfed.isEmpty()) {
      throw new CannotVerify(
          "can't repair with this code: no recorded input reaches %s. Repair with the fix alone, and add the new input in a later upgrade"
              .formatted(String.join(" or ", unfed)));
    }
    var missed =
        run.flow.missedInputs().entrySet().stream().max(Map.Entry.comparingByValue()).orElse(null);
    if (missed != null) {
      throw new CannotVerify(
          "can't repair: no recorded input reaches %s up to epoch %s, and this code would have needed it there. Repair from epoch %s, which takes the state there as right, or read the input again with `reprise fork --from-epoch`"
              .formatted(missed.getKey(), missed.getValue(), missed.getValue() + 1));
    }
    long old = run.flow.lastByOldRules();
    if (old > 0) {
      throw new CannotVerify(
          "can't repair: release 0.2.0 recorded epoch %s, and its log can't show what this release would have written. Repair from epoch %s, which takes the state there as right"
              .formatted(old, old + 1));
    }
    return !run.hasStopped();
  }

  private static void refuseGaps(Archive archive, long first, long last) throws CannotVerify {
    for (long number = last; number >= first; number--) {
      Epoch epoch = archive.history().epoch(number).orElse(null);
      if (epoch != null && archive.history().onlyPutsPlacesBack(epoch)) {
        continue;
      }
      if (epoch == null || epoch.status() != Epoch.Status.LISTED || !epoch.gaps().isEmpty()) {
        String operator =
            epoch == null ? "" : epoch.gaps().keySet().stream().sorted().findFirst().orElse("");
        String advice =
            epoch != null && epoch.status() == Epoch.Status.PENDING
                ? ""
                : " Without it, nobody can say what the code would have written from there on. Repair from epoch %s, which takes the state there as right, or read the input again with `reprise fork --from-epoch`."
                    .formatted(number + 1);
        throw new CannotVerify(
            "can't repair: epoch %s of %s %s.%s"
                .formatted(number, archive.pipeline(), archive.whyNone(number, operator), advice));
      }
    }
  }

  private static void save(
      TrialRun run, Archive archive, long first, Trial.Subject subject, Store target)
      throws IOException, CannotVerify {
    try (Store folder = target) {
      History history = archive.history();
      Submission submission = history.committed().submission();
      ByteBuffer jar =
          ByteBuffer.wrap(
              run.jar == null ? Checked.read(archive.store(), submission.code()) : run.jar);
      StoredObject code = Checked.describe(RepairedState.CODE, jar);
      folder.put(code.name(), jar);

      PipelineRun.Snapshots snapshots = run.flow.snapshots();
      Map<StoredObject, StoredObject> saved = new HashMap<>();
      for (StoredObject own : TaskSnapshot.runs(snapshots.tasks())) {
        if (Scratch.wrote(own)) {
          String name = RunNames.unique(RepairedState.RUNS + saved.size());
          Checked.copy(run.scratch.store(), own, folder, name);
          saved.put(own, new StoredObject(name, own.length(), own.crc32c()));
        }
      }
      new RepairedState(
              UUID.randomUUID().toString().substring(0, 8),
              archive.pipeline(),
              submission.id(),
              first,
              history.lastEpoch(),
              history.committedAttempt(),
              history.epochs().getLast().commitMillis(),
              code,
              subject.answers().parameters(),
              snapshots.plan(),
              snapshots.tasks().stream()
                  .map(task ->
                      task.withRuns(
                          task.runs().stream()
                              .map(it -> it.in(saved.getOrDefault(it.object(), it.object())))
                              .toList()))
                  .toList(),
              true,
              subject.jar() == null ? submission.file() : subject.file(),
              subject.urls().newTo(history.version().submission()))
          .write(folder);
    }
  }

  @Override
  public String toString() {
    return text("");
  }

  /** For people. {@code options} end the command that it gives for the upgrade. */
  public String text(String options) {
    String name = trial.pipeline();
    if (folder == null) {
      return trial + "\nNothing was repaired.";
    }
    String corrections = Path.of(folder).resolve(RepairedState.CORRECTIONS).toString();
    return trial
        + (ended
            ? "\nThe corrections are in %s. %s has ended, so it has no state to mend."
                .formatted(corrections, name)
            : """

            The corrections are in %s, and the corrected state is beside them. %s is stopped, and is otherwise as it was.
            To carry on from that state, run these, and apply the corrections between the two:
              reprise upgrade %s --repair %s%s
              reprise resume %s\
            """
                .formatted(corrections, name, name, folder, options, name));
  }
}
