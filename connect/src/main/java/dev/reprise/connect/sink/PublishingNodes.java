package dev.reprise.connect.sink;

import java.io.IOException;
import java.util.Map;

/** The nodes among which a leader shares out publishing. */
public interface PublishingNodes {
  /** The place, in the newest attempt, of the task that made a part. */
  int placeOf(OutgoingPart part);

  /**
   * Has each place do its errand, side by side, and returns once all have ended or been given up.
   *
   * @return the tickets, if any, from each place that finished. The others' may still be under way
   */
  Map<Integer, Map<String, String>> run(Map<Integer, PublishingErrand> errands) throws IOException;
}
