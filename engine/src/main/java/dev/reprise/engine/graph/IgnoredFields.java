package dev.reprise.engine.graph;

import dev.reprise.formats.ForeignAnnotations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds code that an earlier release accepted, and that would publish what an annotation hides from
 * another library. Only its owner knows which is meant, and what is published can't be taken back.
 */
public final class IgnoredFields {
  /** The parameter with the outputs, between commas, that are meant to have such fields. */
  public static final String PUBLISHED_TO = "reprise.publish-ignored";

  private IgnoredFields() {}

  /** Throws if a stage writes such an output, unless its owner has allowed that. */
  public static void refuseUnlessAllowed(Stage stage, Map<String, String> parameters) {
    hiddenIn(List.of(stage))
        .forEach((output, hidden) -> {
          if (!isAllowed(output, parameters)) {
            throw new IllegalArgumentException(
                "%s Or go on publishing it, with `reprise upgrade NAME %s`. The input waits until you choose."
                    .formatted(hidden, optionToAllow(output, parameters)));
          }
        });
  }

  /** For each output of these stages that has such a field, words that name it. */
  public static Map<String, String> hiddenIn(List<Stage> stages) {
    Map<String, String> found = new LinkedHashMap<>();
    for (Stage stage : stages) {
      for (FusedStep.ToSink<?> sink : stage.sinks()) {
        String output = stage.target(sink.port());
        String hidden = ForeignAnnotations.hiddenIn(sink.format(), sink.type(), output);
        if (hidden != null) {
          found.putIfAbsent(output, hidden);
        }
      }
    }
    return found;
  }

  public static boolean isAllowed(String output, Map<String, String> parameters) {
    return List.of(parameters.getOrDefault(PUBLISHED_TO, "").split(" *, *")).contains(output);
  }

  public static String optionToAllow(String output, Map<String, String> parameters) {
    String allowed = parameters.getOrDefault(PUBLISHED_TO, "");
    return "--set %s=%s"
        .formatted(PUBLISHED_TO, allowed.isEmpty() ? output : allowed + "," + output);
  }
}
