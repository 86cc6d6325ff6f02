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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Arranges one output's parts of an epoch so that each key's last row is the one that won the
 * {@link KeyContest}. A winner that a later task's row would replace leaves its part, and comes in
 * an extra one at the end. The result is the same whenever it is worked out.
 */
public final class EpochOrder {
  // The first rounds in which lines come. The later ones have the rows with several spellings.
  private static final int IN_PLACE = 0;
  private static final int WINNERS = 1;

  /** A sink's reader holds all the lines of such a round, and an object or two for each. */
  private static final long ROUND_BYTES = 32 << 20;

  private static final long LINE_OVERHEAD_BYTES = 200;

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

  private final IdentityHashMap<OutgoingPart, BitSet> winners = new IdentityHashMap<>();

  /** For each round of spellings, and each part, the ranks of its lines there. */
  private final List<IdentityHashMap<OutgoingPart, SortedMap<Integer, Integer>>> spellings =
      new ArrayList<>();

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
          winners.computeIfAbsent(part, _ -> new BitSet()).set(it.line);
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
    // Rows that were read at about one time share their parts, so a round needs few of those.
    List<List<Spelt>> rows = new ArrayList<>(byRow.values());
    rows.sort(Comparator.comparing(List::getFirst, Spelt.AS_READ.thenComparing(Spelt.AS_STAGED)));
    long bytes = ROUND_BYTES;
    int rank = 0;
    for (List<Spelt> row : rows) {
      for (Spelt next : asRead(row)) {
        if (bytes >= ROUND_BYTES) {
          spellings.add(new IdentityHashMap<>());
          bytes = 0;
        }
        bytes += next.part.object().length() / next.part.records() + LINE_OVERHEAD_BYTES;
        spellings.getLast().computeIfAbsent(next.part, _ -> new TreeMap<>()).put(next.line, rank++);
      }
    }
    return !byRow.isEmpty();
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

  private List<OutgoingPart> inRounds() {
    List<OutgoingPart> settled = new ArrayList<>();
    addRound(settled, IN_PLACE, this::staying);
    addRound(settled, WINNERS, part -> winners.getOrDefault(part, new BitSet()));
    int round = WINNERS;
    for (var ranks : spellings) {
      round++;
      for (OutgoingPart part : parts) {
        SortedMap<Integer, Integer> own = ranks.get(part);
        if (own != null) {
          settled.add(part.only(ChosenLines.ranked(round, own)));
        }
      }
    }
    return settled;
  }

  private BitSet staying(OutgoingPart part) {
    var lines = new BitSet();
    lines.set(0, Math.toIntExact(part.records()));
    lines.andNot(winners.getOrDefault(part, new BitSet()));
    for (var ranks : spellings) {
      ranks.getOrDefault(part, new TreeMap<>()).keySet().forEach(lines::clear);
    }
    return lines;
  }

  private void addRound(
      List<OutgoingPart> settled, int round, Function<OutgoingPart, BitSet> lines) {
    for (List<OutgoingPart> group : OutgoingPart.inGroups(parts)) {
      if (group.stream().anyMatch(it -> !lines.apply(it).isEmpty())) {
        group.forEach(it -> settled.add(it.only(ChosenLines.of(round, lines.apply(it)))));
      }
    }
  }
}
