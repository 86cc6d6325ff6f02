package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.ReadSince;
import dev.reprise.connect.source.ReadByAnother;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the inputs that have lost records since an epoch, so that what those gave could not be made
 * again.
 */
final class RereadCheck {
  private RereadCheck() {}

  /** Says what {@code next} could not read if it went on after the epoch, or returns null. */
  static @Nullable String loss(
      ClusterClient client, Store store, History history, long epoch, Submission next)
      throws IOException {
    StartingPoint start = StartingPoint.of(store, history, epoch + 1);
    Version version = start.version();
    try {
      for (var input : new TreeMap<>(next.inputs()).entrySet()) {
        String name = input.getKey();
        String was = version.submission().inputs().get(name);
        if (was != null
            && !Connectors.isFolder(was)
            && version.plan().isSource(name)
            && UpgradeCheck.isSameInput(was, input.getValue())) {
          Map<String, Source.Cursor> cursors =
              CursorSurvey.cursorsOf(name, version.plan(), start.snapshots());
          version
              .plan()
              .operator(name)
              .partitions()
              .forEach(it -> cursors.putIfAbsent(it.name(), SourceIntake.forSource(it).start()));
          new CursorSurvey(next.name(), name, input.getValue(), cursors, true).check(client);
        }
      }
    } catch (IllegalArgumentException refusal) {
      return refusal.getMessage();
    }
    // A restore has its own check of followed files.
    return epoch == history.lastEpoch() ? null : lostFiles(store, history, start, next.inputs());
  }

  private static @Nullable String lostFiles(
      Store store, History history, StartingPoint start, Map<String, String> inputs)
      throws IOException {
    List<TaskSnapshot> owing =
        ReadSince.addTo(start.snapshots(), start.version(), inputs, start.epoch(), store, history);
    for (var input : ReadSince.followedFiles(inputs, start.snapshots()).entrySet()) {
      String url = requireNonNull(inputs.get(input.getKey()));
      List<FileRead> owed =
          owing.stream()
              .filter(it -> it.operator().equals(input.getKey()))
              .flatMap(it -> it.readAgain().stream())
              .filter(it -> it.offset() > 0)
              .toList();
      try (Store folder = Stores.open(FolderUrl.parse(url).folder())) {
        Set<String> gone =
            new TreeSet<>(
                ReadByAnother.missing(owed, input.getValue(), folder, FolderUrl.files(url)));
        gone.removeAll(FolderUrl.lost(url));
        if (!gone.isEmpty()) {
          return "input '%s' lacks %s, which you can put back or name in lost="
              .formatted(input.getKey(), gone.stream().limit(20).toList());
        }
      }
    }
    return null;
  }
}
