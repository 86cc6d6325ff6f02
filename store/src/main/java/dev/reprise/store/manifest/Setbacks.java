package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline's latest restarts and spells of being behind its input, oldest first.
 *
 * @param failures how many of all its restarts were not planned
 * @param planned whether the next is
 * @param startedMillis when it was submitted or last resumed; 0 if release 0.4.0 summarised that
 * @param lag as a leader last noted it
 */
public record Setbacks(
    List<Restart> restarts,
    List<Spell> spells,
    long failures,
    boolean planned,
    long startedMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Lag lag) {
  public static final Setbacks NONE = new Setbacks(List.of(), List.of(), 0, false, 0, null);

  private static final int KEPT = 32;

  /** {@code reason} is why the attempt before it ended. */
  public record Restart(long attempt, long timeMillis, String reason) {}

  /**
   * A time for which the pipeline had a backlog.
   *
   * @param toMillis 0 while it lasts
   * @param worstMillis the most input that waited, in event time, or 0 if that is not known
   */
  public record Spell(long fromMillis, long toMillis, long worstMillis) {
    public boolean overlaps(Epoch epoch) {
      return epoch.overlaps(fromMillis, toMillis == 0 ? Long.MAX_VALUE : toMillis);
    }
  }

  /**
   * What a leader has learnt of how far the pipeline is behind, which its successor could not find
   * out while a backlog lasts. All but {@code usualMillis} are 0 between spells.
   *
   * @param usualMillis how far each operator's watermark trails the clock while it keeps up
   * @param keptUpMillis when it last kept up, or 0 if that is not known
   * @param waitedMillis how long the input that it was handling had waited, or 0 likewise
   * @param worstMillis the most that that has been in this spell
   */
  public record Lag(
      Map<String, Long> usualMillis, long keptUpMillis, long waitedMillis, long worstMillis) {}

  /** The spell that has not ended, if there is one. */
  public @Nullable Spell open() {
    return spells.isEmpty() || spells.getLast().toMillis != 0 ? null : spells.getLast();
  }

  /** Only the last few of each. */
  public Setbacks latest(int count) {
    return listing(last(count, restarts), last(count, spells));
  }

  public Setbacks withoutRecords() {
    return listing(
        restarts.stream()
            .map(it -> new Restart(it.attempt, it.timeMillis, QuotedRecords.cutFrom(it.reason)))
            .toList(),
        spells);
  }

  /** After the start of an attempt, which is no restart if it is the first. */
  Setbacks started(@Nullable Restart restart) {
    return restart == null
        ? new Setbacks(restarts, spells, failures, false, startedMillis, lag)
        : new Setbacks(
                plus(restarts, restart),
                spells,
                failures + (planned ? 0 : 1),
                false,
                startedMillis,
                lag)
            .latest(KEPT);
  }

  /** After an entry that may say why the newest attempt ends. */
  Setbacks noting(Entry entry, boolean isFirst, long nowMillis) {
    boolean intended =
        switch (entry) {
          case Entry.Submitted _,
              Entry.Upgraded _,
              Entry.Resumed _,
              Entry.Restored _,
              Entry.RestartPlanned _ ->
              true;
          case Entry.Crashed _, Entry.TakenOver _ -> false;
          default -> planned;
        };
    return new Setbacks(
        restarts,
        spells,
        failures,
        intended,
        isFirst || entry instanceof Entry.Resumed ? nowMillis : startedMillis,
        lag);
  }

  private Setbacks listing(List<Restart> someRestarts, List<Spell> someSpells) {
    return new Setbacks(someRestarts, someSpells, failures, planned, startedMillis, lag);
  }

  /** Takes the place of an open spell. */
  Setbacks with(Spell spell) {
    List<Spell> ended = spells.stream().filter(it -> it.toMillis != 0).toList();
    return listing(restarts, plus(ended, spell)).latest(KEPT);
  }

  Setbacks with(Lag noted) {
    return new Setbacks(restarts, spells, failures, planned, startedMillis, noted);
  }

  /** A reason may quote a record, so it goes when that would. */
  Setbacks without(LongPredicate times) {
    return listing(
        restarts.stream().filter(it -> !times.test(it.timeMillis)).toList(),
        spells.stream().filter(it -> it.toMillis == 0 || !times.test(it.toMillis)).toList());
  }

  /** Less the restart whose reason says how that attempt ended. */
  Setbacks withoutRestartAfter(long attempt) {
    Restart next = restarts.stream().filter(it -> it.attempt > attempt).findFirst().orElse(null);
    return listing(restarts.stream().filter(it -> !it.equals(next)).toList(), spells);
  }

  private static <T> List<T> plus(List<T> list, T item) {
    return Stream.concat(list.stream(), Stream.of(item)).toList();
  }

  private static <T> List<T> last(int count, List<T> list) {
    return List.copyOf(list.subList(Math.max(0, list.size() - count), list.size()));
  }
}
