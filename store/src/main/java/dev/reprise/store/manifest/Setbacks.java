package dev.reprise.store.manifest;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A pipeline's latest restarts and spells of being behind its input, oldest first. */
public record Setbacks(List<Restart> restarts, List<Spell> spells) {
  public static final Setbacks NONE = new Setbacks(List.of(), List.of());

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

  /** The spell that has not ended, if there is one. */
  public @Nullable Spell open() {
    return spells.isEmpty() || spells.getLast().toMillis != 0 ? null : spells.getLast();
  }

  /** Only the last few of each. */
  public Setbacks latest(int count) {
    return new Setbacks(last(count, restarts), last(count, spells));
  }

  Setbacks with(Restart restart) {
    return new Setbacks(plus(restarts, restart), spells).latest(KEPT);
  }

  /** Takes the place of an open spell. */
  Setbacks with(Spell spell) {
    List<Spell> ended = spells.stream().filter(it -> it.toMillis != 0).toList();
    return new Setbacks(restarts, plus(ended, spell)).latest(KEPT);
  }

  /** A reason may quote a record, so it goes when that would. */
  Setbacks without(LongPredicate times) {
    return new Setbacks(
        restarts.stream().filter(it -> !times.test(it.timeMillis)).toList(),
        spells.stream().filter(it -> it.toMillis == 0 || !times.test(it.toMillis)).toList());
  }

  private static <T> List<T> plus(List<T> list, T item) {
    return Stream.concat(list.stream(), Stream.of(item)).toList();
  }

  private static <T> List<T> last(int count, List<T> list) {
    return List.copyOf(list.subList(Math.max(0, list.size() - count), list.size()));
  }
}
