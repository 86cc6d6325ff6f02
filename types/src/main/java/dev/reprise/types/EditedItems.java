package dev.reprise.types;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A long list, set or map that is still encoded, with the few items that code has touched. Those
 * alone are decoded and encoded again. Its collection decodes the rest, and drops this, once code
 * asks for anything but a single item, or has asked for many. Several threads may read it.
 */
public final class EditedItems {
  /** Encoded items, whose keys rise in {@link KeyOrder}. Each call decodes anew. */
  public interface Stored {
    int count();

    /** A set's element, or a map's key. */
    Object key(int index);

    /** A list's element, or a map's value. A set has nulls. */
    @Nullable Object value(int index);
  }

  /** Takes all the items in order. */
  public interface Visitor {
    /** Takes stored items that nothing has touched. */
    void untouched(int from, int to);

    void touched(@Nullable Object key, @Nullable Object value);
  }

  /** An item that takes the place of the stored one at an index, or else goes before that. */
  private static final class Edit {
    final int at;
    final boolean replaces;
    boolean present;
    @Nullable Object key;
    @Nullable Object value;

    Edit(int at, boolean replaces) {
      this.at = at;
      this.replaces = replaces;
    }
  }

  private final Stored stored;
  private final boolean keyed;

  /** By a key, or by a place in a list as it was before any of its first elements were removed. */
  private final TreeMap<@Nullable Object, Edit> edits = new TreeMap<>(KeyOrder.NATURAL);

  private int removedFirst;
  private int size;
  private int usesLeft;

  EditedItems(Stored stored, boolean keyed) {
    this.stored = stored;
    this.keyed = keyed;
    size = stored.count();
    usesLeft = 4 + size / 8; // A search costs about as much as decoding eight items.
  }

  /** Null unless it is a collection that is still encoded. */
  public static @Nullable EditedItems of(Object collection) {
    if (collection instanceof MapInKeyOrder it) {
      return it.encoded;
    }
    return collection instanceof EncodedList list
        ? list.encoded
        : collection instanceof EncodedSet set ? set.encoded : null;
  }

  /**
   * Whether a subclass of one of the JDK's collections has its own version of each method that
   * could look at that one's fields. A later JDK may have more.
   */
  static boolean overridesAll(Class<?> subclass) {
    Set<?> own =
        Stream.of(subclass.getDeclaredMethods())
            .map(EditedItems::signature)
            .collect(Collectors.toSet());
    return Stream.of(subclass.getSuperclass().getDeclaredMethods())
        .filter(it -> Modifier.isPublic(it.getModifiers()) && !it.isBridge())
        .map(EditedItems::signature)
        .allMatch(own::contains);
  }

  private static List<?> signature(Method method) {
    return List.of(method.getName(), List.of(method.getParameterTypes()));
  }

  public Stored stored() {
    return stored;
  }

  public int size() {
    return size;
  }

  /** Counts a use, and says whether decoding everything would by now be cheaper. */
  boolean isWorn() {
    return --usesLeft < 0;
  }

  private Edit edit(@Nullable Object key) {
    Edit edit = edits.get(key);
    if (edit == null) {
      edit = keyed ? search(key) : atPlace((Integer) Objects.requireNonNull(key));
      if (edit.replaces) {
        edit.present = true;
        edit.value = stored.value(edit.at);
      }
      edits.put(key, edit);
    }
    return edit;
  }

  private Edit atPlace(int place) {
    return new Edit(Math.min(place, stored.count()), place < stored.count());
  }

  private Edit search(@Nullable Object key) {
    int low = 0;
    for (int high = stored.count() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      Object found = stored.key(middle);
      int order = KeyOrder.NATURAL.compare(key, found);
      if (order == 0) {
        var edit = new Edit(middle, true);
        edit.key = found;
        return edit;
      } else if (order < 0) {
        high = middle - 1;
      } else {
        low = middle + 1;
      }
    }
    return new Edit(low, false);
  }

  synchronized boolean has(@Nullable Object key) {
    return edit(key).present;
  }

  synchronized @Nullable Object get(@Nullable Object key, @Nullable Object otherwise) {
    Edit edit = edit(key);
    return edit.present ? edit.value : otherwise;
  }

  @Nullable Object put(@Nullable Object key, @Nullable Object value) {
    Edit edit = edit(key);
    Object old = edit.value;
    if (!edit.present) {
      edit.present = true;
      edit.key = key;
      size++;
    }
    edit.value = value;
    return old;
  }

  @Nullable Object remove(@Nullable Object key) {
    Edit edit = edit(key);
    Object old = edit.value;
    size -= edit.present ? 1 : 0;
    edit.present = false;
    edit.value = null;
    return old;
  }

  /** The key of a list's element. */
  Integer place(int index) {
    return removedFirst + index;
  }

  @Nullable Object removeFirst() {
    return remove(removedFirst++);
  }

  public synchronized void visit(Visitor visitor) {
    int next = 0;
    for (Edit edit : edits.values()) {
      visitor.untouched(next, edit.at);
      next = edit.at + (edit.replaces ? 1 : 0);
      if (edit.present) {
        visitor.touched(edit.key, edit.value);
      }
    }
    visitor.untouched(next, stored.count());
  }

  /** Gives each key and value in order. */
  void decodeAll(BiConsumer<@Nullable Object, @Nullable Object> to) {
    visit(
        new Visitor() {
          @Override
          public void untouched(int from, int end) {
            for (int i = from; i < end; i++) {
              to.accept(keyed ? stored.key(i) : null, stored.value(i));
            }
          }

          @Override
          public void touched(@Nullable Object key, @Nullable Object value) {
            to.accept(key, value);
          }
        });
  }
}
