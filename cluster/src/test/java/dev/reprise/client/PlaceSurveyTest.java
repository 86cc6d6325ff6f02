package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Submission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlaceSurveyTest {
  private static Submission to(String folder, Map<String, Long> redirected) {
    return new Submission(
        "p",
        new StoredObject("jar", 1, 1),
        Map.of(),
        Map.of(),
        Map.of("a", folder + "a", "b", folder + "b"),
        1_000,
        List.of(),
        Retention.DEFAULT,
        redirected,
        null,
        null);
  }

  @Test
  void aRedirectedOutputIsDoneWithItsOldPlaceThoughAnotherLags() {
    var plan =
        new Plan(
            8,
            List.of(
                new Plan.Operator(
                    "read", Plan.Kind.SOURCE, 1, "", null, null, List.of(), List.of())));
    History history = History.EMPTY;
    for (Entry entry :
        List.of(
            new Entry.Submitted("first", to("/old/", Map.of()), plan),
            new Entry.AttemptStarted(1, List.of("node"), "test"),
            new Entry.EpochCommitted(1, 1, 0, List.of()),
            new Entry.Published(0, history.deliveries().after(1, "a", "/old/a", true, 1)),
            new Entry.Upgraded("second", to("/new/", Map.of("a", 1L, "b", 1L)), plan))) {
      history = history.after(new Change(history.change() + 1, new Fence(1, 1), 0, List.of(entry)));
    }
    assertThat(PlaceSurvey.placesAhead(history))
        .extracting(PlaceSurvey.Place::url)
        .containsExactly("/new/a", "/new/b");
  }
}
