package dev.reprise.runtime.planning;

import dev.reprise.api.StateField;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.graph.Logic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the totals that a {@code process} keeps made of their items in a {@link DryRun}. Its
 * functions choose the items, and may change freely, so only totals of the same items are compared.
 */
final class FieldTotals {
  private record Added(StateField.OfTotal<?, ?> field, Object item) {}

  /** An event, and the place of an item among those that it added to a field. */
  private record Place(Object event, String field, int index) {}

  /** The total of an item and the one before it. */
  private record Pair(TrialTotal earlier, TrialTotal later, TrialTotal total) {}

  private final List<Added> pending = new ArrayList<>();
  private final Map<String, Object> lastItems = new HashMap<>();
  private final Set<Class<?>> unwritable = new HashSet<>();
  private final Map<Place, Pair> pairs = new LinkedHashMap<>();

  static boolean areKeptBy(Logic logic) {
    return logic instanceof Logic.Processed<?, ?, ?, ?> process
        && process.fields().stream().anyMatch(it -> it instanceof StateField.OfTotal);
  }

  void add(StateField.OfTotal<?, ?> field, Object item) {
    pending.add(new Added(field, item));
  }

  /** Adds up the items of an event that has just ended. */
  void ended(Object event) {
    Map<String, Integer> counts = new HashMap<>();
    for (Added added : pending) {
      String field = added.field.name();
      Object earlier = lastItems.getOrDefault(field, added.item);
      lastItems.put(field, added.item);
      var place = new Place(event, field, counts.merge(field, 1, Integer::sum));
      try {
        TrialTotal first = written(earlier);
        TrialTotal second = written(added.item);
        if (first != null && second != null) {
          TrialTotal total = DryRun.total(added.field.aggregate(), earlier, added.item);
          pairs.put(place, new Pair(first, second, total));
        }
      } catch (AssertionError | StackOverflowError | LinkageError _) {
        // The pipeline itself neither writes its items nor merges those of different keys.
      }
    }
    pending.clear();
  }

  /** How a newer version's totals differ, or null if none is seen to. */
  @Nullable String changeIn(FieldTotals newer) throws IOException {
    for (var entry : pairs.entrySet()) {
      Pair was = entry.getValue();
      Pair is = newer.pairs.get(entry.getKey());
      if (is != null
          && was.total.differsFrom(is.total)
          && !was.earlier.differsFrom(is.earlier)
          && !was.later.differsFrom(is.later)) {
        return "its total %s gave %s and now gives %s"
            .formatted(entry.getKey().field, was.total.print(), is.total.print());
      }
    }
    return null;
  }

  /** An item is never stored, so it may be of a type that can't be. */
  @SuppressWarnings("unchecked") // The class is the item's own.
  private @Nullable TrialTotal written(Object item) {
    Class<?> type =
        item instanceof Enum<?> constant ? constant.getDeclaringClass() : item.getClass();
    if (unwritable.contains(type)) {
      return null;
    }
    try {
      var codec = (Codec<Object>) Codecs.of(type);
      var out = new ByteWriter();
      codec.write(item, out);
      return new TrialTotal(codec.schema(), Bytes.of(out));
    } catch (RuntimeException _) {
      unwritable.add(type);
      return null;
    }
  }
}
