package dev.reprise.history.flow;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.state.SnapshotReader;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Says which timers one of production's tasks had yet to fire, at some point of an epoch. */
final class RecordedTimers {
  private final Capture capture;
  private final Plan.Task task;
  private final Scratch scratch;

  /** By the hash of a timer's key and time, the first event of the last step that fired it. */
  private final Map<Long, Long> fired = new HashMap<>();

  private @Nullable Long firstLeft;
  private @Nullable SnapshotReader closing;

  RecordedTimers(Capture capture, Plan.Task task, Scratch scratch) throws IOException {
    this.capture = capture;
    this.task = task;
    this.scratch = scratch;
    var log = new StepReader(capture, task);
    long emitted = log.opening().header().emittedWatermark();
    for (Frame frame; (frame = log.next()) != null; ) {
      if (frame instanceof Step step) {
        if (step.kind() == Event.Kind.TIMER) {
          note(step, emitted);
        }
        emitted = Math.max(emitted, step.result().watermark());
      }
    }
  }

  private void note(Step step, long emitted) {
    Bytes timers = step.inputs();
    for (var all = new Records().reset(timers.array(), timers.from(), timers.to()); all.next(); ) {
      if (all.time() <= emitted) {
        fired.put(hash(Event.key(all), all.time()), step.firstEvent());
      }
    }
  }

  private static long hash(Bytes key, long time) {
    return Keys.hash(key.array(), key.from(), key.length()) + time;
  }

  /** Only for a time that the task's emitted watermark had passed by that event. */
  boolean wasStillToFire(Bytes key, long time, long event) throws IOException {
    if (fired.getOrDefault(hash(key, time), -1L) >= event) {
      return true;
    }
    long first = firstLeft();
    Cell cell = first == KeyedState.NO_WAKE || first > time ? null : closing().get(key.toArray());
    return cell != null && cell.wake() == time;
  }

  /** The time of the first timer that the epoch left. It spares a read for nearly every other. */
  private long firstLeft() {
    if (firstLeft == null) {
      TaskStart end = end();
      try (KeyedState state = end.openState(end.state(), scratch::state)) {
        firstLeft = state.firstDue(Long.MAX_VALUE - 1, new ByteWriter());
      }
    }
    return firstLeft;
  }

  private SnapshotReader closing() {
    if (closing == null) {
      closing = end().state().reader(scratch.store());
    }
    return closing;
  }

  private TaskStart end() {
    return new TaskStart(scratch.store(), capture.plan(), capture.closing(), capture.plan(), task);
  }
}
