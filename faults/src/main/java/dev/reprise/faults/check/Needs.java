package dev.reprise.faults.check;

import static java.util.Objects.requireNonNull;

import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What must be durable before each file of a pipeline appears, for {@link PowerLossModel}. */
public final class Needs {
  private Needs() {}

  /** {@code shared} holds the folders {@code store} and {@code PIPELINE-out}. */
  public static Map<Path, List<Path>> of(Path shared, ManifestWatch manifest) {
    Path store = shared.resolve("store");
    Path out = shared.resolve(manifest.pipeline() + "-out");
    Map<Path, List<Path>> needs = new HashMap<>();
    for (Change change : manifest.changes().values()) {
      Path file = store.resolve(manifest.changeName(change.number()));
      List<StoredObject> objects = new ArrayList<>();
      List<Path> needed = new ArrayList<>();
      if (change.number() > 1) {
        needed.add(store.resolve(manifest.changeName(change.number() - 1)));
      }
      for (Entry entry : change.entries()) {
        switch (entry) {
          case Entry.Submitted submitted -> objects.add(submitted.submission().code());
          case Entry.Upgraded upgraded -> objects.add(upgraded.submission().code());
          case Entry.CaptureListed listed -> objects.addAll(listed.objects());
          case Entry.EpochCommitted committed -> {
            Commit commit = requireNonNull(manifest.commits().get(committed.epoch()));
            objects.addAll(commit.runs());
            objects.addAll(commit.staged());
            published(out, commit).forEach(output -> needs.put(output, List.of(file)));
          }
          case Entry.Published done ->
              manifest
                  .commits()
                  .headMap(done.epoch(), true)
                  .values()
                  .forEach(commit -> needed.addAll(published(out, commit)));
          default -> {}
        }
      }
      objects.forEach(object -> needed.add(store.resolve(object.name())));
      needs.put(file, needed);
    }
    return needs;
  }

  private static List<Path> published(Path out, Commit commit) {
    return commit.files().stream()
        .map(file -> out.resolve(file.output() + "/" + file.name()))
        .toList();
  }
}
