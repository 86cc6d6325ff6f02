package dev.reprise.faults.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.faults.ledger.Ledger.Closed;
import dev.reprise.faults.ledger.Ledger.Entry;
import dev.reprise.faults.ledger.Ledger.Link;
import dev.reprise.faults.ledger.Ledger.Move;
import dev.reprise.faults.ledger.Ledger.Total;
import dev.reprise.store.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The checker accepts any merge order, and nothing else. */
class LedgerCheckTest {
  private static final int MOVES = 2_000;

  private final Traffic traffic = new Traffic(7);

  @Test
  void acceptsAnyMergeOrder() {
    assertThat(faults(run(1))).isEmpty();
    assertThat(faults(run(2))).isEmpty();
  }

  @Test
  void findsALostOrRepeatedLineInEachOutput() {
    for (String output : LedgerCheck.OUTPUTS) {
      var lost = run(1);
      lost.get(output).removeLast();
      assertThat(faults(lost)).as(output).isNotEmpty();

      var repeated = run(1);
      repeated.get(output).add(repeated.get(output).getFirst());
      assertThat(faults(repeated)).as(output).anyMatch(fault -> fault.startsWith("duplicated"));
    }
  }

  @Test
  void findsOutputOfARolledBackAttempt() {
    var mixed = run(1);
    List<Object> rerun = run(2).get("entries");
    // Both runs have taken the same moves by the barrier, in another order.
    for (int line = 0; line < MOVES / 2; line++) {
      mixed.get("entries").set(line, rerun.get(line));
    }
    assertThat(faults(mixed)).isNotEmpty().allMatch(fault -> fault.contains("expected Entry"));
  }

  private List<String> faults(Map<String, List<Object>> outputs) {
    List<String> faults = new ArrayList<>();
    var check = new LedgerCheck(traffic, faults::add);
    outputs.forEach((name, lines) -> lines.forEach(line -> check.accept(name, Json.bytes(line))));
    check.finish(MOVES);
    return faults;
  }

  /** The output of two epochs, each in a seeded order. */
  private Map<String, List<Object>> run(long order) {
    List<Move> moves = new ArrayList<>(LongStream.range(0, MOVES).mapToObj(traffic::move).toList());
    Collections.shuffle(moves.subList(0, MOVES / 2), new Random(order));
    Collections.shuffle(moves.subList(MOVES / 2, MOVES), new Random(order));
    List<Object> entries = new ArrayList<>();
    Map<String, Closed> accounts = new HashMap<>();
    Map<Integer, Link> links = new HashMap<>();
    Map<Integer, Total> totals = new HashMap<>();
    for (Move move : moves) {
      Closed old = accounts.getOrDefault(move.account(), new Closed("", 0, 0));
      var now = new Closed(move.account(), old.n() + 1, old.balance() + move.amount());
      accounts.put(move.account(), now);
      Link link = links.getOrDefault(move.branch(), Link.FIRST).next(move.id());
      links.put(move.branch(), link);
      entries.add(
          new Entry(
              move.id(),
              move.account(),
              move.branch(),
              now.n(),
              now.balance(),
              link.k(),
              link.digest()));
      Total total = totals.getOrDefault(move.branch(), new Total(0, 0, 0, 0));
      totals.put(
          move.branch(),
          new Total(
              move.branch(),
              Ledger.WINDOW_MILLIS,
              total.moves() + 1,
              total.amount() + move.amount()));
    }
    return Map.of(
        "entries", entries,
        "closed", new ArrayList<>(accounts.values()),
        "totals", new ArrayList<>(totals.values()));
  }
}
