package dev.reprise.replay;

import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Says which real run of other code its results in a bundle stand for. */
public final class Premise {
  private Premise() {}

  /** The premise of the results in some of a bundle's parts, as a clause. */
  public static String of(List<Bundle> parts, ChainParts all) throws IOException {
    List<Bundle> keyed = ChainParts.keyed(parts);
    long first =
        (keyed.isEmpty() ? parts : keyed)
            .stream().mapToLong(it -> it.contents().firstEpoch()).min().orElseThrow();
    Set<String> later = new TreeSet<>();
    boolean onItsInput = false;
    for (Bundle part : keyed) {
      Contents own = part.contents();
      if (own.firstEpoch() > first) {
        later.add("%s in epoch %s".formatted(own.operator(), own.firstEpoch()));
      }
      Plan plan = ChainParts.opening(part).plan();
      onItsInput |= all.lacksEventsBefore(plan, own.operator());
    }
    return "as if deployed at epoch %s, on production's state%s%s"
        .formatted(
            first,
            onItsInput ? " and input" : "",
            later.isEmpty()
                ? ""
                : "; keys start from that state later, in " + String.join(", ", later));
  }

  /** What to fetch if the code might have written the state that some parts start from. */
  public static @Nullable String toGoBack(List<Bundle> parts, Contents fetched) throws IOException {
    for (Bundle part : parts) {
      if (fetched.crash() == null && ChainParts.startsWithState(part)) {
        return "In epoch %s, %s starts with state that production's code wrote, and this code may have written another. %s"
            .formatted(
                part.contents().firstEpoch(),
                part.contents().operator(),
                NoChangeHint.toReachBack(fetched, part.contents().firstEpoch()));
      }
    }
    return null;
  }
}
