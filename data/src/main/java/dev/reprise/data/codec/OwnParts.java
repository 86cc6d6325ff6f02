package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Unusual;
import dev.reprise.types.OwnForm;
import java.util.ArrayList;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What generated code calls by name to read and write a value in its {@link OwnForm}. */
@SuppressWarnings("NonApiType") // The exact class spares each call a look-up.
public final class OwnParts {
  /** A damaged count must not take much memory. */
  private static final int MAX_FIRST_ROOM = 1024;

  private OwnParts() {}

  public static void requireExactly(Object value, Class<?> type) {
    if (value.getClass() != type) {
      throw Unusual.VALUE;
    }
  }

  /** Has room for one more, which is what an event most often adds. */
  static ArrayList<@Nullable Object> newList(int count) {
    return new ArrayList<>(count == 0 ? 0 : Math.min(count, MAX_FIRST_ROOM) + 1);
  }

  static void append(@Nullable Object element, ArrayList<@Nullable Object> to) {
    to.add(element);
  }

  static Object newMap(int count, IntFunction<?> create) {
    return create.apply(Math.min(count, MAX_FIRST_ROOM));
  }

  /**
   * Strings are stored in the order of their bytes, which surrogates make differ from their own.
   */
  static void writeKey(String key, ByteWriter out) {
    for (int i = 0; i < key.length(); i++) {
      if (Character.isSurrogate(key.charAt(i))) {
        throw Unusual.VALUE;
      }
    }
    Scalars.writeString(key, out);
  }
}
