package dev.reprise.replay.bundle;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.state.Cell;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Each epoch of a {@link Tape} is an opening, any number of {@link Step}s, and a closing. */
public sealed interface Frame permits Frame.Opening, Step, Frame.Closing {
  /** Where the task stood before the first step, and the graph that it was part of. */
  record Opening(LogHeader header, Plan plan) implements Frame {
    public Opening {
      String flaw = plan.flaw();
      if (flaw != null) {
        throw new Malformed(flaw);
      }
      if (header.task() < 0 || header.task() >= plan.operator(header.operator()).parallelism()) {
        throw new Malformed(header.operator() + " has no task " + header.task());
      }
    }

    public Plan.Task task() {
      return plan.tasks(header.operator()).get(header.task());
    }

    /** This opening, moved on to a later point of its epoch. */
    public Opening at(long watermark, long emittedWatermark) {
      return with(watermark, emittedWatermark, header.origin(), header.positions());
    }

    public Opening from(Origin origin) {
      return with(header.watermark(), header.emittedWatermark(), origin, header.positions());
    }

    /** A cursor's note may quote a record in any encoding, and no replay reads it. */
    public Opening withoutCursorNotes() {
      return with(
          header.watermark(),
          header.emittedWatermark(),
          header.origin(),
          header.positions().stream()
              .map(it ->
                  new Position(
                      it.partition(),
                      it.name(),
                      it.offset(),
                      null,
                      it.lines(),
                      it.watermark(),
                      it.idle()))
              .toList());
    }

    private Opening with(
        long watermark, long emittedWatermark, @Nullable Origin origin, List<Position> positions) {
      return new Opening(
          new LogHeader(
              header.pipeline(),
              header.attempt(),
              header.epoch(),
              header.operator(),
              header.task(),
              header.code(),
              header.parameters(),
              watermark,
              emittedWatermark,
              positions,
              header.captured(),
              header.environment(),
              origin,
              header.rules()),
          plan);
    }
  }

  /**
   * What must hold after the last step. Steps that stop short of the epoch's end have neither part.
   *
   * @param trailer a whole task's counts and state digest
   * @param cell one key's state in the epoch's closing snapshot
   */
  record Closing(LogEntry.@Nullable Trailer trailer, @Nullable Cell cell) implements Frame {
    public static final Closing EARLY = new Closing(null, null);
  }
}
