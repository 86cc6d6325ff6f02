package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.ReadSince;
import dev.reprise.connect.source.OverwrittenFiles;
import dev.reprise.connect.source.ReadByAnother;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.AwaitedRestore;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the inputs that have lost records since an epoch, so that what those gave could not be made
 * again.
 */
final class RereadCheck {
  private RereadCheck() {}

  /**
   * Says what {@code next} could not read if it went on after the epoch, or returns null.
   *
   * @param places the URLs of the outputs whose rows would be taken back
   * @param inputsWhole the operator's word for the files of relatives whose state has gone
   */
  static @Nullable String loss(
      ClusterClient client,
      Store store,
      History history,
      long epoch,
      Submission next,
      List<String> places,
      boolean inputsWhole)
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
          new CursorSurvey(next.name(), name, url, cursors, forSource(planned), null).check(client);
        } else if (!FolderUrl.parse(url).follow()) {
          Set<String> givenUp = FolderUrl.lost(url);
          Set<String> ended = reader.equals(start.version()) ? endedAt(start, name) : Set.of();
          List<Plan.Partition> needed =
              planned.stream()
                  .filter(it ->
                      OverwrittenFiles.hasMore(
                              SourceIntake.forSource(it),
                              requireNonNull(cursors.get(it.name())),
                              ended.contains(it.name()))
                          && !givenUp.contains(it.name()))
                  .toList();
          if (!needed.isEmpty()) {
            var readings = readings(store, history, epoch, name, url, next, places);
            new CursorSurvey(next.name(), name, url, Map.of(), forSource(needed), readings)
                .check(client);
          }
        }
      }
    } catch (IllegalArgumentException refusal) {
      return refusal.getMessage();
    }
    // A restore has its own check of followed files.
    String own =
        epoch == history.lastEpoch() ? null : lostFiles(store, history, start, next.inputs());
    String known =
        own != null
            ? own
            : lostByRelatives(store, history, start, next.inputs(), places, inputsWhole);
    return known != null || inputsWhole
        ? known
        : lostWithRelatives(client, store, history, next, places);
  }

  /**
   * A relative that the store no longer has is a lost history: only its marks are left. Those of an
   * at-least-once output don't say that records came with them.
   */
  private static @Nullable String lostWithRelatives(
      ClusterClient client, Store store, History history, Submission next, List<String> places)
      throws IOException {
    if (FolderUrl.followed(next.inputs()).isEmpty()) {
      return null;
    }
    Map<String, String> outputs = new TreeMap<>(next.outputs());
    outputs.values().retainAll(places);
    for (PlaceSurvey survey : PlaceSurvey.ofConnectors(client::marks, store, history, outputs)) {
      if (survey.failed()) {
        return "nothing says who else has written to '%s', as %s"
            .formatted(survey.place().output(), survey.doubt());
      }
      for (Footprint footprint : survey.foreign()) {
        if (footprint.awaitsRestore(history)) {
          return needsVouching(footprint.stamp().pipeline());
        }
      }
    }
    return null;
  }

  static String needsVouching(String relative) {
    return "%s may have written there, and the store no longer says which followed files it read. Put back any that have been deleted, and add --inputs-whole"
        .formatted(relative);
  }

  private static Set<String> endedAt(StartingPoint start, String input) {
    Plan.Operator source = start.version().plan().operator(input);
    return Set.copyOf(
        start.snapshots().stream()
            .filter(it -> it.operator().equals(input))
            .flatMap(it -> it.positions().stream())
            .filter(it -> it.ended())
            .map(it -> it.nameIn(source))
            .toList());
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

  /**
   * What the pipeline, and each relative that may have written the places, has read of a folder.
   */
  private static OverwrittenFiles.Readings readings(
      Store store,
      History history,
      long epoch,
      String input,
      String url,
      Submission next,
      List<String> places)
      throws IOException {
    List<History> readers = new ArrayList<>(List.of(history));
    for (OutputPlaces relative : OutputPlaces.ofRelatives(store, next.inputs(), history)) {
      if (!Ancestry.leadsTo(relative.pipeline(), history.version().submission())
          && places.stream().anyMatch(relative::mayInclude)) {
        readers.add(relative.history());
      }
    }
    List<Map<String, Source.Cursor>> cursors = new ArrayList<>();
    for (History reader : readers) {
      String its =
          reader.lastEpoch() == 0 ? null : reader.committed().submission().inputs().get(input);
      if (its != null && UpgradeCheck.isSameInput(its, url)) {
        cursors.add(CursorSurvey.cursorsOf(input, reader.committed().plan(), reader.snapshots()));
      }
    }
    long since =
        history.epoch(epoch).or(() -> history.epoch(epoch + 1)).map(Epoch::startMillis).orElse(0L);
    boolean complete =
        (epoch < history.lastEpoch() || readers.size() > 1)
            && history.freshRestores().isEmpty()
            && AwaitedRestore.reason(
                    history,
                    StoreHome.of(store),
                    Footprint.reported(store, history.version().submission().name()))
                == null
            && UnmarkedWriters.of(store, history).unknown().isEmpty();
    return new OverwrittenFiles.Readings(cursors, since, complete);
  }

  private static List<Source.Partition> forSource(List<Plan.Partition> partitions) {
    return partitions.stream().map(SourceIntake::forSource).toList();
  }

  static String lacks(Set<String> files) {
    return "may lack what it had in %s, which you can put back or name in lost="
        .formatted(files.stream().limit(20).toList());
  }

  private static @Nullable String lostFiles(
      Store store, History history, StartingPoint start, Map<String, String> inputs)
      throws IOException {
    List<TaskSnapshot> owing =
        ReadSince.addTo(start.snapshots(), start.version(), inputs, start.epoch(), store, history);
    return missing(
        start,
        inputs,
        input ->
            owing.stream()
                .filter(it -> it.operator().equals(input))
                .flatMap(it -> it.readAgain().stream())
                .filter(it -> it.offset() > 0)
                .toList());
  }

  /** A fork that has written those places since the start has a history of its own. */
  private static @Nullable String lostByRelatives(
      Store store,
      History history,
      StartingPoint start,
      Map<String, String> inputs,
      List<String> places,
      boolean inputsWhole)
      throws IOException {
    Submission own = history.version().submission();
    Epoch before =
        history.epoch(start.epoch() - 1).or(() -> history.epoch(start.epoch())).orElse(null);
    long since = before == null ? 0 : before.commitMillis();
    for (OutputPlaces relative : OutputPlaces.ofRelatives(store, inputs, history)) {
      History other = relative.history();
      if (Ancestry.leadsTo(relative.pipeline(), own)
          || places.stream().noneMatch(relative::mayInclude)
          || other.epoch(other.lastEpoch()).filter(it -> it.commitMillis() < since).isPresent()) {
        continue;
      }
      Map<String, String> shared = new TreeMap<>(other.version().submission().inputs());
      shared
          .entrySet()
          .removeIf(it -> {
            String url = inputs.get(it.getKey());
            return url == null || !UpgradeCheck.isSameInput(it.getValue(), url);
          });
      boolean collected =
          other.ended()
              && other.epoch(other.lastEpoch()).filter(it -> it.commitChange() != 0).isEmpty();
      if (collected
          && !inputsWhole
          && other.endMillis() >= since
          && !FolderUrl.followed(shared).isEmpty()) {
        return needsVouching(relative.pipeline());
      }
      Map<String, List<FileRead>> read = ReadSince.followedFiles(shared, other.snapshots());
      for (var input : read.entrySet()) {
        if (input.getValue().stream()
            .anyMatch(it -> it.standsForForgotten() && it.goneMillis() > since)) {
          return "%s has read files of input '%s' that have gone, and are not remembered"
              .formatted(relative.pipeline(), input.getKey());
        }
      }
      String loss = missing(start, shared, input -> read.getOrDefault(input, List.of()));
      if (loss != null) {
        return loss;
      }
    }
    return null;
  }

  private static @Nullable String missing(
      StartingPoint start, Map<String, String> inputs, Function<String, List<FileRead>> readSince)
      throws IOException {
    for (var input : ReadSince.followedFiles(inputs, start.snapshots()).entrySet()) {
      String url = requireNonNull(inputs.get(input.getKey()));
      List<FileRead> owed = readSince.apply(input.getKey());
      try (Store folder = Stores.open(FolderUrl.parse(url).folder())) {
        Set<String> gone =
            new TreeSet<>(
                ReadByAnother.missing(owed, input.getValue(), folder, FolderUrl.files(url)));
        gone.removeAll(FolderUrl.lost(url));
        if (!gone.isEmpty()) {
          return "input '%s' %s".formatted(input.getKey(), lacks(gone));
        }
      }
    }
    return null;
  }
}
