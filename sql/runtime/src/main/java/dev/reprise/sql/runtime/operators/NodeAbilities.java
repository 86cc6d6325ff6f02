package dev.reprise.sql.runtime.operators;

import dev.reprise.api.internal.Scripted;
import java.util.Arrays;

/** What the node that runs a script can do for it. Nodes of earlier releases run later scripts. */
final class NodeAbilities {
  /** Release 0.5.0 checks nothing at a barrier. */
  static final boolean CHECKS_AT_BARRIERS = has("settledAtBarriers");

  /** Release 0.6.0 does not know how long a pipeline was stopped. */
  static final boolean KNOWS_STOPS = has("stoppedMillis");

  /** Release 0.6.0 has only clock timers. */
  static final boolean HAS_ALARMS = has("setAlarm");

  /** Release 0.6.0 lacks {@code CurrentPartition}, which came with that method. */
  static final boolean KNOWS_PARTITIONS = has("planVersion");

  private NodeAbilities() {}

  private static boolean has(String method) {
    return Arrays.stream(Scripted.class.getMethods()).anyMatch(it -> it.getName().equals(method));
  }
}
