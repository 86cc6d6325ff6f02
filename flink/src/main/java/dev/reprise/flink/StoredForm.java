package dev.reprise.flink;

import dev.reprise.api.internal.GeneratedTypes;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How one job turns a type's values into what it sends to other operators or keeps in state. */
final class StoredForm<T> {
  /**
   * A value of a type that is stored as text. Were this a plain record, an upgrade would take it
   * for the job's own class with other fields, and drop the values.
   */
  sealed interface AsText permits Text {}

  record Text(String text) implements AsText {}

  /**
   * Begins the text of a value that the type's serializer wrote, as in {@code ##Sketch('BASE64')}.
   */
  private static final String BY_TYPE = "##";

  private final FlinkType<T> type;
  private final ClassLoader classes;
  private final @Nullable OwnSerializer serializer;
  private final @Nullable PlainLists lists;

  StoredForm(FlinkType<T> type, ClassLoader classes) {
    this.type = type;
    this.classes = classes;
    this.serializer = type.ownSerializer();
    this.lists = type.isText ? null : PlainLists.of(type.shape);
  }

  FlinkType<T> type() {
    return type;
  }

  /** Gives its name if it is stored as text, of which the schema says nothing. */
  void nameIn(Consumer<String> setting) {
    if (type.isText) {
      setting.accept(type.name());
    }
  }

  TypeShape shape() {
    return type.isText ? TypeShape.of(AsText.class) : type.shape;
  }

  /** The class of what {@link #store} gives. */
  @SuppressWarnings("unchecked")
  Class<Object> stored() {
    return (Class<Object>) GeneratedTypes.classFor(shape());
  }

  /** For state. */
  Object store(T value) {
    if (lists != null) {
      lists.check(value);
      return value;
    }
    return new Text(textOf(value, type.sharing));
  }

  String textOf(@Nullable T value, Sharing sharing) {
    String own = serialized(value, false);
    return own != null ? own : ObjectTextWriter.stateOf(value, sharing);
  }

  /** For a record on its way to another operator. */
  Object send(T record) {
    if (!type.isText) {
      return record;
    }
    String own = serialized(record, false);
    return new Text(own != null ? own : ObjectTextWriter.textOf(record, type.sharing));
  }

  /** Gives equal keys one form, whatever the order of their sets and maps. */
  Object storeKey(T key) {
    return type.isText ? new Text(keyOf(key)) : key;
  }

  String keyOf(@Nullable T key) {
    String own = serialized(key, true);
    return own != null ? own : ObjectTextWriter.keyOf(key);
  }

  /** The text of a value that only the type's serializer can write whole, or else null. */
  private @Nullable String serialized(@Nullable T value, boolean asKey) {
    if (serializer == null || value == null) {
      return null;
    }
    String bytes = serializer.writeIfNeeded(value, asKey);
    return bytes == null
        ? null
        : "%s%s('%s')".formatted(BY_TYPE, ClassLayout.of(value.getClass()).name, bytes);
  }

  @SuppressWarnings("unchecked")
  T load(Object stored) {
    if (!type.isText) {
      return (T) stored;
    }
    T value = Objects.requireNonNull(read(((Text) stored).text));
    return type.sharing.hasRows ? copy(value) : value;
  }

  @SuppressWarnings("unchecked")
  @Nullable T read(String text) {
    if (!text.startsWith(BY_TYPE)) {
      return (T) ObjectTextReader.read(text, classes);
    } else if (serializer == null) {
      throw new IllegalStateException(
          "a stored %s needs the serializer that wrote it: give its state that serializer again"
              .formatted(text.substring(BY_TYPE.length(), text.indexOf('('))));
    }
    return (T) serializer.read(text.substring(text.indexOf('\'') + 1, text.lastIndexOf('\'')));
  }

  /** Loads a record that came from another operator. */
  @SuppressWarnings("unchecked")
  T receive(Object sent) {
    if (!(sent instanceof Text(String text)) || text.startsWith(BY_TYPE)) {
      return load(sent);
    }
    T record = (T) Objects.requireNonNull(ObjectTextReader.readRecord(text, classes));
    return ObjectCopies.REHASHES || type.sharing.hasRows ? copy(record) : record;
  }

  /** A stored form that stays as it is, whatever is done to this one. */
  Object unshared(Object stored) {
    return type.isText || !isMutable() || ClassLayout.isProtobuf(stored.getClass())
        ? stored
        : new ObjectCopies(classes, Sharing.NONE).of(stored);
  }

  /** A record as Flink would give it to the next function. */
  T copy(T record) {
    String own = serialized(record, false);
    return own != null
        ? Objects.requireNonNull(read(own))
        : new ObjectCopies(classes, type.sharing).of(record);
  }

  /** Whether a function could change a value in place. */
  boolean isMutable() {
    return !type.shape.isConstant();
  }
}
