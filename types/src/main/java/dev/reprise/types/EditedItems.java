package dev.reprise.types;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A long list, set or map that is still encoded, with the few items that code has touched. Those
 * alone are decoded and encoded again. Its collection decodes the rest, and drops this, once code
 * asks for anything but a single item, or has asked for many. Several threads may read it.
 */
public final class EditedItems {
  /** Encoded items, whose keys rise in {@link KeyOrder}. Each call decodes anew. */
  public interface Stored {
    /** What {@link #find} gives if only the decoded keys can tell. */
    int UNKNOWN = Integer.MIN_VALUE;

    int count();

    /** Whether an object has the keys' class. */
    boolean isKey(@Nullable Object key);

    /** The index of a key, or else the complement of the one that it would take. */
    int find(@Nullable Object key);

    /** A set's element, or a map's key. A list has nulls. */
    @Nullable Object key(int index);

    /** A list's element, or a map's value. A set has nulls. */
    @Nullable Object value(int index);

    /** Gives each key and value in a range. A list's keys are null. */
    void decode(int from, int to, BiConsumer<@Nullable Object, @Nullable Object> each);
  }

  /** Takes all the items in order. */
  public interface Visitor {
    /** Takes stored items that nothing has touched. */
    void untouched(int from, int to);

    /** Takes a value for the stored key at an index. */
    void replaced(int index, @Nullable Object value);

    void added(@Nullable Object key, @Nullable Object value);
  }

  /** An item that code has asked for. */
  private static final class Edit {
    /** Twice the index of the stored item that it goes before, or one more if it is that item. */
    final int rank;

    /** Whether the stored item still stands for it. */
    boolean asStored;

    boolean present;

    /** How many additions there had been once it was last added, or 0. */
    int addedAs;

    /** Null for a stored key, until that is removed and put back. */
    @Nullable Object key;

    @Nullable Object value;

    Edit(int rank, @Nullable Object key) {
      this.rank = rank;
      asStored = present = replaces();
      this.key = replaces() ? null : key;
    }

    boolean replaces() {
      return (rank & 1) != 0;
    }
  }

  /** Each new edit may shift all the others. */
  private static final int MOST_USES = 1024;

  private static final Edit[] NO_EDITS = {};

  private final Stored stored;
  private final @Nullable Runnable onDecoding;

  /** By their ranks, and then by their keys. */
  private Edit[] edits = NO_EDITS;

  private int editCount;

  /** A put mostly follows a get of the same key, and so needs no search. */
  private @Nullable Edit last;

  private @Nullable Object lastKey;
  private boolean asStored = true;
  private int additions;
  private int removedFirst;
  private int size;
  private int usesLeft;

  /** A JDK's map opens it once it is decoded, so it fails if a key has come or gone since. */
  @Nullable Iterator<?> sinceDecoding;

  /** It has the only items that count, also for a thread that was waiting for the lock. */
  @Nullable EncodedCollection decodedInto;

  /** {@code onDecoding} is told if all the items come to be decoded. */
  public EditedItems(Stored stored, @Nullable Runnable onDecoding) {
    this.stored = stored;
    this.onDecoding = onDecoding;
    size = stored.count();
    usesLeft = Math.min(6 + size / 4, MOST_USES);
  }

  /** Null unless it is a collection that is still encoded. */
  public static @Nullable EditedItems of(Object collection) {
    return collection instanceof EncodedCollection it ? it.encoded() : null;
  }

  public Stored stored() {
    return stored;
  }

  public int size() {
    return size;
  }

  int additions() {
    return additions;
  }

  /** Counts a use, and says whether decoding everything would by now be cheaper. */
  boolean isWorn() {
    return --usesLeft < 0 || size == 0;
  }

  /** Whether its bytes would be the stored ones. */
  public boolean isAsStored() {
    return asStored;
  }

  @SuppressWarnings("ReferenceEquality")
  private Edit atKey(@Nullable Object key) {
    if (last == null || key != lastKey) {
      int index = stored.find(key);
      index = index == Stored.UNKNOWN ? search(key) : index;
      last = edit(index < 0 ? 2 * ~index : 2 * index + 1, key);
      lastKey = key;
    }
    return last;
  }

  /** A list's element keeps the place that it had before any of the first were removed. */
  private Edit atIndex(int index) {
    int place = removedFirst + index;
    return edit(place < stored.count() ? 2 * place + 1 : 2 * place, null);
  }

  private Edit edit(int rank, @Nullable Object key) {
    int low = 0;
    for (int high = editCount - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      Edit found = edits[middle];
      int order =
          rank != found.rank || found.replaces()
              ? rank - found.rank
              : KeyOrder.NATURAL.compare(key, found.key);
      if (order == 0) {
        return found;
      } else if (order < 0) {
        high = middle - 1;
      } else {
        low = middle + 1;
      }
    }
    if (editCount == edits.length) {
      edits = editCount == 0 ? new Edit[4] : Arrays.copyOf(edits, 2 * editCount);
    }
    if (low < editCount) {
      System.arraycopy(edits, low, edits, low + 1, editCount - low);
    }
    editCount++;
    edits[low] = new Edit(rank, key);
    return edits[low];
  }

