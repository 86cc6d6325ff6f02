package dev.reprise.incident.keep;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;

/**
 * What the fix must send in a test, so that the test fails on code that is merely silent.
 *
 * @param voice one that the fix changes or removes
 * @param always whether it holds even for a test in which the bug does not use that voice
 */
record Demand(Voice voice, Likeness likeness, boolean always) {
  /** How like the voice the fix's record must be, best first. */
  enum Likeness {
    SAME_VOICE,
    SAME_ROUTE,
    /** Any of the operator's that the bug does not send, as when the fix sends it another way. */
    IN_ITS_PLACE,
    /** Any of the operator's, where the fix changes none of them. */
    SAME_OPERATOR
  }

  boolean accepts(Voice other) {
    return other.operator().equals(voice.operator())
        && switch (likeness) {
          case SAME_VOICE -> other.equals(voice);
          case SAME_ROUTE -> other.to().equals(voice.to());
          case IN_ITS_PLACE, SAME_OPERATOR -> true;
        };
  }

  boolean isMet(Transcript bug, Transcript fix) {
    if (!always && bug.outputs().stream().noneMatch(it -> it.voice().equals(voice))) {
      return true;
    }
    Set<List<String>> old =
        likeness == Likeness.IN_ITS_PLACE
            ? bug.outputs().stream().map(Transcript.Output::content).collect(toSet())
            : Set.of();
    return fix.outputs().stream()
        .anyMatch(it -> accepts(it.voice()) && !old.contains(it.content()));
  }
}
