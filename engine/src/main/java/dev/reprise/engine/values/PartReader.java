package dev.reprise.engine.values;

/** Reads the objects of one class, and changes nothing in them. */
interface PartReader {
  /** Notes all in the object itself that could change, and follows what may lead to more. */
  void readVariables(Object part, Notes notes);

  /** Notes the rest of the object, which matters only when two objects are compared. */
  default void readConstants(Object part, Notes notes) {}

  default boolean isFrozen() {
    return false;
  }

  /** A reader for objects that have no variables, and are made after all that they refer to. */
  interface Frozen extends PartReader {
    @Override
    default boolean isFrozen() {
      return true;
    }
  }
}
