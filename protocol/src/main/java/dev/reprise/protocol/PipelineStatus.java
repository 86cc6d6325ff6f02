package dev.reprise.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.MoveCounts;
import dev.reprise.store.manifest.QuotedRecords;
import dev.reprise.store.manifest.Setbacks;
import dev.reprise.store.manifest.ShortRows;
import dev.reprise.store.manifest.Submission;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline as its leader sees it.
 *
 * @param nodes those that its tasks run on, or once it has ended, last ran on
 * @param epoch the last committed epoch
 * @param published the last epoch whose output is published
 * @param events the records and timers that this attempt has handled, at most a second ago
 * @param operators how each is doing, while the pipeline runs
 * @param inputPerSecond the rate of its sources together
 * @param sourceRecords the lines of input in committed epochs
 * @param lateRecords those that missed a window in committed epochs
 * @param droppedTimers the clock timers that the end of input left unfired
 * @param setAside the records that its clients refused, and that lie in a folder for those
 * @param shortRows null unless an input has filled up rows of CSV in committed epochs
 * @param listed the retained epochs that have a capture
 * @param gaps the retained epochs that have none
 * @param pending the committed epochs whose logs have yet to reach the store
 * @param shed the operators that are not being recorded, for lack of room for their logs
 * @param captureBytes what captures alone keep in the store
 * @param pace null while no epoch is retained
 * @param samples how each operator has fared in the background audit
 * @param behind null while it keeps up with its input
 * @param capacity null unless it is running
 * @param setbacks the last few
 * @param moves null until a task has moved within an attempt
 * @param problem what is holding the pipeline up
 * @param delayed whether that problem is only that something is taking long, and not a failure
 * @param crash the last failure of a task
 * @param freshness null once it has stopped or ended
 * @param submission its code, addresses and settings; null if it is broken
 */
public record PipelineStatus(
    String name,
    State state,
    String leader,
    List<String> nodes,
    int parallelism,
    long attempt,
    long epoch,
    long published,
    long events,
    List<OperatorGauge> operators,
    double inputPerSecond,
    long sourceRecords,
    long lateRecords,
    long droppedTimers,
    long setAside,
    @Nullable ShortRows shortRows,
    long listed,
    long gaps,
    long pending,
    List<String> shed,
    long captureBytes,
    @Nullable Pace pace,
    List<Hold> holds,
    List<Sampling.Result> samples,
    @Nullable Behind behind,
    @Nullable Capacity capacity,
    Setbacks setbacks,
    @Nullable MoveCounts moves,
    @Nullable String problem,
    @Nullable Crash crash,
    @Nullable OutputFreshness freshness,
    @Nullable Submission submission,
    boolean delayed) {

  public static PipelineStatus broken(String name, String leader, String why) {
    return new PipelineStatus(
        name,
        State.BROKEN,
        leader,
        List.of(),
        0,
        0,
        0,
        0,
        0,
        List.of(),
        0,
        0,
        0,
        0,
        0,
        null,
        0,
        0,
        0,
        List.of(),
        0,
        null,
        List.of(),
        List.of(),
        null,
        null,
        Setbacks.NONE,
        null,
        why,
        null,
        null,
        null,
        false);
  }

  /** For a caller who may not read its captures. */
  public PipelineStatus withoutRecords() {
    return new PipelineStatus(
        name,
        state,
        leader,
        nodes,
        parallelism,
        attempt,
        epoch,
        published,
        events,
        operators.stream().map(OperatorGauge::withoutKey).toList(),
        inputPerSecond,
        sourceRecords,
        lateRecords,
        droppedTimers,
        setAside,
        shortRows,
        listed,
        gaps,
        pending,
        shed,
        captureBytes,
        pace,
        holds,
        samples.stream().map(Sampling.Result::withoutRecords).toList(),
        behind,
        capacity,
        setbacks.withoutRecords(),
        moves,
        problem == null ? null : QuotedRecords.cutFrom(problem),
        crash == null ? null : crash.withoutRecords(),
        freshness,
        submission == null ? null : submission.withHiddenParameters(),
        delayed);
  }

  /**
   * How fresh the output is.
   *
   * @param ageMillis how long the oldest input has waited whose output is not all published, or 0
   *     if there is none
   * @param targetMillis null if its epochs have a fixed length
   * @param missed why the target is not being met, or null if it is
   * @param lagging the last epoch of each output that fails or has fallen behind
   */
  public record OutputFreshness(
      long ageMillis,
      @Nullable Long targetMillis,
      @Nullable String missed,
      Map<String, Long> lagging) {}

  /**
   * A lasting backlog of live input.
   *
   * @param byMillis how long the input now being handled has waited; null if the input has no time,
   *     or it has never been seen to keep up
   * @param catchUpMillis how long that will take at the present pace; null if it is not shrinking
   * @param loads each operator's tasks, once they have all been measured
   * @param watermarkStands if so, the amount is only a bound, and nothing shows whether it shrinks
   */
  public record Behind(
      long sinceMillis,
      @Nullable Long byMillis,
      @Nullable Long catchUpMillis,
      @Nullable Map<String, List<TaskLoad>> loads,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean watermarkStands) {
    public Behind(long sinceMillis, @Nullable Long byMillis, @Nullable Long catchUpMillis) {
      this(sinceMillis, byMillis, catchUpMillis, Map.of(), false);
    }

    /** Release 0.6.0 gives none. */
    @Override
    public Map<String, List<TaskLoad>> loads() {
      return Objects.requireNonNullElse(loads, Map.of());
    }

    public Behind with(Map<String, List<TaskLoad>> measured) {
      return new Behind(sinceMillis, byMillis, catchUpMillis, measured, watermarkStands);
    }
  }

  /** {@code busy} is the share of its time for which a task has work, with or without a core. */
  public record TaskLoad(double busy, double eventsPerSecond, String node) {}

  /**
   * The last committed epoch.
   *
   * @param intervalMillis how long the one after it may last
   * @param durationMillis from its start to its commit
   * @param logBytes of the last one whose capture is settled
   */
  public record Pace(
      long intervalMillis, long durationMillis, long commitMillis, long stateBytes, long logBytes) {
    public static @Nullable Pace of(History history, long intervalMillis) {
      if (history.epochs().isEmpty()) {
        return null;
      }
      Epoch last = history.epochs().getLast();
      Epoch settled =
          history.epochs().reversed().stream()
              .filter(epoch -> epoch.status() != Epoch.Status.PENDING)
              .findFirst()
              .orElse(last);
      return new Pace(
          intervalMillis,
          last.commitMillis() - last.startMillis(),
          last.commitMillis(),
          last.sizes().stateBytes(),
          settled.sizes().logBytes());
    }
  }

  public enum State {
    STARTING,
    RUNNING,
    /** Waiting to run again after a task failed. */
    RESTARTING,
    /** Settling captures and publishing, after the end of input, a stop or a cancellation. */
    ENDING,
    /** Keeping its state until it is resumed. */
    STOPPED,
    FINISHED,
    CANCELLED,
    /** Unable to run, as when its manifest is damaged. Only its problem is known. */
    BROKEN
  }

  /** Whether input has waited for an unknown time, which the age of the output then leaves out. */
  public boolean ageOmitsBacklog() {
    return behind != null && behind.byMillis() == null;
  }
}
