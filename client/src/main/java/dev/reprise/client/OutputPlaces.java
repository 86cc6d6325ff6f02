package dev.reprise.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.source.ReadInFolder;
import dev.reprise.store.Location;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Where one pipeline writes or has written, however each URL is spelt. */
record OutputPlaces(History history, Set<String> urls) {
  private static final RealPaths PATHS = new RealPaths(Path::toRealPath, Duration.ofSeconds(3));

  /** Those of its versions, and the folders that the store has noted, which outlast them. */
  static OutputPlaces of(Store store, History history) throws IOException {
    Set<String> urls = new TreeSet<>();
    history.versions().forEach(it -> urls.addAll(it.submission().outputs().values()));
    String name = history.version().submission().name();
    for (Store.Listed note : store.list(Layout.folders(name), "")) {
      try {
        urls.add(new String(store.read(note.name()), UTF_8).split("\0", -1)[0]);
      } catch (NoSuchFileException _) {
        // The pipeline has just been collected.
      }
    }
    urls.remove("");
    return new OutputPlaces(history, urls);
  }

  /**
   * Those of the other pipelines that may write what a job from this origin will. One that ended
   * before it ran an epoch of its own has written nothing.
   */
  static List<OutputPlaces> ofRelatives(Store store, Map<String, String> inputs, History origin)
      throws IOException {
    List<OutputPlaces> found = new ArrayList<>();
    for (History other : Manifest.everyPipeline(store)) {
      if (!other.version().submission().name().equals(origin.version().submission().name())
          && (!other.ended() || other.published() > 1 || hasOutput(other))
          && isRelative(other, origin, inputs)) {
        found.add(of(store, other));
      }
    }
    return found;
  }

  /** The URLs of its versions that have run, and so not the new places of a restore. */
  static Stream<String> runBy(History history) {
    return history.versions().stream()
        .filter(it -> it.firstAttempt() <= history.attempt())
        .flatMap(it -> it.submission().outputs().values().stream());
  }

  private static boolean hasOutput(History history) {
    return history.epochs().stream().anyMatch(epoch -> epoch.sizes().outputBytes() > 0)
        || awaitsRewind(history);
  }

  /** Whether it has committed changes that put a place back, and has yet to publish them. */
  static boolean awaitsRewind(History history) {
    return history.amendments().values().stream().anyMatch(it -> !it.objects().isEmpty());
  }

  /**
   * One of its family is, if it shares an input. Any that may be, since their families are not
   * known, must read the same records to count, and so must a second submission of the same code.
   */
  private static boolean isRelative(History other, History origin, Map<String, String> inputs) {
    Submission its = other.version().submission();
    Submission own = origin.version().submission();
    boolean mayBeFamily = Objects.equals(its.family(), own.family());
    boolean sameCode =
        its.code().length() == own.code().length()
            && its.code().crc32c() == own.code().crc32c()
            && its.parameters().equals(own.parameters());
    for (Version version : mayBeFamily || sameCode ? other.versions() : List.<Version>of()) {
      for (String url : version.submission().inputs().values()) {
        for (String read : inputs.values()) {
          if (locate(url).mayBe(locate(read))
              && ((mayBeFamily && own.family() != null) || shareFiles(url, read, other, origin))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Whether two URLs of one place choose the same files, or any that these pipelines know. */
  private static boolean shareFiles(String one, String other, History... readers) {
    return !Connectors.isFolder(one)
        || FolderUrl.pattern(one).isEmpty()
        || FolderUrl.pattern(other).isEmpty()
        || FolderUrl.pattern(one).equals(FolderUrl.pattern(other))
        || Stream.of(readers)
            .flatMap(OutputPlaces::filesKnownTo)
            .anyMatch(FolderUrl.files(one).and(FolderUrl.files(other)));
  }

  private static Stream<String> filesKnownTo(History reader) {
    return Stream.concat(
        reader.version().plan().operators().stream()
            .flatMap(operator -> operator.partitions().stream())
            .map(Plan.Partition::name),
        reader.snapshots().stream()
            .flatMap(task -> Stream.concat(ReadInFolder.partitions(task), task.deleted().stream()))
            .map(FileRead::name));
  }

  String pipeline() {
    return history.version().submission().name();
  }

  /** It errs towards yes: two names of a server can't be told from two servers. */
  boolean mayInclude(String url) {
    return urls.stream().map(OutputPlaces::locate).anyMatch(locate(url)::mayBe);
  }

  /** The same, but the place's own marks have their say if it is among those surveyed. */
  boolean mayInclude(String url, List<PlaceSurvey> surveys) {
    return surveys.stream()
        .filter(it -> it.place().url().equals(url))
        .findFirst()
        .map(it -> it.writers().contains(pipeline()) || urls.stream().anyMatch(it::mayBe))
        .orElseGet(() -> mayInclude(url));
  }

  boolean surelyInclude(String url) {
    return urls.stream().map(OutputPlaces::locate).anyMatch(locate(url)::isSurely);
  }

  /** With its links resolved, as far as this machine has them. */
  static Location locate(String url) {
    return Location.of(url, PATHS::of);
  }
}
