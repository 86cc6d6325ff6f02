package dev.reprise.faults.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The broken promises of one round. It is thread-safe. */
public final class Findings {
  public record Finding(Promise promise, String evidence) {
    @Override
    public String toString() {
      return "BROKEN " + promise + ": " + evidence;
    }
  }

  private static final int KEPT_FOR_EACH_PROMISE = 5;

  private final Consumer<String> log;
  private final Map<Promise, Integer> counts = new EnumMap<>(Promise.class);
  private final List<Finding> kept = new ArrayList<>();

  public Findings(Consumer<String> log) {
    this.log = log;
  }

  public synchronized void broke(Promise promise, String evidence) {
    var finding = new Finding(promise, evidence);
    if (!kept.contains(finding)
        && counts.merge(promise, 1, Integer::sum) <= KEPT_FOR_EACH_PROMISE) {
      kept.add(finding);
      log.accept(finding.toString());
    }
  }

  public synchronized List<Finding> all() {
    return List.copyOf(kept);
  }
}
