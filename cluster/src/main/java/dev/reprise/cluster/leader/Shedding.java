package dev.reprise.cluster.leader;

import dev.reprise.capture.recorder.RecordingPolicy;
import dev.reprise.protocol.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the epochs that go unrecorded for lack of room. One choice holds for every node, because
 * nodes that each gave up different epochs would leave nothing whole to list.
 */
final class Shedding {
  static final String NO_ROOM = "shed, as a node's room for logs that wait for the store ran out";
  static final String STORE_FULL = "shed, as the store was full";

  private final Map<Member, Double> roomUsed = new HashMap<>();
  private boolean ranOut;

  /** Of the fullest node's room: what was taken at the last choice, and the most by one epoch. */
  private double lastFullest = 1;

  private double epochShare;
  private boolean relieved;
  private @Nullable String why;

  void roomUsed(Member node, double fraction) {
    roomUsed.put(node, fraction);
  }

  /** Forgets the nodes that a new attempt does not use. */
  void retain(List<Member> nodes) {
    roomUsed.keySet().retainAll(nodes);
  }

  void logLost() {
    ranOut = true;
    epochShare = 1;
    relieved = false;
  }

  /** Says whether a full store has been seen to get room, so that news of it is only an echo. */
  void relieved(boolean relieved) {
    this.relieved = relieved;
  }

  boolean isRelieved() {
    return relieved;
  }

  /** Why the next epoch is not to be recorded, or null if it is. */
  @Nullable String choose(boolean storeFull) {
    double fullest = roomUsed.values().stream().max(Double::compare).orElse(0.0);
    epochShare = Math.max(epochShare, fullest - lastFullest);
    lastFullest = fullest;
    boolean sheds = RecordingPolicy.sheds(fullest, ranOut ? epochShare : 0);
    epochShare = ranOut && !sheds ? 0 : epochShare;
    ranOut = sheds;
    why = storeFull && !relieved ? STORE_FULL : ranOut ? NO_ROOM : null;
    return why;
  }

  /** Whether the last choice was not to record. */
  boolean active() {
    return why != null;
  }
}
