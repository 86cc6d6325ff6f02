package dev.reprise.replay.verify;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Logic;
import dev.reprise.replay.bundle.Event;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds where a dropped record would shift the random values of others. Up to release 0.4.0, all
 * the waiting records of one key and time drew from their timer, and no log says how many values
 * each took.
 */
public final class SharedDraws {
  private record Timer(long keyHash, long time) {}

  /** The timers that would have released a record which the code no longer sends. */
  private final Set<Timer> bereft = new HashSet<>();

  /** The events that have drawn a value since timers were last looked at. */
  private final Set<Long> drawers = new HashSet<>();

  /** Whether the player's records wait for their time, though production's log has no seeds. */
  public static boolean arePossible(Player player, LogHeader production) {
    return !production.follows(Rule.RECORD_SEEDS)
        && player.dataflow().stage(player.replay.operator().name()).logic()
            instanceof Logic.Processed<?, ?, ?, ?> it
        && it.outOfOrder() != null;
  }

  /** Says why an operator or task can't be verified from this epoch on. */
  public static String refusal(long epoch, Object operator) {
    return "in epoch %s, this code drops a record of %s that shared its random values with others of its key and time, and the release that recorded them did not note which were whose. Start from a later epoch, or read the input again with `reprise fork --from-epoch`"
        .formatted(epoch, operator);
  }

  public void noteDraw(long event) {
    drawers.add(event);
  }

  /** Notes which of production's records, numbered from {@code first}, are not {@code kept}. */
  public void noteInput(Bytes records, long first, Set<Long> kept) {
    long number = first;
    for (var all = new Records().reset(records.array(), records.from(), records.to());
        all.next(); ) {
      if (!kept.contains(number++)) {
        bereft.add(new Timer(all.keyHash(), all.time()));
      }
    }
  }

  /**
   * Whether one of production's timers, which have just been played, drew without all its records.
   */
  public boolean areShifted(Bytes timers, long first) {
    boolean shifted = false;
    long number = first;
    for (var all = new Records().reset(timers.array(), timers.from(), timers.to());
        all.next();
        number++) {
      shifted |= isShifted(all, number);
    }
    drawers.clear();
    return shifted;
  }

  /** The same for a whole epoch's events, in order, whose records it notes itself. */
  boolean areShifted(List<Pairing.Pair> epoch) {
    boolean shifted = false;
    for (Pairing.Pair pair : epoch) {
      Event event = pair.either().event();
      if (event.kind() == Event.Kind.RECORD && pair.is() == null) {
        noteInput(event.input(), event.number(), Set.of());
      } else if (event.kind() == Event.Kind.TIMER && pair.was() != null) {
        shifted |= isShifted(Event.first(event.input()), event.number());
      }
    }
    drawers.clear();
    return shifted;
  }

  private boolean isShifted(Records timer, long number) {
    return bereft.remove(new Timer(timer.keyHash(), timer.time())) && drawers.contains(number);
  }
}
