package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Checked;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Arranges one output's parts of an epoch so that each key's last row is the one that won the
 * {@link KeyContest}. A winner that a later task's row would replace leaves its part, and comes in
 * an extra one at the end. The result is the same whenever it is worked out.
 */
public final class EpochOrder {
  /** How many parts' positions are read side by side. */
  private static final int READ_AT_ONCE = 32;

  /** So many bytes of positions may be held, and need not be read again. */
  private static final long MOST_HELD_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private interface EntryTaker {
    void take(int writer, OutgoingPart part, KeyPositions.Cursor entry);
  }

  private final Store store;
  private final Executor threads;
  private final List<OutgoingPart> parts;
  private final List<OutgoingPart> positioned;

  /** The number of each task that has positions, in the order of the parts. */
  private final Map<String, Integer> writers = new LinkedHashMap<>();

  private final Map<StoredObject, byte[]> held = new HashMap<>();
  private long heldBytes;

  /** The lines that leave each part. */
  private final Map<OutgoingPart, BitSet> moved = new HashMap<>();

  private EpochOrder(Store store, Executor threads, List<OutgoingPart> parts) {
    this.store = store;
    this.threads = threads;
    this.parts = parts;
    positioned = parts.stream().filter(it -> it.positions() != null).toList();
    positioned.forEach(it -> writers.putIfAbsent(it.writer(), writers.size()));
  }

  /**
   * Returns the parts as a sink is to get them. If any key has several writers, they are all {@link
   * OutgoingPart#contested}, and make one share.
   */
  public static List<OutgoingPart> settle(Store store, Executor threads, List<OutgoingPart> parts)
      throws IOException {
    var order = new EpochOrder(store, threads, parts);
    return order.writers.size() < 2 ? parts : order.settle();
  }

  private List<OutgoingPart> settle() throws IOException {
    KeyContest contest =
        KeyContest.among(taker ->
            forEachEntry((writer, _, it) -> taker.row(writer, it.turn, it.key, it.position)));
    if (!contest.isContested()) {
      return parts;
    }
    forEachEntry((writer, part, it) -> {
      if (contest.overtakes(writer, it.turn)) {
        moved.computeIfAbsent(part, _ -> new BitSet()).set(it.line);
      }
    });
    List<OutgoingPart> settled = new ArrayList<>();
    for (int round = 0; round <= 1; round++) {
      for (List<OutgoingPart> group : OutgoingPart.inGroups(parts)) {
        int its = round;
        List<OutgoingPart> selected = group.stream().map(it -> select(it, its)).toList();
        if (selected.stream().anyMatch(it -> it.givenRecords() > 0)) {
          settled.addAll(selected);
        }
      }
    }
    return settled;
  }

  private OutgoingPart select(OutgoingPart part, int round) {
    BitSet lines = (BitSet) moved.getOrDefault(part, new BitSet()).clone();
    if (round == 0) {
      lines.flip(0, Math.toIntExact(part.records()));
    }
    return part.only(Selection.of(round, lines));
  }

  private void forEachEntry(EntryTaker taker) throws IOException {
    for (int from = 0; from < positioned.size(); ) {
      int to = from + 1;
      long bytes = objectOf(positioned.get(from)).length();
      while (to < positioned.size()
          && to - from < READ_AT_ONCE
          && (bytes += objectOf(positioned.get(to)).length()) <= MOST_HELD_BYTES) {
        to++;
      }
      List<OutgoingPart> some = positioned.subList(from, to);
      List<byte[]> read = Parallel.map(threads, some, this::positionsOf);
      for (int i = 0; i < some.size(); i++) {
        OutgoingPart part = some.get(i);
        hold(objectOf(part), read.get(i));
        int writer = requireNonNull(writers.get(part.writer()));
        for (var entry = new KeyPositions.Cursor(Bytes.of(read.get(i))); entry.next(); ) {
          taker.take(writer, part, entry);
        }
      }
      from = to;
    }
  }

  private static StoredObject objectOf(OutgoingPart part) {
    return requireNonNull(part.positions());
  }

  private byte[] positionsOf(OutgoingPart part) throws IOException {
    byte[] bytes = held.get(objectOf(part));
    return bytes != null ? bytes : Checked.read(store, objectOf(part));
  }

  private void hold(StoredObject object, byte[] bytes) {
    if (heldBytes + bytes.length <= MOST_HELD_BYTES && held.putIfAbsent(object, bytes) == null) {
      heldBytes += bytes.length;
    }
  }
}
