package dev.reprise.client;

import dev.reprise.connect.OutputUrl;
import dev.reprise.store.Store;
import dev.reprise.store.backup.RestoreSigns;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Refuses to submit again a pipeline that a restored store has lost, into a place where it wrote.
 */
final class LostNamesake {
  private LostNamesake() {}

  /**
   * A folder has a claim, which keeps any namesake out. {@code earlier} is what the store has under
   * the name.
   */
  static void refuse(ClusterClient client, Store store, History earlier, Submission next)
      throws IOException {
    for (var output : new TreeMap<>(next.outputs()).entrySet()) {
      if (hasWrittenTo(client, store, earlier, next, output.getKey(), output.getValue())
          && RestoreSigns.everShown(store)) {
        throw new IllegalArgumentException(
            "the store was restored from a backup, and lacks a pipeline called %s that has written to output '%s'. Give that another place, or allow repeats with `reprise submit --republish`"
                .formatted(next.name(), output.getKey()));
      }
    }
  }

  /**
   * A name's attempts go on from those of the pipelines that had it, so the store knows the earlier
   * ones.
   */
  private static boolean hasWrittenTo(
      ClusterClient client,
      Store store,
      History earlier,
      Submission next,
      String output,
      String url)
      throws IOException {
    OutputUrl to = OutputUrl.parse(url);
    if (to.makesFiles() || to.atOnce()) {
      return false;
    }
    Function<String, MarkSurvey> about =
        it -> new MarkSurvey(next.name(), next.code(), output, url, it);
    String namesakes = Ancestry.namesakesOf(next);
    try {
      List<Footprint> marks = client.marks(about.apply(namesakes));
      if (marks.isEmpty()) { // Release 0.5.0 left marks only under ids that the store has lost.
        marks =
            client.marks(about.apply(Ancestry.EVERY_FAMILY)).stream()
                .filter(it ->
                    it.stamp().hasOutput()
                        && it.stamp().pipeline().equals(next.name())
                        && Ancestry.isAmong(it.stamp().family(), namesakes))
                .toList();
      }
      return marks.stream().anyMatch(it -> it.stamp().attempt() > earlier.attempt());
    } catch (IOException e) {
      if (RestoreSigns.everShown(store)) {
        throw e;
      }
      return false;
    }
  }
}
