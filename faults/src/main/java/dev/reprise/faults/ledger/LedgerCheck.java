package dev.reprise.faults.ledger;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.reprise.faults.ledger.Ledger.Balance;
import dev.reprise.faults.ledger.Ledger.Closed;
import dev.reprise.faults.ledger.Ledger.Entry;
import dev.reprise.faults.ledger.Ledger.Link;
import dev.reprise.faults.ledger.Ledger.Move;
import dev.reprise.faults.ledger.Ledger.Total;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Recomputes the ledger's output from its input, a published file at a time. */
public final class LedgerCheck {
  public static final List<String> OUTPUTS = List.of("entries", "closed", "totals");

  private static final Balance EMPTY = new Balance(0, 0);
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  private final Traffic traffic;
  private final Consumer<String> wrong;
  private final BitSet entered = new BitSet();
  private final Map<String, Balance> accounts = new HashMap<>();
  private final Map<Integer, Link> branches = new HashMap<>();
  private final Set<Closed> closed = new HashSet<>();
  private final Set<Total> totals = new HashSet<>();

  /** Each fault in the output is described to {@code wrong}. */
  public LedgerCheck(Traffic traffic, Consumer<String> wrong) {
    this.traffic = traffic;
    this.wrong = wrong;
  }

  /** Takes one file. A task's files must come in the order of their epochs and parts. */
  public void accept(String output, byte[] lines) {
    try {
      switch (output) {
        case "entries" -> each(lines, Entry.class, this::enter);
        case "closed" -> each(lines, Closed.class, line -> once(closed, line));
        case "totals" -> each(lines, Total.class, line -> once(totals, line));
        default -> wrong.accept("the ledger has no output called " + output);
      }
    } catch (IOException e) {
      wrong.accept("a file of " + output + " cannot be read: " + e.getMessage());
    }
  }

  /** Checks that the files so far are exactly the output for the first {@code moves} moves. */
  public void finish(long moves) {
    if (entered.nextClearBit(0) != moves || entered.length() != moves) {
      wrong.accept(
          "%d moves went in, and %d entries came out; the first id without one is %d"
              .formatted(moves, entered.cardinality(), entered.nextClearBit(0)));
    }
    Map<String, Closed> dueClosed = new HashMap<>();
    Map<Total, Total> dueTotals = new HashMap<>();
    for (long id = 0; id < moves; id++) {
      Move move = traffic.move(id);
      dueClosed.merge(
          move.account(),
          new Closed(move.account(), 1, move.amount()),
          (a, b) -> new Closed(a.account(), a.n() + 1, a.balance() + b.balance()));
      long end = (move.ts() / Ledger.WINDOW_MILLIS + 1) * Ledger.WINDOW_MILLIS;
      dueTotals.merge(
          new Total(move.branch(), end, 0, 0),
          new Total(move.branch(), end, 1, move.amount()),
          (a, b) -> new Total(a.branch(), a.end(), a.moves() + 1, a.amount() + b.amount()));
    }
    compare(dueClosed.values(), closed);
    compare(dueTotals.values(), totals);
  }

  private void enter(Entry entry) {
    if (entry.id() < 0 || entry.id() > Integer.MAX_VALUE) {
      wrong.accept("no such move: " + entry);
      return;
    }
    if (entered.get((int) entry.id())) {
      wrong.accept("duplicated: " + entry);
      return;
    }
    entered.set((int) entry.id());
    Move move = traffic.move(entry.id());
    Balance old = accounts.getOrDefault(move.account(), EMPTY);
    Link link = branches.getOrDefault(move.branch(), Link.FIRST).next(move.id());
    var due =
        new Entry(
            move.id(),
            move.account(),
            move.branch(),
            old.n() + 1,
            old.balance() + move.amount(),
            link.k(),
            link.digest());
    if (!entry.equals(due)) {
      wrong.accept("after the earlier output, expected " + due + " but got " + entry);
    }
    // Going on from what was published keeps one fault from condemning every later line.
    accounts.put(move.account(), new Balance(entry.n(), entry.balance()));
    branches.put(move.branch(), new Link(entry.k(), entry.digest()));
  }

  private <T> void once(Set<T> seen, T line) {
    if (!seen.add(line)) {
      wrong.accept("duplicated: " + line);
    }
  }

  private <T> void compare(Collection<T> due, Set<T> got) {
    Set<T> extra = new HashSet<>(got);
    for (T line : due) {
      if (!extra.remove(line)) {
        wrong.accept("lost: " + line);
      }
    }
    extra.forEach(line -> wrong.accept("not due: " + line));
  }

  private static <T> void each(byte[] lines, Class<T> type, Consumer<T> action) throws IOException {
    try (MappingIterator<T> values = JSON.readerFor(type).readValues(lines)) {
      while (values.hasNextValue()) {
        action.accept(values.nextValue());
      }
    }
  }
}