  private int search(@Nullable Object key) {
    int low = 0;
    for (int high = stored.count() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = KeyOrder.NATURAL.compare(key, stored.key(middle));
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        high = middle - 1;
      } else {
        low = middle + 1;
      }
    }
    return ~low;
  }

  /** Code may change the object, so from now on it stands for the item. */
  private @Nullable Object valueOf(Edit edit) {
    if (edit.asStored) {
      edit.value = stored.value(edit.rank >>> 1);
      asStored = edit.asStored = false;
    }
    return edit.value;
  }

  private @Nullable Object set(Edit edit, @Nullable Object key, @Nullable Object value) {
    Object old = valueOf(edit);
    if (!edit.present) {
      edit.present = true;
      edit.key = key;
      edit.addedAs = ++additions;
      size++;
    }
    edit.value = value;
    asStored = false;
    return old;
  }

  private @Nullable Object drop(Edit edit) {
    Object old = valueOf(edit);
    size -= edit.present ? 1 : 0;
    asStored &= !edit.present;
    edit.present = false;
    edit.value = null;
    return old;
  }

  synchronized boolean has(@Nullable Object key) {
    return atKey(key).present;
  }

  synchronized @Nullable Object get(@Nullable Object key, @Nullable Object otherwise) {
    if (decodedInto != null) {
      var all = (Map<?, ?>) decodedInto;
      return all.containsKey(key) ? all.get(key) : otherwise;
    }
    Edit edit = atKey(key);
    return edit.present ? valueOf(edit) : otherwise;
  }

  @Nullable Object put(@Nullable Object key, @Nullable Object value) {
    return set(atKey(key), key, value);
  }

  /** Adds to a set, and says whether the element is new. */
  boolean add(@Nullable Object element) {
    Edit edit = atKey(element);
    if (edit.present) {
      return false;
    }
    set(edit, element, null);
    return true;
  }

  @Nullable Object remove(@Nullable Object key) {
    return drop(atKey(key));
  }

  /** Removes from a set, and says whether the element was there. */
  boolean discard(@Nullable Object element) {
    int before = size;
    remove(element);
    return size < before;
  }

  synchronized @Nullable Object getAt(int index) {
    return decodedInto == null ? valueOf(atIndex(index)) : ((List<?>) decodedInto).get(index);
  }

  /** The list's size as an index appends. */
  @Nullable Object setAt(int index, @Nullable Object element) {
    return set(atIndex(index), null, element);
  }

  @Nullable Object removeFirst() {
    Object first = drop(atIndex(0));
    removedFirst++;
    return first;
  }

  public synchronized void visit(Visitor visitor) {
    int next = 0;
    for (int i = 0; i < editCount; i++) {
      Edit edit = edits[i];
      if (edit.asStored) {
        continue;
      }
      int at = Math.min(edit.rank >>> 1, stored.count());
      if (next < at) {
        visitor.untouched(next, at);
      }
      next = edit.replaces() ? at + 1 : at;
      if (edit.present && edit.addedAs == 0) {
        visitor.replaced(at, edit.value);
      } else if (edit.present) {
        visitor.added(edit.key, edit.value);
      }
    }
    if (next < stored.count()) {
      visitor.untouched(next, stored.count());
    }
  }

  /** Gives each key and value in order. */
  void decodeAll(BiConsumer<@Nullable Object, @Nullable Object> to) {
    decode(to, to);
  }

  /** Gives the stored items that are left, and then the others in the order of their adding. */
  void decodeAsAdded(BiConsumer<@Nullable Object, @Nullable Object> to) {
    decode(to, (_, _) -> {});
    if (additions > 0) {
      Arrays.stream(edits, 0, editCount)
          .filter(it -> it.present && it.addedAs > 0)
          .sorted(Comparator.comparingInt(it -> it.addedAs))
          .forEach(it -> to.accept(it.key, it.value));
    }
  }

  private void decode(
      BiConsumer<@Nullable Object, @Nullable Object> to,
      BiConsumer<@Nullable Object, @Nullable Object> additionsTo) {
    if (onDecoding != null) {
      onDecoding.run();
    }
    visit(
        new Visitor() {
          @Override
          public void untouched(int from, int end) {
            stored.decode(from, end, to);
          }

          @Override
          public void replaced(int index, @Nullable Object value) {
            to.accept(stored.key(index), value);
          }

          @Override
          public void added(@Nullable Object key, @Nullable Object value) {
            additionsTo.accept(key, value);
          }
        });
  }
}
