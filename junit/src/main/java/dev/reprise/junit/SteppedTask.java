package dev.reprise.junit;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.task.Task;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.planning.DryRun;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Drives one {@link Task} for a test, in the place of production's runner and shipper. */
abstract sealed class SteppedTask permits SteppedSource, SteppedKeyed {
  /** A task is restored after each of this many first steps, and then ever more rarely. */
  private static final int EAGER_RESTORES = 6;

  private static final int MOST_PACKED = 4096;

  final Stepper stepper;
  final Plan.Task self;
  long epoch = 1;
  private long sentWatermark = Long.MIN_VALUE;
  private long lastWatermark = Long.MIN_VALUE;
  private int busySteps;
  private final List<LogEntry.Cause> firstCauses = new ArrayList<>();

  SteppedTask(Stepper stepper, Plan.Task self) {
    this.stepper = stepper;
    this.self = self;
  }

  abstract Task task();

  abstract boolean hasCause();

  /** Draws one of the causes that production could apply now, and applies it. */
  abstract void applyCause();

  /** Takes a snapshot, and goes on from it with a new task and new functions. */
  abstract void restore();

  abstract TaskSnapshot snapshot();

  final TaskSnapshot snapshot(List<Position> positions, List<Run> runs) {
    return new TaskSnapshot(
        self.operator().name(),
        self.index(),
        task().recordedWatermark(),
        positions,
        runs,
        List.of(),
        0,
        0,
        false);
  }

  /** This task's, unless it is new. */
  final Optional<TaskSnapshot> own(List<TaskSnapshot> snapshots) {
    return snapshots.stream()
        .filter(it -> it.operator().equals(self.operator().name()) && it.index() == self.index())
        .findAny();
  }

  /** Keeps a cause for an upgrade to be tried on, as production's captures do. */
  final <C extends LogEntry.Cause> C noted(C cause) {
    if (firstCauses.size() < DryRun.EVENTS) {
      firstCauses.add(
          cause instanceof LogEntry.Input it
              ? new LogEntry.Input(
                  it.channel(), it.channelWatermark(), it.watermark(), Rows.canonical(it.records()))
              : cause);
    }
    return cause;
  }

  final DryRun.Sample sample() {
    return new DryRun.Sample(
        stepper.plan, header(Long.MIN_VALUE, List.of()), firstCauses, Map.of());
  }

  long watermark() {
    return task().emittedWatermark();
  }

  long lastWatermark() {
    return task().lastWatermark();
  }

  void close() {}

  final boolean ready() {
    return hasCause() || watermark() > sentWatermark;
  }

  final boolean isDrained() {
    return sentWatermark == Long.MAX_VALUE;
  }

  final void step() {
    Outbox outbox = task().outbox();
    outbox.beginEpoch(false);
    outbox.keepStamps();
    if (hasCause()) {
      stepper.outside.around(
          header(Long.MIN_VALUE, List.of()), outbox, stepper.loader, this::applyCause);
      outbox.checkNoneStrayed();
    }
    ship(outbox);
    stepper.events += outbox.events();
    stepper.lateRecords += outbox.late();
    if (outbox.events() > 0 && stepper.random.nextInt(++busySteps) < EAGER_RESTORES) {
      restore();
      epoch++;
    }
  }

  private void ship(Outbox outbox) {
    boolean risen = watermark() > sentWatermark;
    sentWatermark = Math.max(sentWatermark, watermark());
    lastWatermark = Math.max(lastWatermark, lastWatermark());
    for (int i = 0; i < outbox.routes().size(); i++) {
      Plan.Route route = outbox.routes().get(i);
      if (route.consumer() == null) {
        ByteWriter records = outbox.buffer(i);
        stepper.output(route.target()).append(records);
        records.clear();
      } else if (risen || !outbox.isEmpty(i)) {
        if (outbox.outputs(i) > MOST_PACKED) {
          outbox.buffer(i); // Makes them canonical. Production would have sent them sooner.
        }
        SteppedKeyed consumer = stepper.consumer(route.consumer());
        boolean ended = sentWatermark == Long.MAX_VALUE;
        byte[] records = outbox.takeBatch(i).toArray();
        consumer.deliver(
            route.channel(),
            new Batch(
                records, outbox.stampsOfBatch(), ended ? lastWatermark : sentWatermark, null));
        if (ended) {
          consumer.deliver(route.channel(), new Batch(new byte[0], sentWatermark, null));
        }
      }
    }
  }

  final LogHeader header(long watermark, List<Position> positions) {
    return new LogHeader(
        "test",
        1,
        epoch,
        self.operator().name(),
        self.index(),
        new StoredObject("none", 0, 0),
        stepper.parameters,
        watermark,
        Long.MIN_VALUE,
        positions,
        Set.of(),
        Map.of(LogHeader.STOPPED, Long.toString(stepper.outside.stoppedMillis)),
        stepper.outside.origin(),
        LogHeader.RULES);
  }
}
