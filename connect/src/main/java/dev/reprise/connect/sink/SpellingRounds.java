package dev.reprise.connect.sink;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Puts the lines of rows that several tasks wrote in several spellings in the order of reading.
 * Only the table knows whether one spelling's deletion removes another's row, and that depends on
 * the order of them all. It takes some rows at a time, and their number does not change the result.
 */
final class SpellingRounds {
  /** A sink's reader holds all the lines of a round, and an object or two for each. */
  private static final long ROUND_BYTES = 32 << 20;

  private static final long LINE_OVERHEAD_BYTES = 200;

  /** What a row of a few lines takes while it is put in order. */
  private static final int BYTES_A_ROW = 400;

  /** A task's line for one of a row's spellings, which has about so many {@code bytes}. */
  record Line(int row, int writer, int turn, long position, int part, int line, long bytes) {
    static final Comparator<Line> AS_READ =
        Comparator.comparingLong(Line::position).thenComparingInt(Line::writer);

    static final Comparator<Line> AS_STAGED =
        Comparator.comparingInt(Line::writer).thenComparingInt(Line::turn);
  }

  /** Gives them task by task, alike at each call. */
  interface Lines {
    void giveTo(Consumer<Line> taker) throws IOException;
  }

  private final int firstRound;
  private final List<Map<Integer, ChosenLines>> rounds = new ArrayList<>();

  /** For each part, the ranks of its lines in the round that is being filled. */
  private final Map<Integer, SortedMap<Integer, Integer>> open = new HashMap<>();

  private long openBytes;
  private int rank;

  private SpellingRounds(int firstRound) {
    this.firstRound = firstRound;
  }

  /** Returns each round's lines by their part. */
  static List<Map<Integer, ChosenLines>> of(Lines lines, int rows, int firstRound)
      throws IOException {
    return of(lines, rows, firstRound, Runtime.getRuntime().maxMemory() / 8 / BYTES_A_ROW);
  }

  static List<Map<Integer, ChosenLines>> of(Lines lines, int rows, int firstRound, long rowsAtOnce)
      throws IOException {
    // Rows that were read at about one time share their parts, so a round needs few of those.
    long[] starts = new long[rows];
    var seen = new BitSet();
    lines.giveTo(it -> {
      starts[it.row] = seen.get(it.row) ? starts[it.row] : it.position;
      seen.set(it.row);
    });
    long[] sorted = starts.clone();
    Arrays.sort(sorted);
    var order = new SpellingRounds(firstRound);
    for (int next = 0; next < rows; ) {
      long from = sorted[next];
      long to = sorted[(int) Math.min(next + rowsAtOnce, rows) - 1];
      Map<Integer, List<Line>> byRow = new HashMap<>();
      lines.giveTo(it -> {
        if (starts[it.row] >= from && starts[it.row] <= to) {
          byRow.computeIfAbsent(it.row, _ -> new ArrayList<>(2)).add(it);
        }
      });
      byRow.values().stream()
          .filter(all -> all.getFirst().writer != all.getLast().writer)
          .sorted(Comparator.comparing(List::getFirst, Line.AS_READ.thenComparing(Line.AS_STAGED)))
          .forEachOrdered(row -> asRead(row).forEach(order::add));
      while (next < rows && sorted[next] <= to) {
        next++;
      }
    }
    order.endRound();
    return order.rounds;
  }

  /** Each task's own order holds, so from the end, the tasks' last lines compete. */
  private static List<Line> asRead(List<Line> all) {
    Map<Integer, List<Line>> ofTasks =
        all.stream()
            .sorted(Line.AS_STAGED)
            .collect(groupingBy(Line::writer, toCollection(ArrayList::new)));
    var tasks =
        new PriorityQueue<List<Line>>(Comparator.comparing(List::getLast, Line.AS_READ.reversed()));
    tasks.addAll(ofTasks.values());
    List<Line> backwards = new ArrayList<>();
    for (List<Line> task; (task = tasks.poll()) != null; ) {
      backwards.add(task.removeLast());
      if (!task.isEmpty()) {
        tasks.add(task);
      }
    }
    return backwards.reversed();
  }

  private void add(Line next) {
    if (openBytes >= ROUND_BYTES) {
      endRound();
    }
    openBytes += next.bytes + LINE_OVERHEAD_BYTES;
    open.computeIfAbsent(next.part, _ -> new TreeMap<>()).put(next.line, rank++);
  }

  private void endRound() {
    if (!open.isEmpty()) {
      Map<Integer, ChosenLines> round = new TreeMap<>();
      open.forEach(
          (part, ranks) -> round.put(part, ChosenLines.ranked(firstRound + rounds.size(), ranks)));
      rounds.add(round);
      open.clear();
      openBytes = 0;
    }
  }
}
