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

  /**
   * Lets through all that checkpoints need, and {@code share} of what capture needs.
   *
   * @param roomy whether the nodes can hold the logs that do not get through
   */
  static void throttle(Trial trial, int epochs, double share, boolean roomy)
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
    int waiting = trial.job().history().pending().size();
    link.lift();
    long end = trial.pass(CALM_EPOCHS);
    Timeline all = trial.finish();
    Timeline pressed = all.during(start, lifted);
    trial.expectPromptCommits(pressed);
    if (roomy) {
      trial.expect(waiting > 2, "the logs of %d epochs were waiting at its end", waiting);
      trial.expect(all.epochsUntilWhole() == 0, "no gap under the throttle: %s", pressed);
    } else {
      trial.expect(pressed.epochsUntilWhole() > 0, "under the throttle: %s", pressed);
    }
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
    trial.pass(CALM_EPOCHS);
    Timeline all = trial.finish();
    trial.expect(all.epochsUntilWhole() == 0, "no gap: %s", all);
  }
}
