package dev.reprise.flink;

import dev.reprise.api.Flow;
import dev.reprise.api.internal.StateSettings;

/** Says what an operator's state means, so that an upgrade can compare two versions. */
interface Meaning {
  void tell(Settings settings);

  /** As {@link StateSettings}, which a node of release 0.7.0 lacks, so no lambda may name it. */
  record Settings(StateSettings all) {}

  /** That of an operator with no state. */
  Meaning NONE = _ -> {};

  /** Describes the operator that made these results, and returns them. */
  default <R> Flow<R> describe(Flow<R> results) {
    Settings settings;
    try {
      settings = new Settings(StateSettings.of(results));
    } catch (NoClassDefFoundError _) {
      return results; // Such a node runs later jars during a roll, and compares no meanings.
    }
    tell(settings);
    return results;
  }

  /** The name of a job's class, unless an unrelated edit could change it. */
  static String nameOf(Object part) {
    Class<?> type = part.getClass();
    return type.isHidden() || type.isAnonymousClass() ? "one with no name" : type.getSimpleName();
  }
}
