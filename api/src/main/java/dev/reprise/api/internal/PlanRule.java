package dev.reprise.api.internal;

import java.util.List;
import java.util.stream.Stream;

/**
 * A change in what a script means or stores. A script keeps the plan version with which its state
 * was begun, so a later compiler does not change the rows that it has stored. Fixes that leave
 * those alone need no rule, and reach a script when it is next compiled.
 */
public enum PlanRule {
  /** Arithmetic, sums and casts whose result does not fit its type. */
  OVERFLOW_STOPS(2, "an overflow stops the script, where it used to wrap or give NULL");

  /** The plan version of every script that release 0.6.0 or earlier compiled. */
  public static final int FIRST = 1;

  /** The plan version of a new script. */
  public static final int CURRENT = 2;

  private final int since;
  private final String effect;

  PlanRule(int since, String effect) {
    this.since = since;
    this.effect = effect;
  }

  /** Whether that plan version has this rule. */
  public boolean isIn(int planVersion) {
    return planVersion >= since;
  }

  /** What later plan versions do better than this one, in words for a user. */
  public static List<String> lackedBy(int planVersion) {
    return Stream.of(values()).filter(it -> !it.isIn(planVersion)).map(it -> it.effect).toList();
  }
}
