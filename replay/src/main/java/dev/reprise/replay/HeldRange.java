package dev.reprise.replay;

import dev.reprise.replay.bundle.Plurals;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a hold on a range of time has to keep, and what it comes too late for.
 *
 * @param captures how many epochs of the range have a capture, or are waiting for one
 * @param gaps how many lack that of some operator
 * @param crashes how many crashes of the range have evidence
 * @param open whether epochs that have yet to commit may fall in the range
 * @param expired the epochs that are gone and may have been in the range, in words
 */
public record HeldRange(
    long captures, long gaps, long crashes, boolean open, @Nullable String expired) {

  public static HeldRange of(History history, long fromMillis, long toMillis) {
    List<Epoch> epochs =
        history.epochs().stream().filter(it -> it.overlaps(fromMillis, toMillis)).toList();
    long lastCommit =
        history.epochs().isEmpty() ? Long.MIN_VALUE : history.epochs().getLast().commitMillis();
    return new HeldRange(
        epochs.stream()
            .filter(it -> it.status() == Epoch.Status.PENDING || !it.operators().isEmpty())
            .count(),
        epochs.stream().filter(it -> !it.gaps().isEmpty()).count(),
        history.crashes().stream()
            .filter(it -> it.evidence() != null)
            .filter(it -> fromMillis <= it.timeMillis() && it.timeMillis() <= toMillis)
            .count(),
        !history.ended() && toMillis > lastCommit,
        Expiries.within(history, fromMillis, toMillis).orElse(null));
  }

  /** Whether a hold would keep nothing, now or later. */
  public boolean isEmpty() {
    return captures == 0 && crashes == 0 && !open;
  }

  /** Whether a hold keeps every capture that the range ever had. */
  public boolean isWhole() {
    return expired == null && !isEmpty();
  }

  @Override
  public String toString() {
    return "The range has %s%s%s.%s%s"
        .formatted(
            captures == 0 ? "no capture" : Plurals.of(captures, "capture"),
            open ? " so far" : "",
            crashes == 0 ? "" : ", and the evidence of " + crashes + " of the crashes",
            gaps == 0
                ? ""
                : " Some operators were not recorded in " + Plurals.of(gaps, "epoch") + ".",
            expired == null ? "" : " Already expired, and not held: " + expired + ".");
  }
}
