package dev.reprise.engine.values;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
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

  /** Objects are remembered, so that a cycle ends, only after this many. Remembering is slow. */
  private static final int FEW_OBJECTS = 256;

  private final PartReaders readers;
  private final @Nullable Notes ofFirst;
  private final Set<Object> compared = Collections.newSetFromMap(new IdentityHashMap<>(0));
  private int count;
  private final Deque<Pair> waiting = new ArrayDeque<>();

  /** The notes, if any, say how the first making was before a step had it. */
  TwoMakings(PartReaders readers, @Nullable Notes ofFirst) {
    this.readers = readers;
    this.ofFirst = ofFirst;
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
    if (first != second && !(first instanceof String text && text.equals(second))) {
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
    PartReader reader = readers.of(first);
    if (reader == PartReaders.FIXED) {
      return first.equals(second);
    }
    if (++count > FEW_OBJECTS && !compared.add(first)) {
      return true;
    }
    if (ofFirst == null
        && StockReaders.VIEWS.contains(second.getClass())
        && size(second) > LONGEST_VIEW) {
      return size(first) == size(second);
    }
    Notes was =
        ofFirst == null ? Notes.ofObject(readers, first, reader) : ofFirst.asItWas(first, reader);
    Notes is = Notes.ofObject(readers, second, reader);
    if (!was.isShapedLike(is)) {
      return false;
    }
    if (hasRepeatableOrder(second)) {
      was.pairReferences(is, this::add);
    }
    return true;
  }

  private static int size(Object view) {
    return view instanceof Map<?, ?> map ? map.size() : ((Collection<?>) view).size();
  }

  /** The order of a set or a map may follow from the identity of its keys. */
  private boolean hasRepeatableOrder(Object part) {
    if (!(part instanceof Set || part instanceof Map) || StockReaders.of(part.getClass()) == null) {
      return true;
    }
    Set<?> keys = part instanceof Map<?, ?> map ? map.keySet() : (Set<?>) part;
    return keys.stream().allMatch(it -> it == null || readers.of(it) == PartReaders.FIXED);
  }
}
