package dev.reprise.api.internal;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import java.util.function.Function;

/**
 * Takes what gives one operator's state its meaning, beyond the classes of its key, value and
 * fields. Two versions of a pipeline that say the same can carry on from each other's state.
 *
 * <p>Names and values are shown to users, and values are compared as text. So they must be the same
 * in every JVM, and in every release that means the same by them.
 */
public interface StateSettings {
  /** What every {@link Flow} is. */
  interface OfFlow {
    StateSettings settingsOfOperator();
  }

  /**
   * Those of the operator that made these results. A library must describe each operator that it
   * adds. A node of release 0.7.0 lacks this class, so the call throws {@link NoClassDefFoundError}
   * there.
   */
  static StateSettings of(Flow<?> results) {
    return ((OfFlow) results).settingsOfOperator();
  }

  /**
   * A setting of the whole operator, which no other version may change, add or leave out.
   *
   * @param name follows "its", as "window" does
   */
  StateSettings setting(String name, Object value);

  /**
   * A setting of one part of the state. A later version may add a part, which starts empty, but may
   * not drop one.
   *
   * @param part follows "its", as "state seen" does
   */
  StateSettings setting(String part, String name, Object value);

  /**
   * A fold whose totals are stored. Both versions are tried on pairs of the operator's records. A
   * repair may change it.
   */
  StateSettings total(String name, Aggregate<?, ?> ofInput);

  /**
   * A function that says where a record is stored, such as its place in an order. Both versions are
   * tried on the operator's records, and not even a repair may change it.
   */
  <T> StateSettings placing(String name, Function<T, String> ofInput);
}
