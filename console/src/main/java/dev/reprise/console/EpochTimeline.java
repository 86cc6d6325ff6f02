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
import java.util.stream.Collectors;

/**
 * A stretch of a pipeline's epochs, with the restarts and crashes among them.
 *
 * @param incidents those of the cells that have notes, newest first
 * @param earlier a link to the stretch before, or empty
 */
record EpochTimeline(List<Cell> cells, List<Cell> incidents, String span, String earlier) {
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
      Epoch epoch = all.get(i);
      cells.add(
          cell(pipeline, history, epoch, i > 0 && all.get(i - 1).attempt() != epoch.attempt()));
    }
    long open = history.lastEpoch() + 1;
    List<String> failures = crashes(history, open);
    if (open <= upToEpoch && !failures.isEmpty()) {
      cells.add(new Cell(open, "open", true, false, "not committed", "", "", failures));
    }
    return new EpochTimeline(
        cells,
        cells.reversed().stream().filter(cell -> !cell.notes.isEmpty()).toList(),
        all.isEmpty()
            ? "No epoch has committed."
            : QuantityText.time(all.get(first).startMillis())
                + " to "
                + QuantityText.time(all.getLast().commitMillis()),
        first == 0
            ? ""
            : PageAddress.link("pipeline", "name", pipeline, "to", all.get(first - 1).number()));
  }

  private static Cell cell(String pipeline, History history, Epoch epoch, boolean restarted) {
    List<String> notes = new ArrayList<>(crashes(history, epoch.number()));
    if (restarted) {
      notes.add(
          history.setbacks().restarts().stream()
              .filter(restart -> restart.attempt() == epoch.attempt())
              .map(restart -> ": " + restart.reason())
              .collect(Collectors.joining("", "attempt " + epoch.attempt() + " began here", "")));
    }
    List<Setbacks.Spell> spells =
        history.setbacks().spells().stream().filter(spell -> spell.overlaps(epoch)).toList();
    for (Setbacks.Spell spell : spells) {
      if (history.epoch(epoch.number() + 1).filter(spell::overlaps).isEmpty()
          && spell.toMillis() != 0) {
        notes.add("it had been behind " + QuantityText.behind(spell));
      }
    }
    var missing = new TreeMap<String, List<String>>();
    new TreeMap<>(epoch.gaps())
        .forEach((name, why) -> missing.computeIfAbsent(why, _ -> new ArrayList<>()).add(name));
    missing.forEach(
        (why, names) -> notes.add("no capture of " + String.join(", ", names) + ": " + why));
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

  private static List<String> crashes(History history, long epoch) {
    return history.crashes().stream()
        .filter(crash -> crash.epoch() == epoch)
        .map(EpochTimeline::describe)
        .distinct()
        .toList();
  }

  private static String describe(Crash crash) {
    return "%s[%d] threw %s".formatted(crash.operator(), crash.task(), crash.exception());
  }
}
