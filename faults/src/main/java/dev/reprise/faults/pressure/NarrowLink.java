package dev.reprise.faults.pressure;

import dev.reprise.fixtures.Throttle;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The scenarios in which the link to the store is too narrow for capture, or is cut. */
final class NarrowLink {
  private static final int CALM_EPOCHS = 6;

  private NarrowLink() {}

  /** Leaves room for all that checkpoints need, and {@code share} of what capture needs. */
  static void throttle(Trial trial, int epochs, double share)
      throws IOException, InterruptedException {
    Throttle link = trial.cluster.throttle();
    trial.start();
    long calm = trial.pass(1);
    long sent = link.sent();
    long start = trial.pass(CALM_EPOCHS);
    double total = (link.sent() - sent) * 1000.0 / (start - calm);
    List<Epoch> listed =
        trial.job().history().epochs().stream()
            .filter(epoch -> epoch.status() == Epoch.Status.LISTED && epoch.commitMillis() > calm)
            .toList();
    double logBytes = listed.stream().mapToLong(e -> e.sizes().logBytes()).average().orElseThrow();
    double capture = logBytes * 1000 / trial.options.epochMillis;
    double limit = total - capture + share * capture;
    link.limit(limit);
    trial.say(
        "checkpoints need %.1f MB/s, capture %.1f; the link now takes %.1f",
        (total - capture) / 1e6, capture / 1e6, limit / 1e6);

    long lifted = trial.pass(epochs);
    link.lift();
    long end = trial.pass(CALM_EPOCHS);
    Timeline all = trial.finish();
    Timeline pressed = all.during(start, lifted);
    long delay = pressed.oldestMillis() - trial.options.epochMillis;
    trial.expect(
        delay < 2 * trial.options.epochMillis,
        "a record's commit came at most %d ms later than its epoch's length (%d ms before)",
        delay,
        all.during(calm, start).oldestMillis() - trial.options.epochMillis);
    trial.expect(pressed.epochsUntilWhole() > 0, "under the throttle: %s", pressed);
    List<Integer> runs = pressed.runs();
    trial.expect(runs.stream().anyMatch(run -> run >= 2), "runs of listed epochs: %s", runs);
    trial.expectCaptureBack(all, lifted, end);
  }

  static void cut(Trial trial, int seconds) throws IOException, InterruptedException {
    trial.start();
    trial.cluster.throttle().down(true);
    Thread.sleep(Duration.ofSeconds(seconds));
    trial.cluster.throttle().down(false);
    long back = System.currentTimeMillis();
    trial.say("the first commit came %d ms after the store", trial.pass(1) - back);
    trial.say("the backlog was gone after %d ms", trial.catchUp() - back);
    long end = trial.pass(CALM_EPOCHS);
    trial.expectCaptureBack(trial.finish(), back, end);
  }
}
