package dev.reprise.connect.sink;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.send.SendConnector;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;

/**
 * The records that a pipeline's clients have refused. Each is one file, however often and on
 * whichever node it was sent, so the folders are the only true count.
 */
public final class SetAsideRecords {
  private SetAsideRecords() {}

  /** The folders that its outputs name with {@code refused-to}. */
  public static Set<String> foldersOf(Submission submission) {
    Set<String> folders = new TreeSet<>();
    for (String url : submission.outputs().values()) {
      String folder =
          SendConnector.handles(url)
              ? Connectors.optionsOf(url).get(SendConnector.REFUSED_TO)
              : null;
      if (folder != null) {
        folders.add(folder);
      }
    }
    return folders;
  }

  /** {@code uniqueName} is the pipeline's, with which the name of each of its publishers begins. */
  public static long countIn(Store folder, String uniqueName) throws IOException {
    return folder.list("", "").stream()
        .filter(it -> it.name().startsWith(uniqueName) && it.name().endsWith(".json"))
        .count();
  }
}
