package dev.reprise.runtime.planning;

import dev.reprise.runtime.planning.ScriptOutline.Block;
import dev.reprise.runtime.planning.ScriptOutline.Feed;
import dev.reprise.runtime.planning.ScriptOutline.Use;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each query of a script keeps its own state and positions. A name does not show that,
 * since namesakes are numbered in the script's order, and equal steps are run once.
 *
 * @param meanings what each operator's state means, in either version
 * @param kept the operators and inputs that their user has vouched for
 * @param ended the inputs that have been read to their end
 */
record ScriptWiring(
    ScriptOutline was,
    ScriptOutline is,
    Map<String, Set<String>> meanings,
    Set<String> kept,
    Set<String> ended) {

  /** Why the new version can't carry on from the old one, or null if it can. */
  @Nullable String refusal() {
    for (Block old : was.stages()) {
      for (Block other : is.stages()) {
        if (!old.name().equals(other.name()) && handsOver(old, other)) {
          return confusion(old, other);
        }
      }
    }
    for (Block old : was.stages()) {
      for (Block other : Stream.concat(is.stages().stream(), was.stages().stream()).toList()) {
        if (!old.name().equals(other.name()) && mayBeMistaken(old, other)) {
          return confusion(old, other);
        }
      }
    }
    return is.stages().stream()
        .map(this::missingRows)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Whether a query that used the first may now use the second, without having asked for that. */
  private boolean handsOver(Block old, Block other) {
    boolean added = was.stage(other.name()) == null;
    // It is named for one query, so whoever drops it may not know of the others.
    boolean shared = serveSeveral(was.uses(old)) || serveSeveral(is.uses(other));
    if (!(carriesOn(old) || carriesOn(other) || shared)
        || kept.contains(old.name())
        || kept.contains(other.name())
        || !(areAlike(old, other)
            || (added && !old.isInput() && old.work().equals(other.work())))) {
      return false;
    }
    Set<Use> remaining = is.uses(old);
    Set<Use> had = was.uses(other);
    List<Use> gained = is.uses(other).stream().filter(it -> !had.contains(it)).toList();
    return was.uses(old).stream()
        .filter(it -> !remaining.contains(it))
        .anyMatch(lost ->
            gained.contains(lost)
                || (added
                    && reach(gained, lost.consumer())
                    && (areAlike(old, other) || !reach(remaining, lost.consumer()))));
  }

  private static boolean serveSeveral(Set<Use> uses) {
    return uses.stream().map(Use::consumer).distinct().count() > 1;
  }

  private static boolean reach(Collection<Use> uses, String consumer) {
    return uses.stream().anyMatch(it -> it.consumer().equals(consumer));
  }

  /** Other rows may be an edit of its own query, but only if its namesakes are as they were. */
  private boolean mayBeMistaken(Block old, Block other) {
    return carriesOn(old)
        && old.stem().equals(other.stem())
        && areAlike(old, other)
        && getsOtherRows(old.name())
        && getsOtherRows(other.name());
  }

  private boolean carriesOn(Block block) {
    return was.stage(block.name()) != null
        && is.stage(block.name()) != null
        && !kept.contains(block.name());
  }

  /** Whether no other check would stop the one from taking the other's snapshot. */
  private boolean areAlike(Block one, Block other) {
    return one.isInput()
        ? other.isInput() && one.stem().equals(other.stem())
        : !Collections.disjoint(
            meanings.getOrDefault(one.name(), Set.of()),
            meanings.getOrDefault(other.name(), Set.of()));
  }

  private boolean getsOtherRows(String name) {
    Block old = was.stage(name);
    Block now = is.stage(name);
    return old == null
        || now == null
        || !old.sides().equals(now.sides())
        || !old.constants().equals(now.constants())
        || now.feeds().anyMatch(it -> getsOtherRows(it.source()));
  }

  private String confusion(Block old, Block other) {
    String leaving = is.stage(other.name()) == null ? other.name() : old.name();
    Block staying = carriesOn(old) ? old : other;
    return ("a query seems to have moved between %s and %s, and would not keep its %s. Namesakes"
            + " are numbered in the script's order, and equal steps are run once.\n"
            + "Put a new INSERT after the old ones, and edit one at a time. %s To go on all the"
            + " same, add --keep-state %s")
        .formatted(
            old,
            other,
            old.isInput() ? "position" : "state",
            old.isInput()
                ? "A table that is declared under another name is an input of its own."
                : "A query keeps %s with SELECT /*+ NAME('%s') */."
                    .formatted(leaving, leaving.replaceFirst("-[a-z]+$", "")),
            staying.name());
  }

  /**
   * A join, an EXCEPT or an INTERSECT needs all rows of a table that has ended, and a lookup those
   * of any table.
   */
  private @Nullable String missingRows(Block join) {
    Block old = was.stage(join.name());
    if (kept.contains(join.name())) {
      return null;
    }
    List<List<Feed>> sides = is.comparedBy(join);
    for (int i = 0; i < sides.size(); i++) {
      List<Feed> side = sides.get(i);
      boolean whole = i == 1 && join.work().equals("lookup");
      if ((old == null
              || !was.comparedBy(old).contains(side)
              || side.stream().anyMatch(it -> getsOtherRows(it.source())))
          && side.stream().allMatch(it -> isSpent(it, whole))) {
        return ("%1$s needs rows that %2$s has already given, and will not give again. Have it read"
                + " them anew, from a table with another name, as in CREATE TABLE again LIKE"
                + " the_table, or from VALUES that are written in another order. To go on"
                + " without them, add --keep-state %3$s")
            .formatted(join, side.getFirst().source(), join.name());
      }
    }
    return null;
  }

  private boolean isSpent(Feed feed, boolean onceBegun) {
    Block source = is.stage(feed.source());
    if (source != null && source.isInput()) {
      return (onceBegun || !source.constants().isEmpty())
          ? was.stage(source.name()) != null
          : ended.contains(source.name());
    }
    return source != null && source.feeds().allMatch(it -> isSpent(it, onceBegun));
  }
}
