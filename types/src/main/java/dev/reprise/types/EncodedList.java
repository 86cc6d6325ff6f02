package dev.reprise.types;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An {@link ArrayList} that starts as {@link EditedItems}. It stays so while code only gets, sets
 * or appends single elements, or removes the first.
 */
public final class EncodedList extends ArrayList<@Nullable Object> {
  static final boolean IS_SAFE = EditedItems.overridesAll(EncodedList.class);
  private static final long serialVersionUID = 1;

  transient volatile @Nullable EditedItems encoded;

  EncodedList(EditedItems.Stored stored) {
    encoded = new EditedItems(stored, false);
  }

  private Object writeReplace() {
    return new ArrayList<>(this);
  }

  /** As {@link #use}. An index that is out of range gets the list's own exception. */
  private @Nullable EditedItems useAt(int index) {
    if (index < 0 || index >= size()) {
      decode();
    }
    return use();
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
          super.ensureCapacity(items.size() + 1);
          items.decodeAll((_, element) -> super.add(element));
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
  public @Nullable Object get(int index) {
    EditedItems items = encoded == null ? null : useAt(index);
    return items == null ? super.get(index) : items.get(items.place(index), null);
  }

  @Override
  public @Nullable Object getFirst() {
    EditedItems items = useAt(0);
    return items == null ? super.getFirst() : get(0);
  }

  @Override
  public @Nullable Object getLast() {
    EditedItems items = useAt(0);
    return items == null ? super.getLast() : get(size() - 1);
  }

  @Override
  public @Nullable Object set(int index, @Nullable Object element) {
    EditedItems items = useAt(index);
    return items == null ? super.set(index, element) : items.put(items.place(index), element);
  }

  @Override
  public boolean add(@Nullable Object element) {
    EditedItems items = use();
    if (items == null) {
      return super.add(element);
    }
    items.put(items.place(items.size()), element);
    return true;
  }

  @Override
  public void addLast(@Nullable Object element) {
    add(element);
  }

  @Override
  public boolean addAll(Collection<? extends @Nullable Object> more) {
    if (encoded == null) {
      return super.addAll(more);
    }
    @Nullable Object[] all = more.toArray();
    for (Object element : all) {
      add(element);
    }
    return all.length > 0;
  }

  @Override
  public @Nullable Object remove(int index) {
    EditedItems items = useAt(index == 0 ? 0 : -1);
    return items == null ? super.remove(index) : items.removeFirst();
  }

  @Override
  public @Nullable Object removeFirst() {
    EditedItems items = useAt(0);
    return items == null ? super.removeFirst() : items.removeFirst();
  }

  @Override
  public Object clone() {
    return new ArrayList<>(this);
  }

  @Override
  public void trimToSize() {
    decode();
    super.trimToSize();
  }

  @Override
  public void ensureCapacity(int least) {
    decode();
    super.ensureCapacity(least);
  }

  @Override
  public boolean contains(@Nullable Object element) {
    decode();
    return super.contains(element);
  }

  @Override
  public int indexOf(@Nullable Object element) {
    decode();
    return super.indexOf(element);
  }

  @Override
  public int lastIndexOf(@Nullable Object element) {
    decode();
    return super.lastIndexOf(element);
  }

  @Override
  public @Nullable Object[] toArray() {
    decode();
    return super.toArray();
  }

  @Override
  public <T extends @Nullable Object> T[] toArray(T[] array) {
    decode();
    return super.toArray(array);
  }

  @Override
  public void add(int index, @Nullable Object element) {
    decode();
    super.add(index, element);
  }

  @Override
  public void addFirst(@Nullable Object element) {
    decode();
    super.addFirst(element);
  }

  @Override
  public @Nullable Object removeLast() {
    decode();
    return super.removeLast();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    decode();
    return super.equals(other);
  }

  @Override
  public int hashCode() {
    decode();
    return super.hashCode();
  }

  @Override
  public boolean remove(@Nullable Object element) {
    decode();
    return super.remove(element);
  }

  @Override
  public void clear() {
    decode();
    super.clear();
  }

  @Override
  public boolean addAll(int index, Collection<? extends @Nullable Object> more) {
    decode();
    return super.addAll(index, more);
  }

  @Override
  public boolean removeAll(Collection<?> unwanted) {
    decode();
    return super.removeAll(unwanted);
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    decode();
    return super.retainAll(wanted);
  }

  @Override
  public ListIterator<@Nullable Object> listIterator(int index) {
    decode();
    return super.listIterator(index);
  }

  @Override
  public ListIterator<@Nullable Object> listIterator() {
    decode();
    return super.listIterator();
  }

  @Override
  public Iterator<@Nullable Object> iterator() {
    decode();
    return super.iterator();
  }

  @Override
  public List<@Nullable Object> subList(int from, int to) {
    decode();
    return super.subList(from, to);
  }

  @Override
  public void forEach(Consumer<? super @Nullable Object> action) {
    decode();
    super.forEach(action);
  }

  @Override
  public Spliterator<@Nullable Object> spliterator() {
    decode();
    return super.spliterator();
  }

  @Override
  public boolean removeIf(Predicate<? super @Nullable Object> unwanted) {
    decode();
    return super.removeIf(unwanted);
  }

  @Override
  public void replaceAll(UnaryOperator<@Nullable Object> change) {
    decode();
    super.replaceAll(change);
  }

  @Override
  public void sort(@Nullable Comparator<? super @Nullable Object> order) {
    decode();
    super.sort(order);
  }
}
