package dev.reprise.cluster.leader;

import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.folder.KeptFiles;
import dev.reprise.protocol.Context;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link KeptFiles} in a pipeline's output folders: as its leader begins, when that keeps
 * one, and then until all are answered.
 */
final class KeptFileWatch {
  private static final long AGAIN_MILLIS = 10_000;

  /** One folder that is to be looked at. */
  private static final class Watched {
    long dueAt;
    boolean looking;
    @Nullable String question;
  }

  private final Context context;
  private final Map<String, Watched> folders = new TreeMap<>();
  private boolean begun;

  KeptFileWatch(Context context) {
    this.context = context;
  }

  @Nullable String question() {
    return folders.values().stream()
        .filter(it -> it.question != null)
        .map(it -> it.question)
        .reduce((one, other) -> one + "; also " + other)
        .orElse(null);
  }

  /** Whether what {@link #question} says may yet change. */
  boolean isBusy() {
    return folders.values().stream().anyMatch(it -> it.looking || it.question != null);
  }

  void step(History history) {
    String pipeline = history.version().submission().name();
    boolean keptOne = context.env.outputs().underWay.hasKeptAFile(pipeline);
    if (keptOne || !begun) {
      begun = true;
      history.versions().stream()
          .flatMap(it -> it.submission().outputs().values().stream())
          .map(OutputUrl::parse)
          .filter(OutputUrl::makesFiles)
          .map(OutputUrl::folder)
          .filter(it -> keptOne || it.matches("(s3:|file:|/).*"))
          .forEach(it -> folders.computeIfAbsent(it, _ -> new Watched()).dueAt = Long.MIN_VALUE);
    }
    folders.forEach((url, folder) -> {
      if (!folder.looking && context.now() >= folder.dueAt) {
        look(url, folder, pipeline, history.ended());
      }
    });
  }

  /** The folder of a pipeline that has ended may have gone for good, so it is asked only once. */
  private void look(String url, Watched folder, String pipeline, boolean ended) {
    folder.looking = true;
    folder.dueAt = Long.MAX_VALUE;
    context.env.io(
        () -> questionIn(url, pipeline),
        found -> {
          folder.question = found.orElse(null);
          looked(folder, found.isPresent());
        },
        _ -> looked(folder, !ended || folder.question != null));
  }

  private void looked(Watched folder, boolean again) {
    folder.looking = false;
    if (again) {
      folder.dueAt = Math.min(folder.dueAt, context.now() + AGAIN_MILLIS);
    }
  }

  private Optional<String> questionIn(String url, String pipeline) throws IOException {
    try (Store folder = context.env.open(url)) {
      return Optional.ofNullable(new KeptFiles(folder, pipeline).question());
    }
  }
}
