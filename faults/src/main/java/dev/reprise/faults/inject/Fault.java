package dev.reprise.faults.inject;

import java.io.IOException;
import java.util.Set;

/**
 * One thing that goes wrong, and is put right again.
 *
 * @param name is the same for all faults that are counted and timed together
 * @param gaps the most gaps that it may cost a pipeline
 */
public record Fault(String name, Set<Need> needs, int gaps, Action action) {
  /** What a round must have for a fault to apply. */
  public enum Need {
    NETWORK,
    S3,
    DIRECTORY,
    RETENTION
  }

  /** The gaps of a fault that puts the store under pressure, where any number is allowed. */
  public static final int PRESSURE = Integer.MAX_VALUE;

  @FunctionalInterface
  public interface Action {
    /** Calls {@link Stage#strike} as it begins. The caller heals the cluster afterwards. */
    void inflict(Stage stage) throws IOException, InterruptedException;
  }

  static Fault of(String name, Action action, Need... needs) {
    return new Fault(name, Set.of(needs), 2, action);
  }

  Fault costing(int mostGaps) {
    return new Fault(name, needs, mostGaps, action);
  }
}
