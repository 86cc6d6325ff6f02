package dev.reprise.flink;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.CompositeType;
import org.apache.flink.api.java.typeutils.GenericTypeInfo;
import org.apache.flink.api.java.typeutils.ListTypeInfo;
import org.apache.flink.api.java.typeutils.MapTypeInfo;
import org.apache.flink.api.java.typeutils.ObjectArrayTypeInfo;
import org.apache.flink.api.java.typeutils.RowTypeInfo;
import org.jspecify.annotations.Nullable;

/**
 * Where in a value two references to one object stay one. Flink's own serializers take a POJO, a
 * tuple or a list apart, and forget which parts were the same. Whatever they leave to Kryo keeps
 * its references, each such part by itself.
 */
final class Sharing {
  static final String ELEMENT = "[element]";
  static final String KEY = "[key]";

  /** References are kept throughout. */
  static final Sharing KRYO = new Sharing(null, Map.of());

  /** Only what {@code equals} would compare is kept, as in a key or in Avro's encoding. */
  static final Sharing NONE = new Sharing(null, Map.of());

  private static final ClassValue<Sharing> OF_CLASS =
      new ClassValue<>() {
        @Override
        protected Sharing computeValue(Class<?> type) {
          return of(type, () -> TypeInformation.of(type));
        }
      };

  /** A part that the job's own serializer writes. */
  private static final Sharing OWN = new Sharing(null, Map.of());

  private final @Nullable Class<?> composite;
  private final Map<String, Sharing> parts;

  /** If it is that of a row. */
  final @Nullable RowNames rowNames;

  final boolean hasRows;

  private Sharing(@Nullable Class<?> composite, Map<String, Sharing> parts) {
    this(composite, parts, null);
  }

  private Sharing(
      @Nullable Class<?> composite, Map<String, Sharing> parts, @Nullable RowNames rowNames) {
    this.composite = composite;
    this.parts = parts;
    this.rowNames = rowNames;
    this.hasRows = rowNames != null || parts.values().stream().anyMatch(it -> it.hasRows);
  }

  static Sharing of(Class<?> type) {
    return OF_CLASS.get(type);
  }

  static Sharing of(Class<?> type, Supplier<TypeInformation<?>> information) {
    if (ClassLayout.isAvro(type)) {
      return NONE;
    }
    TypeInformation<?> known;
    try {
      known = information.get();
    } catch (RuntimeException | StackOverflowError _) {
      return KRYO; // Flink can't describe it, as with a tuple that lacks its arguments or holds its
      // own kind.
    }
    return of(known);
  }

  private static Sharing of(TypeInformation<?> information) {
    if (ClassLayout.isAvro(information.getTypeClass())) {
      return NONE;
    }
    if (!information.getClass().getName().startsWith("org.apache.flink.")) {
      return OWN;
    }
    return switch (information) {
      case GenericTypeInfo<?> _ -> KRYO;
      case RowTypeInfo row -> ofRow(row);
      case CompositeType<?> fields -> new Sharing(fields.getTypeClass(), partsOf(fields));
      case MapTypeInfo<?, ?> map ->
          new Sharing(
              null, Map.of(KEY, of(map.getKeyTypeInfo()), ELEMENT, of(map.getValueTypeInfo())));
      case ListTypeInfo<?> list -> ofElements(list.getElementTypeInfo());
      case ObjectArrayTypeInfo<?, ?> array -> ofElements(array.getComponentInfo());
      // Flink 1.20 lacks the class.
      case TypeInformation<?> set when set.getClass().getSimpleName().endsWith("SetTypeInfo") ->
          ofElements(
              (TypeInformation<?>)
                  UserCode.get(() -> set.getClass().getMethod("getElementTypeInfo").invoke(set)));
      default -> new Sharing(null, Map.of());
    };
  }

  private static Sharing ofElements(TypeInformation<?> element) {
    return new Sharing(null, Map.of(ELEMENT, of(element)));
  }

  private static Map<String, Sharing> partsOf(CompositeType<?> type) {
    Map<String, Sharing> parts = new HashMap<>();
    String[] names = type.getFieldNames();
    for (int i = 0; i < names.length; i++) {
      parts.put(names[i], of(type.getTypeAt(i)));
    }
    return parts;
  }

  /** A row keeps its values in an array or in a map. Its type gives it its names again. */
  private static Sharing ofRow(RowTypeInfo row) {
    Map<String, Sharing> positions = new HashMap<>();
    for (int i = 0; i < row.getArity(); i++) {
      positions.put(String.valueOf(i), of(row.getTypeAt(i)));
    }
    return new Sharing(
        null,
        Map.of(
            "fieldByPosition", new Sharing(null, positions),
            "fieldByName", new Sharing(null, Map.of()),
            "positionByName", NONE),
        RowNames.of(row.getFieldNames()));
  }

  /** Whether the description of the type gives some part of it a serializer of the job's own. */
  boolean hasOwnSerializer() {
    return this == OWN || parts.values().stream().anyMatch(Sharing::hasOwnSerializer);
  }

  /** Flink looks afresh at a subclass of the POJO that was declared. */
  Sharing forClass(Class<?> actual) {
    return composite == null || composite == actual ? this : of(actual);
  }

  /** That of a field, or of {@link #ELEMENT} or {@link #KEY}. */
  Sharing part(String name) {
    return this == NONE || this == KRYO ? this : parts.getOrDefault(name, KRYO);
  }

  /** That of a row's field. */
  Sharing position(int index) {
    return part("fieldByPosition").element(index);
  }

  Sharing element(int index) {
    return part(parts.isEmpty() || parts.containsKey(ELEMENT) ? ELEMENT : String.valueOf(index));
  }
}
