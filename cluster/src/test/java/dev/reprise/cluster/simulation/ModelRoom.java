package dev.reprise.cluster.simulation;

import dev.reprise.store.StoreFull;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands in for a node's recorder: its logs of each epoch wait their turn in a bounded room. */
final class ModelRoom {
  /** Large beside a manifest's changes, so that expiring captures makes room in a full store. */
  static final byte[] LOG = new byte[8_000];

  /** The logs of one epoch. {@code done} gets why they were lost, or null once they have landed. */
  record Logs(Deque<String> names, Consumer<@Nullable String> done) {}

  private final SimulatedNode node;
  private final World world;
  private final Deque<Logs> waiting = new ArrayDeque<>();
  private boolean sending;

  ModelRoom(SimulatedNode node) {
    this.node = node;
    world = node.world;
  }

  double used() {
    return (double) waiting.size() / world.logRoomEpochs;
  }

  void add(Logs logs) {
    if (used() >= 1) {
      logs.done.accept("a node ran out of room");
    } else {
      waiting.add(logs);
      sendNext();
    }
  }

  void withdraw(Logs logs) {
    waiting.remove(logs);
  }

  private void sendNext() {
    if (!sending && !waiting.isEmpty()) {
      sending = true;
      Logs next = waiting.getFirst();
      long millis = node.logDelayMillis + world.time.between(1, 40 + world.captureDelayMillis);
      node.after(millis, () -> send(next));
    }
  }

  /** A write that was under way may land even after it is withdrawn. */
  private void send(Logs logs) {
    sending = false;
    boolean wanted = waiting.contains(logs);
    boolean reaches =
        !world.shared.down
            && !node.store.cutOff
            && !node.logsStuck
            && node.illness != Illness.CANNOT_WRITE;
    if (reaches && (wanted || world.time.chance(0.3))) {
      String lost = world.time.chance(world.logDamageChance) ? "it was damaged" : write(logs);
      if (wanted) {
        waiting.remove(logs);
        logs.done.accept(lost);
      }
    }
    sendNext();
  }

  private @Nullable String write(Logs logs) {
    try {
      for (String name : logs.names) {
        world.shared.put(name, LOG);
      }
      return null;
    } catch (StoreFull _) {
      node.sawFullStore();
      return "the store is full";
    }
  }
}
