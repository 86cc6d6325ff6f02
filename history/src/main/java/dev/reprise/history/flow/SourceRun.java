package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.task.IdleWatermark;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Capture;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives a source the lines that production read. */
final class SourceRun extends TaskRun {
  /** A source has none, but a player wants one. */
  private final KeyedState state;

  private final IdleWatermark idleWatermark;
  private long last;

  /** Whether the run starts it from positions whose watermarks are not production's. */
  private boolean restartsElsewhere;

  /** {@code restored} has the snapshots of its operator. */
  SourceRun(Setting setting, Plan.Task self, List<TaskSnapshot> restored, Scratch scratch) {
    super(setting, self);
    this.last = IdleWatermark.highestIn(restored);
    this.idleWatermark = new IdleWatermark(self.index(), restored);
    int groups = setting.wiring().is.keyGroups();
    this.state = scratch.state(groups, 0, groups - 1, List.of());
  }

  private SourceTask task() {
    return (SourceTask) player().task();
  }

  @Override
  KeyedState state() {
    return state;
  }

  @Override
  Start start(LogHeader production) {
    List<Position> positions = setting.drift().own(self.operator(), production.positions());
    restartsElsewhere = !hasPlayed() && !positions.equals(production.positions());
    // After a restart, a source's watermark follows from its positions alone.
    long watermark =
        restartsElsewhere
            ? Long.MIN_VALUE
            : isEmitted == wasEmitted ? production.watermark() : isEmitted;
    return new Start(watermark, watermark, positions);
  }

  @Override
  void begin(EpochRun run, LogHeader production) {
    isEmitted = restartsElsewhere ? task().emittedWatermark() : isEmitted;
    departures().delay = delayIn(player().dataflow());
    sayIdleWatermark();
  }

  private long delayIn(Dataflow dataflow) {
    return dataflow.stage(self.operator().name()).logic() instanceof Logic.Source<?> it
            && it.eventTime() != null
        ? it.eventTime().watermarkDelay()
        : 0;
  }

  /** No log has what production said, but the two lags tell. */
  private void sayIdleWatermark() {
    Dataflow production = setting.production();
    long onceIdle = idleWatermark.after(task());
    if (production != null && isIdle() && onceIdle > Math.max(isEmitted, isAtLeast)) {
      isAtLeast = onceIdle;
      wasAtLeast = onceIdle + departures().delay - delayIn(production);
    }
  }

  @Override
  void step(Step step, long clock, Frame next) throws IOException {
    Departures out = departures();
    out.clock = clock;
    out.alone = step.cause() instanceof LogEntry.Lines it && task().isAlone(it.partition());
    out.begin(step);
    out.addWhole(play(step));
    wasEmitted = step.result().watermark();
    isEmitted = task().emittedWatermark();
    sayIdleWatermark();
    if (isEmitted != wasEmitted) {
      setting.drift().watermarks.merge(self.operator().name(), epoch(), Math::min);
    }
    stand();
  }

  @Override
  void end(EpochRun run, LogEntry.@Nullable Trailer trailer) throws IOException {
    List<Position> was = run.capture().closing(requireNonNull(recorded)).positions();
    setting.drift().note(self.operator(), was, task().positions());
    last = lastWatermark();
  }

  @Override
  long lastWatermark() {
    return Math.max(last, task().lastWatermark());
  }

  @Override
  long owedAfter() {
    return Long.MAX_VALUE;
  }

  @Override
  Passage.Course course() {
    return Passage.Course.RECORDED;
  }

  @Override
  boolean isIdle() {
    return isEmitted != Long.MAX_VALUE && !task().active().iterator().hasNext();
  }

  @Override
  CompletableFuture<TaskSnapshot> snapshot(Capture last) throws IOException {
    TaskSnapshot was = last.closing(requireNonNull(recorded));
    return CompletableFuture.completedFuture(
        new TaskSnapshot(
            was.operator(),
            was.index(),
            isEmitted == wasEmitted ? was.watermark() : isEmitted,
            setting.drift().own(self.operator(), was.positions()),
            List.of(),
            List.of(),
            0,
            0,
            false,
            was.deleted(),
            was.readAgain(),
            this.last == Long.MIN_VALUE ? null : this.last,
            0,
            was.forgotten()));
  }

  @Override
  public void close() {
    state.close();
  }
}
