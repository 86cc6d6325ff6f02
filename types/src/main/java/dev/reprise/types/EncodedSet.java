package dev.reprise.types;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TreeSet} that starts as {@link EditedItems}. It stays so while code only looks for, adds
 * or removes single elements.
 */
public final class EncodedSet extends TreeSet<@Nullable Object> {
  static final boolean IS_SAFE = EditedItems.overridesAll(EncodedSet.class);
  private static final long serialVersionUID = 1;

  transient volatile @Nullable EditedItems encoded;

  EncodedSet(EditedItems.Stored stored) {
    super(KeyOrder.NATURAL);
    encoded = new EditedItems(stored, true);
  }

  private Object writeReplace() {
    return new TreeSet<>(this);
  }

  /** Null once all is decoded, which a use that is one too many brings about. */
  private @Nullable EditedItems use() {
    EditedItems items = encoded;
    if (items != null && items.isWorn()) {
      decode();
      return null;
    }
    return items;
  }

  private void decode() {
    EditedItems items = encoded;
    if (items != null) {
      synchronized (items) {
        if (encoded != null) {
          List<@Nullable Object> all = new ArrayList<>(items.size());
          items.decodeAll((element, _) -> all.add(element));
          super.addAll(KeySorting.asSortedSet(all)); // It builds an empty tree with no call of add.
          encoded = null;
        }
      }
    }
  }

  @Override
  public int size() {
    EditedItems items = encoded;
    return items == null ? super.size() : items.size();
  }

  @Override
  public boolean isEmpty() {
    return size() == 0;
  }

  @Override
  public boolean contains(@Nullable Object element) {
    EditedItems items = use();
    return items == null ? super.contains(element) : items.has(element);
  }

  @Override
  public boolean add(@Nullable Object element) {
    EditedItems items = use();
    if (items == null) {
      return super.add(element);
    }
    int before = items.size();
    items.put(element, null);
    return items.size() > before;
  }

  @Override
  public boolean addAll(Collection<? extends @Nullable Object> more) {
    if (encoded == null) {
      return super.addAll(more);
    }
    int before = size();
    for (Object element : more) {
      add(element);
    }
    return size() > before;
  }

  @Override
  public boolean remove(@Nullable Object element) {
    EditedItems items = use();
    if (items == null) {
      return super.remove(element);
    }
    int before = items.size();
    items.remove(element);
    return items.size() < before;
  }

  @Override
  public Comparator<? super @Nullable Object> comparator() {
    return KeyOrder.NATURAL;
  }

  @Override
  public Object clone() {
    return new TreeSet<>(this);
  }

  @Override
  public Iterator<@Nullable Object> iterator() {
    decode();
    return super.iterator();
  }

  @Override
  public Iterator<@Nullable Object> descendingIterator() {
    decode();
    return super.descendingIterator();
  }

  @Override
  public NavigableSet<@Nullable Object> descendingSet() {
    decode();
    return super.descendingSet();
  }

  @Override
  public void clear() {
    decode();
    super.clear();
  }

  @Override
  public NavigableSet<@Nullable Object> subSet(
      @Nullable Object from, boolean withFrom, @Nullable Object to, boolean withTo) {
    decode();
    return super.subSet(from, withFrom, to, withTo);
  }

  @Override
  public NavigableSet<@Nullable Object> headSet(@Nullable Object to, boolean withTo) {
    decode();
    return super.headSet(to, withTo);
  }

  @Override
  public NavigableSet<@Nullable Object> tailSet(@Nullable Object from, boolean withFrom) {
    decode();
    return super.tailSet(from, withFrom);
  }

  @Override
  public SortedSet<@Nullable Object> subSet(@Nullable Object from, @Nullable Object to) {
    decode();
    return super.subSet(from, to);
  }

  @Override
  public SortedSet<@Nullable Object> headSet(@Nullable Object to) {
    decode();
    return super.headSet(to);
  }

  @Override
  public SortedSet<@Nullable Object> tailSet(@Nullable Object from) {
    decode();
    return super.tailSet(from);
  }

  @Override
  public @Nullable Object first() {
    decode();
    return super.first();
  }

  @Override
  public @Nullable Object last() {
    decode();
    return super.last();
  }

  @Override
  public @Nullable Object lower(@Nullable Object element) {
    decode();
    return super.lower(element);
  }

  @Override
  public @Nullable Object floor(@Nullable Object element) {
    decode();
    return super.floor(element);
  }

  @Override
  public @Nullable Object ceiling(@Nullable Object element) {
    decode();
    return super.ceiling(element);
  }

  @Override
  public @Nullable Object higher(@Nullable Object element) {
    decode();
    return super.higher(element);
  }

  @Override
  public @Nullable Object pollFirst() {
    decode();
    return super.pollFirst();
  }

  @Override
  public @Nullable Object pollLast() {
    decode();
    return super.pollLast();
  }

  @Override
  @SuppressWarnings("DoNotCall")
  public void addFirst(@Nullable Object element) {
    super.addFirst(element);
  }

  @Override
  @SuppressWarnings("DoNotCall")
  public void addLast(@Nullable Object element) {
    super.addLast(element);
  }

  @Override
  public Spliterator<@Nullable Object> spliterator() {
    decode();
    return super.spliterator();
  }
}
