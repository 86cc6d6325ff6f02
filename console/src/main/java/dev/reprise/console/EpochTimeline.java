package dev.reprise.console;

import dev.reprise.replay.bundle.Plurals;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Setbacks;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * A stretch of a pipeline's epochs, with the restarts and crashes among them.
 *
 * @param incidents those of the cells that have notes, newest first
 * @param earlier a link to the stretch before, or empty; likewise {@code later}
 * @param earlierTrouble a link to the last restart or gap before this stretch, or empty
 */
record EpochTimeline(
    List<Cell> cells,
    List<Cell> incidents,
    String span,
    String earlier,
    String later,
    String earlierTrouble) {
  private static final int EPOCHS = 240;

  /** {@code look} is listed, partial, gap, pending, expired, or open for an uncommitted epoch. */
  record Cell(
      long epoch,
      String look,
      boolean restarted,
      boolean behind,
      String time,
      String sizes,
      String search,
      List<String> notes) {}

  static EpochTimeline of(String pipeline, History history, long upToEpoch) {
    List<Epoch> all = history.epochs().stream().filter(it -> it.number() <= upToEpoch).toList();
    int first = Math.max(0, all.size() - EPOCHS);
    List<Cell> cells = new ArrayList<>();
    for (int i = first; i < all.size(); i++) {
      cells.add(cell(pipeline, history, all, i));
    }
    long open = history.lastEpoch() + 1;
    List<String> failures = new ArrayList<>(crashes(history, open));
    failures.addAll(restarts(history, all.isEmpty() ? 0 : all.getLast().attempt(), Long.MAX_VALUE));
    if (open <= upToEpoch && !failures.isEmpty()) {
      cells.add(new Cell(open, "open", true, false, "not committed", "", "", failures));
    }
    return new EpochTimeline(
        cells,
        cells.reversed().stream().filter(cell -> !cell.notes.isEmpty()).toList(),
        all.isEmpty()
            ? absence(Math.min(upToEpoch, history.lastEpoch()))
            : QuantityText.time(all.get(first).startMillis())
                + " to "
                + QuantityText.time(all.getLast().commitMillis()),
        first == 0 ? "" : upTo(pipeline, all.get(first - 1).number()),
        upToEpoch >= history.lastEpoch()
            ? ""
            : upToEpoch + EPOCHS >= history.lastEpoch()
                ? PageAddress.link("pipeline", "name", pipeline)
                : upTo(pipeline, upToEpoch + EPOCHS),
        lastTroubleIn(pipeline, all.subList(0, first)));
  }

  private static String upTo(String pipeline, long epoch) {
    return PageAddress.link("pipeline", "name", pipeline, "to", epoch);
  }

  private static String absence(long committed) {
    return committed == 0
        ? "No epoch has committed."
        : committed == 1 ? "Epoch 1 has expired." : "Epochs 1 to " + committed + " have expired.";
  }

  private static String lastTroubleIn(String pipeline, List<Epoch> epochs) {
    for (int i = epochs.size() - 1; i >= 0; i--) {
      Epoch epoch = epochs.get(i);
      if (!epoch.gaps().isEmpty() || (i > 0 && epochs.get(i - 1).attempt() != epoch.attempt())) {
        return upTo(pipeline, epoch.number());
      }
    }
    return "";
  }

  private static Cell cell(String pipeline, History history, List<Epoch> all, int index) {
    Epoch epoch = all.get(index);
    long attemptBefore = index == 0 ? 0 : all.get(index - 1).attempt();
    List<String> restarts = restarts(history, attemptBefore, epoch.attempt());
    boolean restarted = !restarts.isEmpty() || (index > 0 && attemptBefore != epoch.attempt());
    List<String> notes = new ArrayList<>(crashes(history, epoch.number()));
    notes.addAll(restarts);
    if (restarted && restarts.isEmpty()) {
      notes.add("attempt " + epoch.attempt() + " began here");
    }
    List<Setbacks.Spell> spells =
        history.setbacks().spells().stream().filter(spell -> spell.overlaps(epoch)).toList();
    for (Setbacks.Spell spell : spells) {
      if (history.epoch(epoch.number() + 1).filter(spell::overlaps).isEmpty()
          && spell.toMillis() != 0) {
        notes.add("it had been behind " + QuantityText.behind(spell));
      }
    }
    notes.addAll(gaps(all, index));
    boolean partial = epoch.status() == Epoch.Status.LISTED && !epoch.gaps().isEmpty();
    return new Cell(
        epoch.number(),
        partial ? "partial" : QuantityText.lowerCase(epoch.status()),
        restarted,
        !spells.isEmpty(),
        QuantityText.time(epoch.commitMillis()),
        Plurals.of(epoch.sizes().events(), "event")
            + ", "
            + Plurals.ofBytes(epoch.sizes().logBytes()),
        PageAddress.link(
            "find", "name", pipeline, "at", Instant.ofEpochMilli(epoch.commitMillis())),
        notes);
  }

  /** Those of the attempts after one and up to another, whether or not they committed. */
  private static List<String> restarts(History history, long after, long upTo) {
    return history.setbacks().restarts().stream()
        .filter(it -> after < it.attempt() && it.attempt() <= upTo)
        .map(it ->
            "attempt %s began at %s: %s"
                .formatted(it.attempt(), QuantityText.time(it.timeMillis()), it.reason()))
        .toList();
  }

  /** Of a run of epochs that lack the same captures for the same reasons, the last tells of all. */
  private static List<String> gaps(List<Epoch> all, int index) {
    Epoch epoch = all.get(index);
    if (index + 1 < all.size() && continues(epoch, all.get(index + 1))) {
      return List.of();
    }
    int first = index;
    while (first > 0 && continues(all.get(first - 1), all.get(first))) {
      first--;
    }
    String since = first == index ? "" : " since epoch " + all.get(first).number();
    var missing = new TreeMap<String, List<String>>();
    new TreeMap<>(epoch.gaps())
        .forEach((name, why) -> missing.computeIfAbsent(why, _ -> new ArrayList<>()).add(name));
    return missing.entrySet().stream()
        .map(it -> "no capture of " + String.join(", ", it.getValue()) + since + ": " + it.getKey())
        .toList();
  }

  private static boolean continues(Epoch earlier, Epoch later) {
    return later.number() == earlier.number() + 1 && later.gaps().equals(earlier.gaps());
  }

  private static List<String> crashes(History history, long epoch) {
    return history.crashes().stream()
        .filter(crash -> crash.epoch() == epoch)
        .map(EpochTimeline::describe)
        .distinct()
        .toList();
  }

  private static String describe(Crash crash) {
    return "%s[%d] threw %s"
        .formatted(
            crash.operator(), crash.task(), crash.exception().lines().findFirst().orElse(""));
  }
}
