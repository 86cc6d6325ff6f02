package dev.reprise.engine.values;

/**
 * A reader for objects whose fields hold only numbers and values that can't change. A copy of those
 * fields is all that their {@link Witness} needs.
 */
interface FlatReader extends PartReader {
  /** An object of the same class with the same fields. No constructor runs. */
  Object snapshot(Object part);

  /** Whether each field has the very bits or reference that it has in the snapshot. */
  boolean matches(Object part, Object snapshot);
}
