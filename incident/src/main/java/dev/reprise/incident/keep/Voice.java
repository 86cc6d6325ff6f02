package dev.reprise.incident.keep;

import dev.reprise.data.json.JsonLines;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.store.manifest.Plan;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A kind of record that an operator sends. Code that is silent in one voice may still use others.
 *
 * @param to an output or an operator
 * @param variant the case of a sealed type, or else empty
 */
public record Voice(String operator, String to, boolean byTimer, String variant) {
  private static final Pattern CASE =
      Pattern.compile("\"" + JsonLines.CASE_FIELD + "\":\"([^\"]*)");

  static Voice of(HandledEvent event, Plan.Route route, String json) {
    Matcher variant = CASE.matcher(json);
    return new Voice(
        event.log().operator(),
        route.target(),
        event.event().kind() == Event.Kind.TIMER,
        variant.find() ? variant.group(1) : "");
  }

  static Set<Voice> allOf(@Nullable HandledEvent event) {
    return event == null
        ? Set.of()
        : Transcript.outputs(event, null).stream()
            .map(Transcript.Output::voice)
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
