package dev.reprise.store.manifest;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.StoredObject;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One task at the end of an epoch.
 *
 * @param watermark the watermark of its input, which may be an {@code EndOfInput}
 * @param positions how far a source has read
 * @param runs a keyed operator's state, newest first
 * @param staged its output in this epoch, in order
 * @param events the records and timers that it handled in this epoch
 * @param late the records that missed a window in this epoch
 * @param drained whether its input has ended and its timers have fired
 * @param deleted the latest files to leave a followed folder
 * @param readAgain in a snapshot that a pipeline went back to, what the source had read since
 * @param lastWatermark the highest that any of a source's partitions has had short of its end
 * @param droppedTimers the clock timers that the end of input has left unfired. The first task
 *     counts those of its operator's earlier attempts too
 * @param forgotten release 0.4.0's digests of followed files, which the ledger takes over
 * @param idleUpTo null unless its input is idle, and then the time after which it still owes
 *     results
 * @param ledger all that was read of a followed folder. Releases up to 0.4.0 kept none
 * @param coordinator the state of a source's coordinator, in its first task
 * @param shortRows those that a source has filled up. The first task counts those of its operator's
 *     earlier attempts too
 * @param runningMillis what the {@link RunningClock} said, if the task has clock timers or may have
 *     alarms
 * @param heldTime whether it was idle, but told its consumers to wait for it while it moved
 * @param sourceNotes null if there are none
 */
