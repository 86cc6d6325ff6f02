package dev.reprise.faults.inject;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Deals faults in a seeded order, so that each comes up once before any comes up again. */
public final class Deck {
  private final List<Fault> faults;
  private final List<Fault> left = new ArrayList<>();
  private final Random random;

  /** A deck of the faults in whose names the regular expression {@code only} is found. */
  public Deck(long seed, String only) {
    random = new Random(seed);
    faults =
        Stream.of(
                NodeFaults.all(),
                SickFaults.all(),
                NetworkFaults.all(),
                StoreFaults.all(),
                LateLogFaults.all(),
                StepFaults.all(),
                Operations.all(),
                MoveFaults.all(),
                SwapFaults.all())
            .flatMap(List::stream)
            .filter(fault -> Pattern.compile(only).matcher(fault.name()).find())
            .toList();
  }

  /** Deals faults for a round that has {@code means}. Others stay for later rounds. */
  public List<Fault> deal(int count, Set<Fault.Need> means) {
    Predicate<Fault> applies = fault -> means.containsAll(fault.needs());
    List<Fault> hand = new ArrayList<>();
    while (hand.size() < count && faults.stream().anyMatch(applies)) {
      Optional<Fault> next = left.stream().filter(applies).findFirst();
      if (next.isPresent()) {
        left.remove(next.get());
        hand.add(next.get());
      } else {
        List<Fault> fresh = new ArrayList<>(faults.stream().filter(applies).toList());
        Collections.shuffle(fresh, random);
        left.addAll(fresh);
      }
    }
    return hand;
  }
}
