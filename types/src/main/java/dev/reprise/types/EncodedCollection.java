package dev.reprise.types;

import org.jspecify.annotations.Nullable;

/**
 * A collection or a map that starts as {@link EditedItems}. A subclass of one of the JDK's has only
 * the methods that can leave it encoded, and {@link DecodingFirst} adds all the others.
 */
interface EncodedCollection {
  /** Null once all is decoded. */
  @Nullable EditedItems encoded();

  void encoded(@Nullable EditedItems items);

  /** Takes all the items, by calls that {@link DecodingFirst} does not override. */
  void fill(EditedItems items);

  /** Makes another of the same class, which is empty and not encoded. */
  EncodedCollection another();

  /** Is called once it has all the items, and works as the JDK's own. */
  default void decoded(EditedItems items) {}

  default void decode() {
    EditedItems items = encoded();
    if (items != null) {
      synchronized (items) {
        if (encoded() != null) {
          fill(items);
          encoded(null);
          items.decodedInto = this;
          decoded(items);
        }
      }
    }
  }

  /** Null once all is decoded, which a use that is one too many brings about. */
  default @Nullable EditedItems use() {
    EditedItems items = encoded();
    if (items != null && items.isWorn()) {
      decode();
      return null;
    }
    return items;
  }

  /** As {@link #use()}. A null, or a key of another class, gets the JDK's own treatment. */
  default @Nullable EditedItems useKey(@Nullable Object key) {
    EditedItems items = encoded();
    if (items != null && !items.stored().isKey(key)) {
      decode();
    }
    return use();
  }

  /** As {@link #use()}. An index that is out of range gets the JDK's own exception. */
  default @Nullable EditedItems useIndex(int index) {
    EditedItems items = encoded();
    if (items != null && (index < 0 || index >= items.size())) {
      decode();
    }
    return use();
  }
}
