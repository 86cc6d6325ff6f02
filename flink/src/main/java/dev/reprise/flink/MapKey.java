package dev.reprise.flink;

import java.nio.ByteBuffer;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A key of a map state, as it was when it was given. As on RocksDB, two are equal if they are
 * stored alike. The job may have changed its object since, and that object's own {@code equals} and
 * {@code hashCode} are never called.
 */
final class MapKey {
  /** Its stored form, which the job can't reach. */
  final Object stored;

  private final Object data;

  MapKey(Object stored, StoredForm<?> form) {
    this.stored = form.unshared(stored);
    this.data =
        form.type().isText || !form.isMutable()
            ? stored
            : Objects.requireNonNull(dataOf(this.stored));
  }

  /** All that a plain value's bytes have, in objects that compare as those bytes do. */
  @SuppressWarnings("JavaUtilDate")
  private static @Nullable Object dataOf(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case byte[] it -> ByteBuffer.wrap(it);
      case CharSequence it -> it.toString();
      case Timestamp it -> it.toInstant();
      case Date it -> Instant.ofEpochMilli(it.getTime());
      case Set<?> it -> new HashSet<>(dataOfEach(it));
      case Collection<?> it -> dataOfEach(it);
      case Map<?, ?> it -> {
        Map<@Nullable Object, @Nullable Object> entries = new HashMap<>();
        it.forEach((key, held) -> entries.put(dataOf(key), dataOf(held)));
        yield entries;
      }
      default -> {
        ClassLayout layout = ClassLayout.of(value.getClass());
        if (TypeShape.isConstant(layout.type) || ClassLayout.isProtobuf(layout.type)) {
          yield value;
        }
        yield layout.kind == ClassLayout.Kind.FIELDS || layout.kind == ClassLayout.Kind.ARRAY
            ? List.of(layout.name, dataOfEach(layout.partsOf(value)))
            : ObjectTextWriter.keyOf(value);
      }
    };
  }

  private static List<@Nullable Object> dataOfEach(Collection<?> values) {
    List<@Nullable Object> all = new ArrayList<>(values.size());
    values.forEach(it -> all.add(dataOf(it)));
    return all;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MapKey it && data.equals(it.data);
  }

  @Override
  public int hashCode() {
    return data.hashCode();
  }
}