public record TaskSnapshot(
    String operator,
    int index,
    long watermark,
    List<Position> positions,
    List<Run> runs,
    List<StagedPart> staged,
    long events,
    long late,
    boolean drained,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<FileRead> deleted,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<FileRead> readAgain,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long lastWatermark,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long droppedTimers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<StoredObject> forgotten,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long idleUpTo,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LedgerSnapshot ledger,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CoordinatorState coordinator,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ShortRows shortRows,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long runningMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean heldTime,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SourceNotes sourceNotes) {
  public TaskSnapshot {
    deleted = deleted == null ? List.of() : deleted;
    readAgain = readAgain == null ? List.of() : readAgain;
    forgotten = forgotten == null ? List.of() : forgotten;
  }

  /** One that remembers no files. */
  public TaskSnapshot(
      String operator,
      int index,
      long watermark,
      List<Position> positions,
      List<Run> runs,
      List<StagedPart> staged,
      long events,
      long late,
      boolean drained) {
    this(
        operator, index, watermark, positions, runs, staged, events, late, drained, null, null,
        null, 0, null, null, null, null, null, null, false, null);
  }

  @Override
  public List<FileRead> deleted() {
    return requireNonNull(deleted);
  }

  @Override
  public List<FileRead> readAgain() {
    return requireNonNull(readAgain);
  }

  @Override
  public List<StoredObject> forgotten() {
    return requireNonNull(forgotten);
  }

  /** The objects that say what it has read of a followed folder. */
  public List<StoredObject> ledgerObjects() {
    return ledger == null ? forgotten() : ledger.runs().stream().map(Run::object).toList();
  }

  /** Whether it is a source's that has never run, and only says what that owes. */
  public boolean precedesFirstEpoch() {
    return !readAgain().isEmpty() && positions.isEmpty() && deleted().isEmpty();
  }

  /** Whether it is a source's that has yet to read what a broadcast table's readers wait for. */
  public boolean loadsTable() {
    return precedesFirstEpoch() || (sourceNotes != null && sourceNotes.loading());
  }

  /** Whether the barrier passed records that were waiting for its timers. */
  public boolean holdsRecords() {
    return RunsOutline.of(runs).held() && runs.stream().anyMatch(Run::held);
  }

  /** Its runs that have any of these key groups. It reads no {@link UnreadRuns} that can't. */
  public List<Run> runsOf(int firstKeyGroup, int lastKeyGroup) {
    RunsOutline all = RunsOutline.of(runs);
    return all.firstKeyGroup() > lastKeyGroup || all.lastKeyGroup() < firstKeyGroup
        ? List.of()
        : runs.stream()
            .filter(it -> it.firstKeyGroup() <= lastKeyGroup && it.lastKeyGroup() >= firstKeyGroup)
            .toList();
  }

  /** About the followed files that wait for an answer. */
  public List<LedgerSnapshot.Question> questions() {
    return ledger == null ? List.of() : ledger.questions();
  }

  public TaskSnapshot withFiles(List<FileRead> nowDeleted, List<FileRead> nowReadAgain) {
    return with(nowDeleted, nowReadAgain, ledger);
  }

  public TaskSnapshot withLedger(LedgerSnapshot other) {
    return with(deleted(), readAgain(), other);
  }

  private TaskSnapshot with(
      List<FileRead> nowDeleted, List<FileRead> nowReadAgain, @Nullable LedgerSnapshot nowLedger) {
    return new TaskSnapshot(
        operator,
        index,
        watermark,
        positions,
        runs,
        staged,
        events,
        late,
        drained,
        nowDeleted,
        nowReadAgain,
        lastWatermark,
        droppedTimers,
        forgotten,
        idleUpTo,
        nowLedger,
        coordinator,
        shortRows,
        runningMillis,
        heldTime,
        sourceNotes);
  }

  /** The same, with its staged output in one of so many shares. */
  public TaskSnapshot sharedAmong(int shares) {
    return withStaged(staged.stream().map(it -> it.inShare(index % shares)).toList());
  }

  public TaskSnapshot withStaged(List<StagedPart> parts) {
    return new TaskSnapshot(
        operator,
        index,
        watermark,
        positions,
        runs,
        parts,
        events,
        late,
        drained,
        deleted,
        readAgain,
        lastWatermark,
        droppedTimers,
        forgotten,
        idleUpTo,
        ledger,
        coordinator,
        shortRows,
        runningMillis,
        heldTime,
        sourceNotes);
  }

  public TaskSnapshot withRunningMillis(long millis) {
    return new TaskSnapshot(
        operator,
        index,
        watermark,
        positions,
        runs,
        staged,
        events,
        late,
        drained,
        deleted,
        readAgain,
        lastWatermark,
        droppedTimers,
        forgotten,
        idleUpTo,
        ledger,
        coordinator,
        shortRows,
        millis,
        heldTime,
        sourceNotes);
  }

  public TaskSnapshot withRuns(List<Run> others) {
    return new TaskSnapshot(
        operator,
        index,
        watermark,
        positions,
        others,
        staged,
        events,
        late,
        drained,
        deleted,
        readAgain,
        lastWatermark,
        droppedTimers,
        forgotten,
        idleUpTo,
        ledger,
        coordinator,
        shortRows,
        runningMillis,
        heldTime,
        sourceNotes);
  }

  /** The same state in copies of its objects, as of an epoch in which the task did nothing. */
  public TaskSnapshot carriedOver(UnaryOperator<StoredObject> copy) {
    return new TaskSnapshot(
        operator,
        index,
        watermark,
        positions,
        runs.stream().map(run -> run.in(copy.apply(run.object()))).toList(),
        List.of(),
        0,
        0,
        false,
        deleted,
        readAgain,
        lastWatermark,
        0,
        forgotten().stream().map(copy).toList(),
        null,
        ledger == null ? null : ledger.in(copy),
        coordinator,
        shortRows,
        runningMillis,
        false,
        sourceNotes);
  }

  /** The task at the end of a further epoch, in which it did not run. */
  public TaskSnapshot unchanged() {
    return new TaskSnapshot(
        operator,
        index,
        watermark,
        positions,
        runs,
        List.of(),
        0,
        0,
        drained,
        deleted,
        readAgain,
        lastWatermark,
        droppedTimers,
        forgotten,
        idleUpTo,
        ledger,
        coordinator,
        shortRows,
        runningMillis,
        false,
        sourceNotes);
  }

  /** The objects that hold these snapshots' state. After a rescale, tasks share some. */
  public static Set<StoredObject> runs(List<TaskSnapshot> snapshots) {
    Set<StoredObject> objects = new LinkedHashSet<>();
    snapshots.forEach(snapshot -> snapshot.runs().forEach(run -> objects.add(run.object())));
    snapshots.forEach(snapshot -> objects.addAll(snapshot.ledgerObjects()));
    return objects;
  }
}
