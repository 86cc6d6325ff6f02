package dev.reprise.flink;

import dev.reprise.api.internal.GeneratedTypes;
import java.util.Objects;

/** How one job turns a type's values into what it sends to other operators or keeps in state. */
record StoredForm<T>(FlinkType<T> type, ClassLoader classes) {
  /**
   * A value of a type that is stored as text. Were this a plain record, an upgrade would take it
   * for the job's own class with other fields, and drop the values.
   */
  sealed interface AsText permits Text {}

  record Text(String text) implements AsText {}

  TypeShape shape() {
    return type.isText ? TypeShape.of(AsText.class) : type.shape;
  }

  /** The class of what {@link #store} gives. */
  @SuppressWarnings("unchecked")
  Class<Object> stored() {
    return (Class<Object>) GeneratedTypes.classFor(shape());
  }

  Object store(T value) {
    return type.isText ? new Text(ObjectTextWriter.textOf(value, type.sharing)) : value;
  }

  /** Gives equal keys one form, whatever the order of their sets and maps. */
  Object storeKey(T key) {
    return type.isText ? new Text(ObjectTextWriter.keyOf(key)) : key;
  }

  @SuppressWarnings("unchecked")
  T load(Object stored) {
    return (T)
        (type.isText
            ? Objects.requireNonNull(ObjectTextReader.read(((Text) stored).text, classes))
            : stored);
  }

  /** Loads a record that came from another operator. */
  @SuppressWarnings("unchecked")
  T receive(Object stored) {
    if (!type.isText) {
      return (T) stored;
    }
    T record =
        (T) Objects.requireNonNull(ObjectTextReader.readRecord(((Text) stored).text, classes));
    return ObjectCopies.REHASHES ? copies().of(record) : record;
  }

  /** A stored form that stays as it is, whatever is done to this one. */
  Object unshared(Object stored) {
    return type.isText || !isMutable() || ClassLayout.isProtobuf(stored.getClass())
        ? stored
        : new ObjectCopies(classes, Sharing.NONE).of(stored);
  }

  ObjectCopies copies() {
    return new ObjectCopies(classes, type.sharing);
  }

  /** Whether a function could change a value in place. */
  boolean isMutable() {
    return !type.shape.isConstant();
  }
}
