package dev.reprise.client;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Refuses a fork or a step back whose outputs would get again what its origin or a relative writes
 * there.
 *
 * @param epoch the first of the origin's that it runs
 * @param carriesOn whether that follows all that the origin will ever run
 * @param surveys of those outputs that have connectors
 */
record RepeatCheck(
    String pipeline,
    String origin,
    long epoch,
    boolean carriesOn,
    Map<String, String> inputs,
    Map<String, String> outputs,
    List<PlaceSurvey> surveys)
    implements FamilyCall {
  @Override
  public long run(Store store, MarkSurvey.Reader marks) throws IOException {
    History history = new Manifest(store, origin).read();
    if (carriesOn) {
      new MoveCheck(origin, inputs, outputs, List.of()).refuseLeftPlaces(store, marks, history);
    }
    OutputPlaces own = OutputPlaces.of(store, history);
    List<OutputPlaces> writers = new ArrayList<>(carriesOn ? List.of() : List.of(own));
    writers.addAll(OutputPlaces.ofRelatives(store, inputs, history));
    for (OutputPlaces writer : writers) {
      // The pipelines that the origin itself carried on from had ended before it began.
      boolean earlier =
          carriesOn
              && writer.history().ended()
              && history.epochs().stream()
                  .limit(1)
                  .anyMatch(first -> writer.history().endMillis() <= first.startMillis());
      List<String> shared =
          outputs.entrySet().stream()
              .filter(it -> writer.mayInclude(it.getValue(), surveys))
              .filter(it -> !earlier || !own.mayInclude(it.getValue(), surveys))
              .map(Map.Entry::getKey)
              .toList();
      for (PlaceSurvey survey : surveys) {
        if (survey.failed()
            && shared.contains(survey.place().output())
            && !writer.surelyInclude(survey.place().url())) {
          throw new IllegalArgumentException(
              "output '%s' may go where %s writes, since %s. Try again once it answers, or allow repeats with --republish"
                  .formatted(survey.place().output(), writer.pipeline(), survey.doubt()));
        }
      }
      if (!shared.isEmpty()) {
        throw new IllegalArgumentException(
            "%s would get again what %s writes there from epoch %d of %s on. Give each another place with --out NAME=URL, or allow that with --republish"
                .formatted(shared, writer.pipeline(), epoch, own.pipeline()));
      }
    }
    return 0;
  }
}
