package dev.reprise.runtime.planning;

import dev.reprise.api.internal.Scripted;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares what two compiled scripts say that their state means. Nothing need be tried, since each
 * knows all that its state depends on.
 *
 * @param atRisk the operators that have state or a position, and whose user has not vouched for it
 * @param kept the operators that their user has vouched for
 */
record ScriptMeanings(Scripted was, Scripted is, Set<String> atRisk, Set<String> kept) {
  /** Why the new version can't carry on from the old one, or null if it can. */
  @Nullable String refusal() {
    for (Scripted.Part part : is.parts()) {
      Scripted.Part old =
          was.parts().stream()
              .filter(it -> it.name().equals(part.name()) && it.output() == part.output())
              .findAny()
              .orElse(null);
      String updater = part.updatedBy().stream().filter(atRisk::contains).findFirst().orElse(null);
      if (old != null && !old.meaning().equals(part.meaning()) && atRisk.contains(part.name())) {
        return ("%1$s can't carry on from its snapshot, since it or its input has another"
                + " meaning.\n"
                + "  was: %2$s\n"
                + "  now: %3$s\n"
                + "To start it afresh, rename it with SELECT /*+ NAME('other') */ and add"
                + " --drop %1$s. To keep its state all the same, add --keep-state %1$s")
            .formatted(part.name(), old.description(), part.description());
      } else if (updater != null
          && !kept.contains(part.name())
          && (old == null ? !part.output() : !old.updates().equals(part.updates()))) {
        return ("%1$s (%2$s) %3$s, so %4$s would retract rows that %1$s never had. To start %4$s"
                + " afresh too, rename it and add --drop %4$s. To go on all the same, add"
                + " --keep-state %4$s")
            .formatted(
                part.name(),
                part.description(),
                old == null ? "is new" : "now gets other rows",
                updater);
      }
    }
    return null;
  }
}
