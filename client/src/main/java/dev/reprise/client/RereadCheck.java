package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.ReadSince;
import dev.reprise.connect.source.FileRange;
import dev.reprise.connect.source.ReadByAnother;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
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
    try {
      for (var input : new TreeMap<>(next.inputs()).entrySet()) {
        String name = input.getKey();
        String url = input.getValue();
        Version reader = firstReader(history, start, name, url);
        if (reader == null) {
          continue;
        }
        Map<String, Source.Cursor> cursors =
            reader.equals(start.version())
                ? CursorSurvey.cursorsOf(name, reader.plan(), start.snapshots())
                : new TreeMap<>();
        List<Plan.Partition> planned = reader.plan().operator(name).partitions();
        planned.forEach(it -> cursors.putIfAbsent(it.name(), SourceIntake.forSource(it).start()));
        if (!Connectors.isFolder(url)) {
          new CursorSurvey(next.name(), name, url, cursors, true).check(client);
        } else if (!FolderUrl.parse(url).follow()) {
          Set<String> givenUp = FolderUrl.lost(url);
          checkFiles(
              client,
              next,
              name,
              planned.stream()
                  .filter(it ->
                      requireNonNull(cursors.get(it.name())).offset() < it.length()
                          && !givenUp.contains(it.name()))
                  .toList());
        }
      }
    } catch (IllegalArgumentException refusal) {
      return refusal.getMessage();
    }
    // A restore has its own check of followed files.
    return epoch == history.lastEpoch() ? null : lostFiles(store, history, start, next.inputs());
  }

  /** An input may have been added since the start. */
  private static @Nullable Version firstReader(
      History history, StartingPoint start, String input, String url) {
    return Stream.concat(
            Stream.of(start.version()),
            history.versions().stream()
                .filter(it ->
                    it.firstAttempt() >= start.version().firstAttempt()
                        && it.firstAttempt() <= history.attempt()))
        .filter(it -> {
          String was = it.submission().inputs().get(input);
          return was != null && it.plan().isSource(input) && UpgradeCheck.isSameInput(was, url);
        })
        .findFirst()
        .orElse(null);
  }

  /** Throws if a bounded folder lacks any of these. The files of ranges can only be counted. */
  private static void checkFiles(
      ClusterClient client, Submission next, String input, List<Plan.Partition> needed)
      throws IOException {
    if (needed.isEmpty()) {
      return;
    }
    String url = requireNonNull(next.inputs().get(input));
    List<Plan.Partition> found =
        EndpointSurvey.ofInput(next.name(), next.code(), input, url, false)
            .ask(client)
            .partitions();
    if (Stream.concat(needed.stream(), found.stream()).noneMatch(FileRange::isRange)) {
      Set<String> gone = new TreeSet<>(needed.stream().map(Plan.Partition::name).toList());
      found.forEach(it -> gone.remove(it.name()));
      if (!gone.isEmpty()) {
        throw new IllegalArgumentException(lacks(input, gone));
      }
    } else if (filesIn(found) < filesIn(needed)) {
      throw new IllegalArgumentException("input '%s' has fewer files than it had".formatted(input));
    }
  }

  private static long filesIn(List<Plan.Partition> partitions) {
    return partitions.stream().mapToLong(it -> FileRange.isRange(it) ? it.length() : 1).sum();
  }

  private static String lacks(String input, Set<String> files) {
    return "input '%s' lacks %s, which you can put back or name in lost="
        .formatted(input, files.stream().limit(20).toList());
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
          return lacks(input.getKey(), gone);
        }
      }
    }
    return null;
  }
}
