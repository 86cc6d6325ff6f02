package dev.reprise.flink;

import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** Finds out what orders a collection or a map. */
final class CollectionOrder {
  /** It ends the search in a key that holds itself. */
  private static final int DEEPEST_KEY = 4;

  private CollectionOrder() {}

  /** Its comparator, true if it is in order of access, or else null. */
  static @Nullable Object ruleOf(Object holder, ClassLayout layout) {
    return switch (holder) {
      case SortedMap<?, ?> it -> it.comparator();
      case SortedSet<?> it -> it.comparator();
      case PriorityQueue<?> it -> it.comparator();
      // A subclass that can be constructed asks for its order itself.
      case LinkedHashMap<?, ?> it
          when layout.name.equals(LinkedHashMap.class.getName()) && isInOrderOfAccess(it) ->
          true;
      default -> null;
    };
  }

  /** No method says so, but a clone behaves alike. */
  @SuppressWarnings({"unchecked", "NonApiType"})
  private static boolean isInOrderOfAccess(LinkedHashMap<?, ?> map) {
    var probe = (LinkedHashMap<Object, Object>) map.clone();
    probe.clear();
    probe.put(1, 1);
    probe.put(2, 2);
    probe.put(1, 1);
    return probe.firstEntry().getKey().equals(2);
  }

  /** Whether it iterates alike in every JVM, as it does not if its hashes may be addresses. */
  static boolean isRepeatable(Object holder, boolean asKey) {
    if (holder instanceof SortedMap
        || holder instanceof SortedSet
        || holder instanceof Queue
        || holder instanceof List) {
      return true;
    } else if (asKey
        || holder instanceof IdentityHashMap
        || holder.getClass().getName().startsWith("java.util.ImmutableCollections")) {
      return false;
    } else if (holder instanceof SequencedMap || holder instanceof SequencedCollection) {
      return true;
    }
    for (Object key : holder instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) holder) {
      if (!(key == null
          || key instanceof String
          || key instanceof Long
          || key instanceof Integer)) {
        return false;
      }
    }
    return true;
  }

  /** Whether no hash of theirs can depend on an address, as that of an enum's constant does. */
  static boolean haveFixedHashes(Collection<?> keys) {
    return haveFixedHashes(keys, 0);
  }

  private static boolean haveFixedHashes(Collection<?> keys, int depth) {
    for (Object key : keys) {
      if (key == null || (TypeShape.isConstant(key.getClass()) && !(key instanceof Enum))) {
        continue;
      }
      ClassLayout layout = ClassLayout.of(key.getClass());
      Collection<?> parts = key instanceof Collection<?> it ? it : layout.partsOf(key);
      if (!layout.hashesData || depth == DEEPEST_KEY || !haveFixedHashes(parts, depth + 1)) {
        return false;
      }
    }
    return true;
  }
}
