package dev.reprise.connect.sink;

import dev.reprise.api.connect.Sink;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.OutputRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private final List<OutgoingPart> parts;
  private final StagedPositions positions;

  private final IdentityHashMap<OutgoingPart, BitSet> winners = new IdentityHashMap<>();

  /** For each round of spellings, its lines by the index of their part. */
  private List<Map<Integer, ChosenLines>> spellings = List.of();

  private final IdentityHashMap<OutgoingPart, Integer> indexes = new IdentityHashMap<>();

  private EpochOrder(List<OutgoingPart> parts, StagedPositions positions) {
    this.parts = parts;
    this.positions = positions;
    for (int i = 0; i < parts.size(); i++) {
      indexes.put(parts.get(i), i);
    }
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
    SpeltRows spelt =
        table == null || rows == null || rows.key().isEmpty()
            ? SpeltRows.NONE
            : SpeltKeys.in(positions, store, table, new StagedRows(rows));
    var order = new EpochOrder(parts, positions);
    boolean contested = order.moveWinners(spelt);
    contested |= spelt.count > 0 && order.moveSpellings(spelt);
    return contested ? order.inRounds() : parts;
  }

  /** Returns whether any key with one spelling had several writers. */
  private boolean moveWinners(SpeltRows spelt) throws IOException {
    KeyContest contest =
        KeyContest.among(taker ->
            positions.forEach((writer, _, it) -> {
              if (spelt.rowOf(it.key) < 0) {
                taker.row(writer, it.turn, it.key, it.position, it.timer);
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

  /** Returns whether any row with several spellings had several writers. */
  private boolean moveSpellings(SpeltRows spelt) throws IOException {
    SpellingRounds.Lines lines =
        taker ->
            positions.forEach((writer, part, it) -> {
              int row = spelt.rowOf(it.key);
              if (row >= 0) {
                long bytes = part.object().length() / part.records();
                taker.accept(
                    new SpellingRounds.Line(
                        row, writer, it.turn, it.position, indexOf(part), it.line, bytes));
              }
            });
    spellings = SpellingRounds.of(lines, spelt.count, WINNERS + 1);
    return !spellings.isEmpty();
  }

  private int indexOf(OutgoingPart part) {
    return Objects.requireNonNull(indexes.get(part));
  }

  private List<OutgoingPart> inRounds() {
    List<OutgoingPart> settled = new ArrayList<>();
    addRound(settled, IN_PLACE, this::staying);
    addRound(settled, WINNERS, part -> winners.getOrDefault(part, new BitSet()));
    for (var round : spellings) {
      round.forEach((part, lines) -> settled.add(parts.get(part).only(lines)));
    }
    return settled;
  }

  private BitSet staying(OutgoingPart part) {
    var lines = new BitSet();
    lines.set(0, Math.toIntExact(part.records()));
    lines.andNot(winners.getOrDefault(part, new BitSet()));
    for (var round : spellings) {
      ChosenLines moved = round.get(indexOf(part));
      if (moved != null) {
        lines.andNot(moved.toBits());
      }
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
