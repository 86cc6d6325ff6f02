package dev.reprise.engine.values;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares what two runs of one call made. An object that both hold is one that the code keeps, and
 * is passed over. So this needs no budget: it reads no more than the call made.
 */
@SuppressWarnings("ReferenceEquality")
final class TwoMakings {
  private record Pair(@Nullable Object first, @Nullable Object second) {}

  /** Two views can't tell that they show one table, which must not be read for each record. */
  private static final int LONGEST_VIEW = 1000;

  private final IdentityHashMap<Object, Notes.OfPart> noted;
  private final Set<Object> compared = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Pair> waiting = new ArrayDeque<>();

  /** The notes, if any, say how the first making was before a step had it. */
  TwoMakings(@Nullable Notes ofFirst) {
    noted = ofFirst == null ? new IdentityHashMap<>() : ofFirst.byPart();
  }

  boolean differ(@Nullable Object first, @Nullable Object second) {
    add(first, second);
    while (!waiting.isEmpty()) {
      Pair pair = waiting.pop();
      try {
        if (!agree(pair.first, pair.second)) {
          return true;
        }
      } catch (RuntimeException _) {
        // An object that can't be read, or that another thread is changing, shows no difference.
      }
    }
    return false;
  }

  private void add(@Nullable Object first, @Nullable Object second) {
    if (first != second) {
      waiting.push(new Pair(first, second));
    }
  }

  private boolean agree(@Nullable Object first, @Nullable Object second) {
    if (first == null || second == null || first.getClass() != second.getClass()) {
      return false;
    }
    if (first instanceof Notes.Contents contents) {
      return contents.matches(second);
    }
    PartReader reader = PartReaders.of(first);
    if (reader == PartReaders.FIXED) {
      return first.equals(second);
    }
    if (!compared.add(first)) {
      return true;
    }
    if (StockReaders.VIEWS.contains(second.getClass())
        && !noted.containsKey(first)
        && size(second) > LONGEST_VIEW) {
      return size(first) == size(second);
    }
    boolean ordered = hasRepeatableOrder(second);
    Notes.OfPart variables = noted.get(first);
    return agree(
            variables != null ? variables : Notes.ofPart(first, reader::readVariables),
            Notes.ofPart(second, reader::readVariables),
            ordered)
        && agree(
            Notes.ofPart(first, reader::readConstants),
            Notes.ofPart(second, reader::readConstants),
            ordered);
  }

  private boolean agree(Notes.OfPart first, Notes.OfPart second, boolean ordered) {
    if (!Arrays.equals(first.numbers(), second.numbers())
        || first.references().length != second.references().length) {
      return false;
    }
    for (int i = 0; ordered && i < first.references().length; i++) {
      add(first.references()[i], second.references()[i]);
    }
    return true;
  }

  private static int size(Object view) {
    return view instanceof Map<?, ?> map ? map.size() : ((Collection<?>) view).size();
  }

  /** The order of a set or a map may follow from the identity of its keys. */
  private static boolean hasRepeatableOrder(Object part) {
    if (StockReaders.of(part.getClass()) == null) {
      return true;
    }
    Collection<?> keys =
        switch (part) {
          case Set<?> set -> set;
          case Map<?, ?> map -> map.keySet();
          default -> List.of();
        };
    return keys.stream().allMatch(it -> it == null || PartReaders.of(it) == PartReaders.FIXED);
  }
}
