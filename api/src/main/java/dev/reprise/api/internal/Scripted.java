package dev.reprise.api.internal;

import java.util.List;
import java.util.Set;

/** A definition that was compiled from a script, and so can say what its state means. */
public interface Scripted {
  /** How the name begins of a stored field that means nothing, and so may start empty. */
  String OPTIONAL_FIELD = "reprise_";

  /**
   * An operator with state, or an output that takes updates.
   *
   * @param description what it does, and where the script asks for that
   * @param meaning equal in two versions just if the one can carry on with what the other has kept
   * @param updatedBy the operators that may retract rows which they have sent it
   * @param updates equal in two versions just if those retractions match in both
   */
  record Part(
      String name,
      boolean output,
      String description,
      String meaning,
      List<String> updatedBy,
      String updates) {}

  List<Part> parts();

  /** The operators that keep a change stream's rows, though the script did not ask for that. */
  default Set<String> correctRetractions() {
    return Set.of();
  }

  /**
   * The operators that treat a punctual record alike at any watermark, and whether or not its key's
   * due timers have fired.
   */
  default Set<String> askOnlyWhetherLate() {
    return Set.of();
  }
}
