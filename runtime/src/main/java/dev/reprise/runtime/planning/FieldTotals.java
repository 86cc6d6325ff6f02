package dev.reprise.runtime.planning;

import dev.reprise.api.StateField;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.effects.RecordedOutside;
import dev.reprise.engine.graph.Logic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the totals that a {@code process} keeps made of their items in a {@link DryRun}. Its
 * functions choose the items, and may change freely, so a new aggregate whose total differs is
 * given the old version's items. If those don't convert to the new type, it stays untried.
 */
final class FieldTotals {
  private record Added(StateField.OfTotal<?, ?> field, Object item) {}

  /** An event, and the place of an item among those that it added to a field. */
  private record Place(Object event, String field, int index) {}

  /** The total of an item and the one before it, which are null if they can't be written. */
  private record Pair(@Nullable TrialTotal earlier, @Nullable TrialTotal later, TrialTotal total) {}

  private final List<Added> pending = new ArrayList<>();
  private final Map<String, Object> lastItems = new HashMap<>();
  private final Set<Class<?>> unwritable = new HashSet<>();
  private final Map<Place, Pair> pairs = new LinkedHashMap<>();
  private final RecordedOutside outside;
  private final @Nullable FieldTotals older;

  FieldTotals(RecordedOutside outside, @Nullable FieldTotals older) {
    this.outside = outside;
    this.older = older;
  }

  /** The names of the fields that hold totals. */
  static Set<String> keptBy(Logic logic) {
    return logic instanceof Logic.Processed<?, ?, ?, ?> process
        ? process.fields().stream()
            .filter(it -> it instanceof StateField.OfTotal)
            .map(StateField::name)
            .collect(Collectors.toSet())
        : Set.of();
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
        addUp(place, added.field, earlier, added.item);
        Pair was = older == null ? null : older.pairs.get(place);
        Pair own = pairs.get(place);
        if (was != null && own != null && was.total.differsFrom(own.total)) {
          pairs.remove(place);
          addUp(
              place,
              added.field,
              inPlaceOf(earlier, was.earlier),
              inPlaceOf(added.item, was.later));
        }
      } catch (IOException | AssertionError | StackOverflowError | LinkageError _) {
        // The pipeline itself neither writes its items nor merges those of different keys.
      }
    }
    pending.clear();
  }

  private void addUp(
      Place place,
      StateField.OfTotal<?, ?> field,
      @Nullable Object earlier,
      @Nullable Object later) {
    if (earlier != null && later != null) {
      TrialTotal first = written(earlier);
      TrialTotal second = written(later);
      DryRun.seed(outside, place.hashCode());
      pairs.put(place, new Pair(first, second, DryRun.total(field.aggregate(), earlier, later)));
    }
  }

  /** The old item as one of this version's, or null. One that has only gained fields stays. */
  private @Nullable Object inPlaceOf(Object own, @Nullable TrialTotal old) {
    TrialTotal now = written(own);
    TrialTotal converted = now == null || old == null ? null : old.as(now.schema());
    if (old == null || now == null || converted == null) {
      return null;
    }
    try {
      return old.differsFrom(now)
          ? Codecs.of(typeOf(own)).read(new ByteReader(converted.bytes().toArray()))
          : own;
    } catch (IOException | RuntimeException _) {
      return null; // The new type's constructor may refuse the old values.
    }
  }

  private static Class<?> typeOf(Object item) {
    return item instanceof Enum<?> constant ? constant.getDeclaringClass() : item.getClass();
  }

  /** How a newer version's totals differ, for each field in which any is seen to. */
  Collection<String> changesIn(FieldTotals newer, Set<String> compared) throws IOException {
    Map<String, String> changes = new TreeMap<>();
    for (var entry : pairs.entrySet()) {
      String field = entry.getKey().field;
      TrialTotal was = entry.getValue().total;
      Pair is = newer.pairs.get(entry.getKey());
      if (is != null && was.canBeComparedWith(is.total) && !changes.containsKey(field)) {
        compared.add("total " + field);
        if (was.differsFrom(is.total)) {
          changes.put(
              field,
              "for the same items, its total %s gave %s and now gives %s, so it would add the new totals to the old"
                  .formatted(field, was.print(), is.total.print()));
        }
      }
    }
    return changes.values();
  }

  /** An item is never stored, so it may be of a type that can't be. */
  @SuppressWarnings("unchecked") // The class is the item's own.
  private @Nullable TrialTotal written(Object item) {
    Class<?> type = typeOf(item);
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
