package dev.reprise.replay;

import dev.reprise.effects.AnswerRounding;
import dev.reprise.engine.graph.LookupOrigin;
import dev.reprise.store.Location;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the lookups of other code for which production's answers can't stand. */
public final class ChangedLookups {
  public static final String REASON =
      "production did not ask that table, or kept its answers in a narrower type";

  private ChangedLookups() {}

  public static Set<String> between(
      Map<String, LookupOrigin> production, Map<String, LookupOrigin> code) {
    Set<String> changed = new TreeSet<>();
    code.forEach((lookup, is) -> {
      LookupOrigin was = production.get(lookup);
      if (was != null
          && (isElsewhere(was.table(), is.table())
              || AnswerRounding.hidesFrom(was.answerType(), is.answerType()))) {
        changed.add(lookup);
      }
    });
    return changed;
  }

  private static boolean isElsewhere(@Nullable String was, @Nullable String is) {
    return is != null
        && (was == null || !(is.equals(was) || Location.of(is).isSurely(Location.of(was))));
  }
}
