package dev.reprise.connect.sink;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import dev.reprise.api.connect.Sink;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.OutputRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Arranges one output's parts of an epoch so that each key's last row is the one that won the
 * {@link KeyContest}. A winner that a later task's row would replace leaves its part, and comes in
 * an extra one at the end. The result is the same whenever it is worked out.
 */
public final class EpochOrder {
  // The first rounds in which lines come.
  private static final int IN_PLACE = 0;
  private static final int WINNERS = 1;

  /** A task's row for one of several spellings. */
  private record Spelt(
      int writer, int turn, long position, boolean deletes, OutgoingPart part, int line) {
    static final Comparator<Spelt> AS_READ =
        Comparator.comparingLong(Spelt::position).thenComparingInt(Spelt::writer);

    static final Comparator<Spelt> AS_STAGED =
        Comparator.comparingInt(Spelt::writer).thenComparingInt(Spelt::turn);
  }

  private final List<OutgoingPart> parts;
  private final StagedPositions positions;

  /** For each part, and for each round, the lines that move there. */
  private final IdentityHashMap<OutgoingPart, Map<Integer, BitSet>> moved = new IdentityHashMap<>();

  private int rounds;

  private EpochOrder(List<OutgoingPart> parts, StagedPositions positions) {
    this.parts = parts;
    this.positions = positions;
  }

  /**
   * Returns the parts as a sink is to get them. If any key has several writers, they are all {@link
   * OutgoingPart#contested}, and make one share.
   *
   * @param table says which keys of these rows are spellings of one. With neither, no keys are
   */
  public static List<OutgoingPart> settle(
      Store store,
      Executor threads,
      List<OutgoingPart> parts,
      @Nullable Sink table,
      @Nullable OutputRows rows)
      throws IOException {
    var positions = new StagedPositions(store, threads, parts);
    if (!positions.haveSeveralWriters()) {
      return parts;
    }
    Map<Long, Long> spelt =
        table == null || rows == null || rows.key().isEmpty()
            ? Map.of()
            : SpeltKeys.in(positions, store, table, new StagedRows(rows));
    var order = new EpochOrder(parts, positions);
    boolean contested = order.moveWinners(spelt);
    contested |= !spelt.isEmpty() && order.moveSpellings(spelt);
    return contested ? order.inRounds() : parts;
  }

  /** Returns whether any key with one spelling had several writers. */
  private boolean moveWinners(Map<Long, Long> spelt) throws IOException {
    KeyContest contest =
        KeyContest.among(taker ->
            positions.forEach((writer, _, it) -> {
              if (spelt.isEmpty() || !spelt.containsKey(it.key)) {
                taker.row(writer, it.turn, it.key, it.position);
              }
            }));
    if (contest.isContested()) {
      positions.forEach((writer, part, it) -> {
        if (contest.overtakes(writer, it.turn)) {
          lines(part, WINNERS).set(it.line);
        }
      });
    }
    return contest.isContested();
  }

  /**
   * Only the table knows whether one spelling's deletion removes another's row, and that depends on
   * the order of them all. Returns whether any such row had several writers.
   */
  private boolean moveSpellings(Map<Long, Long> spelt) throws IOException {
    Map<Long, List<Spelt>> byRow = new HashMap<>();
    positions.forEach((writer, part, it) -> {
      Long row = spelt.get(it.key);
      if (row != null) {
        byRow
            .computeIfAbsent(row, _ -> new ArrayList<>())
            .add(new Spelt(writer, it.turn, it.position, it.deletes, part, it.line));
      }
    });
    byRow.values().removeIf(all -> all.getFirst().writer == all.getLast().writer);
    byRow.values().forEach(this::moveIntoOrder);
    return !byRow.isEmpty();
  }

  /**
   * A line that would come too early begins another round. The last value never stays in place,
   * where a line that has no position may follow it.
   */
  private void moveIntoOrder(List<Spelt> all) {
    List<Spelt> read = asRead(all);
    Spelt winner = read.reversed().stream().filter(it -> !it.deletes).findFirst().orElse(null);
    int round = IN_PLACE;
    for (int i = 0; winner != null && i < read.size(); i++) {
      Spelt next = read.get(i);
      if ((i > 0 && Spelt.AS_STAGED.compare(next, read.get(i - 1)) < 0)
          || (round == IN_PLACE && next.equals(winner))) {
        round++;
      }
      lines(next.part, round).set(next.line);
    }
  }

  /** Each task's own order holds, so from the end, the tasks' last lines compete. */
  private static List<Spelt> asRead(List<Spelt> all) {
    Map<Integer, List<Spelt>> ofTasks =
        all.stream()
            .sorted(Spelt.AS_STAGED)
            .collect(groupingBy(Spelt::writer, toCollection(ArrayList::new)));
    var tasks =
        new PriorityQueue<List<Spelt>>(
            Comparator.comparing(List::getLast, Spelt.AS_READ.reversed()));
    tasks.addAll(ofTasks.values());
    List<Spelt> backwards = new ArrayList<>();
    for (List<Spelt> task; (task = tasks.poll()) != null; ) {
      backwards.add(task.removeLast());
      if (!task.isEmpty()) {
        tasks.add(task);
      }
    }
    return backwards.reversed();
  }

  private BitSet lines(OutgoingPart part, int round) {
    rounds = Math.max(rounds, round + 1);
    return moved
        .computeIfAbsent(part, _ -> new HashMap<>())
        .computeIfAbsent(round, _ -> new BitSet());
  }

  private List<OutgoingPart> inRounds() {
    for (OutgoingPart part : parts) {
      BitSet staying = lines(part, IN_PLACE);
      staying.set(0, Math.toIntExact(part.records()));
      for (int round = WINNERS; round < rounds; round++) {
        staying.andNot(lines(part, round));
      }
    }
    List<OutgoingPart> settled = new ArrayList<>();
    for (int round : IntStream.range(0, rounds).toArray()) {
      for (List<OutgoingPart> group : OutgoingPart.inGroups(parts)) {
        if (group.stream().anyMatch(it -> !lines(it, round).isEmpty())) {
          group.forEach(it -> settled.add(it.only(ChosenLines.of(round, lines(it, round)))));
        }
      }
    }
    return settled;
  }
}
