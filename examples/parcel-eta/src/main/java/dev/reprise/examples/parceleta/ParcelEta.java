package dev.reprise.examples.parceleta;

import static dev.reprise.api.Aggregate.count;
import static dev.reprise.api.Aggregate.sum;
import static dev.reprise.api.Windows.sliding;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.examples.parceleta.Tracked.Progress;
import dev.reprise.examples.parceleta.Tracked.Stalled;

/**
 * Turns parcel scans into delivery estimates, alerts for stalled parcels, and totals for each lane.
 *
 * <pre>
 * scans ─┬─ by parcel ─► track ─┬─ by depot ─► estimate ─► estimates
 *        │                      └─► stalled
 *        └─ by lane ─► lanes ─► lanes
 * </pre>
 */
public final class ParcelEta implements PipelineDefinition {
  private static final long STALLED_AFTER_MS = ofMinutes(30).toMillis();

  @Override
  public void define(Pipeline pipeline) {
    var scans = pipeline.read("scans", Scan.class).eventTime(Scan::ts, ofMillis(30_001));

    var tracked =
        scans
            .map(Sighting.class, Sighting::of)
            .keyBy(Sighting::parcel)
            .process("track", Parcel.class, Tracked.class, ParcelEta::track, ParcelEta::timeOut);
    tracked.only(Stalled.class).writeTo("stalled");

    tracked
        .only(Progress.class)
        .keyBy(Progress::depot)
        .process("estimate", Pace.class, Estimate.class, ParcelEta::estimate)
        .writeTo("estimates");

    scans
        .keyBy(Lane.class, Lane::of)
        .mapValues(Lane.Load.class, scan -> new Lane.Load(scan.weightG()))
        .window(sliding(ofMinutes(10), ofMinutes(5)))
        .aggregate("lanes", Lane.Total.class, count(), sum(Lane.Load::weightG), Lane.Total::of)
        .writeTo("lanes");
  }

  private static void track(Sighting scan, KeyState<Parcel> state, Emitter<Tracked> out) {
    var before = state.get();
    var after = state.set(before == null ? Parcel.startingAt(scan) : before.after(scan));
    state.wakeAt(after.lastTs() + STALLED_AFTER_MS);
    out.emit(Progress.of(scan, after, before == null ? Progress.NO_LEG : before.legTo(scan)));
  }

  private static void timeOut(String id, KeyState<Parcel> state, Emitter<Tracked> out) {
    var parcel = state.remove();
    if (parcel != null && !parcel.delivered()) {
      out.emit(Stalled.of(id, parcel));
    }
  }

  private static void estimate(Progress step, KeyState<Pace> state, Emitter<Estimate> out) {
    var pace = state.set(state.orElse(Pace.INITIAL).after(step));
    out.emit(Estimate.of(step, pace));
  }
}
