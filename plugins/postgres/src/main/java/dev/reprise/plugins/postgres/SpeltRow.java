package dev.reprise.plugins.postgres;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which spellings of its key have written one row of a table. A deletion never removes what another
 * spelling wrote over it.
 */
final class SpeltRow {
  /**
   * A key as the pipeline gives it, and as the table would store it for a new row.
   *
   * @see KeyForms#spelling
   */
  record Spelling(String given, String stored) {}

  /** The spellings that the table had, or may have been given by a loader. */
  private final Set<String> possible = new HashSet<>();

  private final Set<String> overwritten = new LinkedHashSet<>();
  private @Nullable String held;
  private @Nullable Spelling last;

  /**
   * @param held how the table spells the row's key, or null if it has no such row
   * @param note as {@link #note} gave it. With none, the row was written as the table spells it
   */
  SpeltRow(@Nullable String held, List<String> note) {
    this.held = held;
    if (held != null) {
      possible.add(held);
      last = note.isEmpty() ? new Spelling(held, held) : new Spelling(note.get(0), note.get(1));
      note.stream().skip(2).forEach(overwritten::add);
    }
  }

  void write(Spelling by) {
    if (last == null) {
      held = by.stored;
    } else {
      overwritten.add(last.given);
    }
    overwritten.remove(by.given);
    possible.add(by.stored);
    last = by;
  }

  /** Returns whether it takes effect. If not, the row gives that spelling up for its writer's. */
  boolean delete(Spelling by) {
    if (last != null && hasOverwritten(by)) {
      held = by.stored.equals(held) ? last.stored : held;
      return false;
    }
    held = null;
    last = null;
    overwritten.clear();
    return true;
  }

  boolean hasOverwritten(Spelling by) {
    return overwritten.contains(by.given);
  }

  /** How the table should spell the key, or null if it is sure to. */
  @Nullable String respelt() {
    return held == null || possible.equals(Set.of(held)) ? null : held;
  }

  /** What the table itself will not show. It is empty if that is nothing. */
  List<String> note() {
    if (last == null
        || (overwritten.isEmpty()
            && last.given.equals(held)
            && last.stored.equals(held)
            && respelt() == null)) {
      return List.of();
    }
    List<String> note = new ArrayList<>(List.of(last.given, last.stored));
    note.addAll(overwritten);
    return note;
  }
}
